package wire

import (
	"encoding/binary"
	"fmt"
)

// A link is a connection to a replica's peer port. It carries frames:
//
//	u32 size (header included) | u8 type | u8 frame format | u16 zero | payload
//
// link_handshake.go has its first frames.
const (
	// LinkFrameHeaderSize is the size of a frame without payload.
	LinkFrameHeaderSize = 8
	// MaxLinkFrameSize bounds a frame, header included. The largest is a checkpoint manifest, with
	// 32 bytes per chunk of at least 32 KiB: this limit admits 256 GiB of state.
	MaxLinkFrameSize = 256 << 20

	// frameFormat is the same in all link versions from 2 on. Only a LinkFrameRefusal has another.
	frameFormat        = 2
	refusalFrameFormat = 1
)

// LinkFrameType says how to parse the payload of a frame.
type LinkFrameType uint8

// The frame types and their payloads.
const (
	LinkFrameHello      LinkFrameType = iota + 1 // LinkHello
	LinkFrameRefusal                             // the reason, as text
	LinkFramePeer                                // PeerMessage, replica to replica
	LinkFramePack                                // PackMessage, gateway to replica
	LinkFrameResult                              // one result pack, replica to gateway
	LinkFrameStatus                              // GatewayStatus, replica to gateway
	LinkFrameAcceptance                          // LinkAcceptance
	LinkFrameKeepAlive                           // in both directions; see AppendForkNotice
	LinkFrameTiming                              // PackTiming, replica to gateway
	LinkFrameRegistry                            // credentials.ExchangeMessage as JSON, on a LinkRegistry
)

// LinkFrame is one parsed frame.
type LinkFrame struct {
	Type    LinkFrameType
	Payload []byte
}

// AppendLinkFrameHeader appends the header of a frame whose payloadSize bytes the caller writes next.
func AppendLinkFrameHeader(buffer []byte, frameType LinkFrameType, payloadSize int) []byte {
	return appendFrameHeader(buffer, frameType, frameFormat, payloadSize)
}

func appendFrameHeader(buffer []byte, frameType LinkFrameType, format uint8, payloadSize int) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(LinkFrameHeaderSize+payloadSize))
	return append(buffer, byte(frameType), format, 0, 0)
}

// ParseLinkFrame returns the frame at the start of data and its size. The size is 0 while the
// frame is incomplete.
func ParseLinkFrame(data []byte) (LinkFrame, int, error) {
	if len(data) < LinkFrameHeaderSize {
		return LinkFrame{}, 0, nil
	}
	input := cursor(data)
	size, frameType, format := input.readUint32(), LinkFrameType(input.readUint8()), input.readUint8()
	if format != frameFormat && (format != refusalFrameFormat || frameType != LinkFrameRefusal) {
		return LinkFrame{}, 0, fmt.Errorf("link frame has format %d, expected %d", format, frameFormat)
	}
	if size < LinkFrameHeaderSize || size > MaxLinkFrameSize {
		return LinkFrame{}, 0,
			fmt.Errorf("link frame size %d is outside %d to %d", size, LinkFrameHeaderSize, MaxLinkFrameSize)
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
	// LinkRegistry carries one request and its response, and has no acceptance. Version 0.5 refuses it.
	LinkRegistry = LinkRepair + RepairLinkCount
)

// RepairLinkCount links to each peer share the repair responses and checkpoint chunks. Where a network
// limits each flow, one link can be too slow to catch up under load (journal/006-pack-fan-out.md).
const RepairLinkCount = 4
