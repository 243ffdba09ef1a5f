package wire

import (
	"encoding/binary"
	"fmt"
)

// A link is a connection to a replica's peer port. It carries frames:
//
//	u32 size (header included) | u8 type | u8 format version | u16 zero | payload
//
// The dialer's first frame is a LinkHello. A replica that refuses it answers with a
// LinkFrameRefusal and closes the connection.
const (
	// LinkFrameHeaderSize is the size of a frame without payload.
	LinkFrameHeaderSize = 8
	// MaxLinkFrameSize bounds a frame, header included. The largest is a checkpoint manifest, with
	// 32 bytes per chunk of at least 32 KiB: this limit admits 256 GiB of state.
	MaxLinkFrameSize = 256 << 20
	// LinkFormatVersion is the version of all link frames.
	LinkFormatVersion = 1
)

// LinkFrameType says how to parse the payload of a frame.
type LinkFrameType uint8

// The frame types and their payloads.
const (
	LinkFrameHello   LinkFrameType = iota + 1 // LinkHello
	LinkFrameRefusal                          // the reason, as text
	LinkFramePeer                             // PeerMessage, replica to replica
	LinkFramePack                             // PackMessage, gateway to replica
	LinkFrameResult                           // one result pack, replica to gateway
	LinkFrameStatus                           // GatewayStatus, replica to gateway
	LinkFrameOutage                           // empty, gateway to replica: the gateway reaches no primary
)

// LinkFrame is one parsed frame.
type LinkFrame struct {
	Type    LinkFrameType
	Payload []byte
}

// AppendLinkFrameHeader appends the header of a frame whose payloadSize bytes the caller writes next.
func AppendLinkFrameHeader(buffer []byte, frameType LinkFrameType, payloadSize int) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(LinkFrameHeaderSize+payloadSize))
	return append(buffer, byte(frameType), LinkFormatVersion, 0, 0)
}

// ParseLinkFrame returns the frame at the start of data and its size. The size is 0 while the
// frame is incomplete.
func ParseLinkFrame(data []byte) (LinkFrame, int, error) {
	if len(data) < LinkFrameHeaderSize {
		return LinkFrame{}, 0, nil
	}
	input := cursor(data)
	size, frameType, version := input.readUint32(), LinkFrameType(input.readUint8()), input.readUint8()
	if version != LinkFormatVersion {
		return LinkFrame{}, 0, fmt.Errorf("link frame has format version %d, expected %d", version, LinkFormatVersion)
	}
	if size < LinkFrameHeaderSize || size > MaxLinkFrameSize {
		return LinkFrame{}, 0, fmt.Errorf("link frame size %d is outside %d to %d", size, LinkFrameHeaderSize, MaxLinkFrameSize)
	}
	if int(size) > len(data) {
		return LinkFrame{}, 0, nil
	}
	return LinkFrame{Type: frameType, Payload: data[LinkFrameHeaderSize:size:size]}, int(size), nil
}

// LinkKind says who dialed a link and what it carries.
type LinkKind uint8

// Each replica dials separate links to each peer, so that control messages never queue behind prepares.
const (
	LinkControl LinkKind = iota + 1
	LinkBulk
	LinkGateway
	// LinkRepair is the first of RepairLinkCount kinds.
	LinkRepair
)

// RepairLinkCount links to each peer share the repair responses and checkpoint chunks. Where a network
// limits each flow, one link can be too slow to catch up under load (journal/006-pack-fan-out.md).
const RepairLinkCount = 4

// LinkHello opens a link.
type LinkHello struct {
	ClusterID ClusterID
	// ConfigurationHash covers the settings on which all replicas must agree. Gateways send 0.
	ConfigurationHash uint64
	// Sender is a replica index or, for LinkGateway, the gateway ID in the dialer's packs.
	Sender uint64
	Kind   LinkKind
	// Target is the index of the replica that the dialer expects at the address.
	Target uint8
}

const linkHelloSize = 34

// AppendLinkHello appends hello as a whole frame.
func AppendLinkHello(buffer []byte, hello LinkHello) []byte {
	buffer = AppendLinkFrameHeader(buffer, LinkFrameHello, linkHelloSize)
	buffer = append(buffer, hello.ClusterID[:]...)
	buffer = appendUint64s(buffer, hello.ConfigurationHash, hello.Sender)
	return append(buffer, byte(hello.Kind), hello.Target)
}

// ParseLinkHello parses the payload of a LinkFrameHello.
func ParseLinkHello(payload []byte) (LinkHello, error) {
	if len(payload) != linkHelloSize {
		return LinkHello{}, fmt.Errorf("link hello has %d bytes, expected %d", len(payload), linkHelloSize)
	}
	input := cursor(payload)
	hello := LinkHello{
		ClusterID:         ClusterID(input.readChecksum()),
		ConfigurationHash: input.readUint64(),
		Sender:            input.readUint64(),
		Kind:              LinkKind(input.readUint8()),
		Target:            input.readUint8(),
	}
	if hello.Kind < LinkControl || hello.Kind >= LinkRepair+RepairLinkCount {
		return LinkHello{}, fmt.Errorf("link hello has unknown kind %d", hello.Kind)
	}
	return hello, nil
}
