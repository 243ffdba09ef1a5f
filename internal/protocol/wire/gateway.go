package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// PackMessage carries a pack from a gateway to a replica.
type PackMessage struct {
	// IsFanOut marks a pack that is sent to a backup ahead of the prepare that will refer to it.
	// Otherwise the gateway asks the receiver, as primary, to log the pack.
	IsFanOut bool
	// ShouldForward asks a receiver that is not the primary to forward the pack, and later its result.
	ShouldForward bool
	// FanOutMask has bit i set if the gateway has sent the replica in slot i a copy. Its second byte is encoded
	// in the bits above IsFanOut.
	FanOutMask MemberSet
	Mix        TrafficMix
	Pack       []byte
}

const packMessageHeaderSize = 8

// AppendPackMessageHeader appends the frame up to message.Pack, which the caller writes next.
func AppendPackMessageHeader(buffer []byte, message PackMessage) []byte {
	buffer = AppendLinkFrameHeader(buffer, LinkFramePack, packMessageHeaderSize+len(message.Pack))
	buffer = append(buffer, encodeBool(message.IsFanOut)|byte(message.FanOutMask>>8)<<1, byte(message.FanOutMask),
		encodeBool(message.ShouldForward), uint8(message.Mix.Kind))
	return binary.LittleEndian.AppendUint32(buffer, message.Mix.CredentialID)
}

// ParsePackMessage parses the payload of a LinkFramePack. It does not inspect the pack.
func ParsePackMessage(payload []byte) (PackMessage, error) {
	if len(payload) < packMessageHeaderSize {
		return PackMessage{},
			fmt.Errorf("pack message has %d bytes, expected at least %d", len(payload), packMessageHeaderSize)
	}
	return PackMessage{
		IsFanOut: payload[0]&1 != 0, FanOutMask: MemberSet(payload[0]>>1)<<8 | MemberSet(payload[1]),
		ShouldForward: payload[2] != 0,
		Mix:           TrafficMix{TrafficKind(payload[3]), binary.LittleEndian.Uint32(payload[4:])},
		Pack:          payload[packMessageHeaderSize:],
	}, nil
}

// GatewayStatus is a replica's heartbeat to a gateway. The replica sends it when the link opens,
// whenever its role changes, and otherwise every 50 ms.
type GatewayStatus struct {
	View uint64
	// ReceivedPackCount counts the pack messages that have arrived on this link. It tells a gateway
	// whose packs are lost from one whose packs wait for a slow cluster.
	ReceivedPackCount uint64
	// WindowBytes bounds the raw size of the gateway's unanswered packs. One pack is always allowed.
	WindowBytes uint32
	// IsPrimary says that the sender is the primary of View, in normal status and in contact with a
	// majority. Packs that reach a replica at any other time are dropped, so a gateway resends its
	// unanswered packs whenever a replica starts to claim this or claims it for a new view.
	IsPrimary bool
	// IsLogFull asks the gateway to refuse writes, because no majority has disk space for them. It needs IsPrimary or
	// CanForward, and is the second bit of their bytes.
	IsLogFull bool
	// AcceptsActors is always set, because a gateway of version 0.6 otherwise removes the actors from its packs. It is
	// encoded like IsLogFull, as the third bit.
	AcceptsActors bool
	// CanForward says that the sender has a path to the primary of View: see PackMessage.ShouldForward.
	CanForward bool
	// FanOut, from the primary, asks the gateway to send a copy of each pack to the backups.
	FanOut bool
	// IsExclusive says that the recent packs of all gateways are TrafficExclusive. It needs IsPrimary, and is the last
	// bit of its byte.
	IsExclusive bool
	// HistoryID is the sender's history, or zero. Session IDs have a meaning only within one.
	HistoryID HistoryID
	// LoggedTime is the sender's logged time in Unix nanoseconds, from which the gateway derives the deadlines
	// of its packs. It is 0, and not encoded, below RulesVersion2.
	LoggedTime int64
	// WeightHint is that of the state machine, if that is a packlog.WeightHinter. It is
	// encoded only with LoggedTime.
	WeightHint uint64
}

const (
	gatewayStatusSize         = 39
	gatewayStatusWithTimeSize = gatewayStatusSize + 16
)

// AppendGatewayStatus appends status as a whole frame.
func AppendGatewayStatus(buffer []byte, status GatewayStatus) []byte {
	size := gatewayStatusSize
	if status.LoggedTime != 0 {
		size = gatewayStatusWithTimeSize
	}
	buffer = AppendLinkFrameHeader(buffer, LinkFrameStatus, size)
	buffer = appendUint64s(buffer, status.View, status.ReceivedPackCount)
	buffer = binary.LittleEndian.AppendUint32(buffer, status.WindowBytes)
	buffer = append(buffer, status.HistoryID[:]...)
	routeBits := 1 | encodeBool(status.IsLogFull)<<1 | encodeBool(status.AcceptsActors)<<2
	buffer = append(buffer, encodeBool(status.IsPrimary)*routeBits, encodeBool(status.FanOut),
		encodeBool(status.CanForward)*routeBits)
	buffer[len(buffer)-3] |= encodeBool(status.IsPrimary && status.IsExclusive) << 7
	if status.LoggedTime != 0 {
		buffer = appendUint64s(buffer, uint64(status.LoggedTime), status.WeightHint)
	}
	return buffer
}

// ParseGatewayStatus parses the payload of a LinkFrameStatus.
func ParseGatewayStatus(payload []byte) (GatewayStatus, error) {
	if len(payload) != gatewayStatusSize && len(payload) != gatewayStatusWithTimeSize {
		return GatewayStatus{}, fmt.Errorf("gateway status has %d bytes, expected %d or %d",
			len(payload), gatewayStatusSize, gatewayStatusWithTimeSize)
	}
	input := cursor(payload)
	status := GatewayStatus{
		View:              input.readUint64(),
		ReceivedPackCount: input.readUint64(),
		WindowBytes:       input.readUint32(),
		HistoryID:         HistoryID(input.readChecksum()),
	}
	primaryBits, fanOutBits, forwardBits := input.readUint8(), input.readUint8(), input.readUint8()
	status.FanOut, status.IsExclusive = fanOutBits != 0, primaryBits>>7 != 0
	status.IsPrimary, status.CanForward = primaryBits != 0, forwardBits != 0
	status.IsLogFull = (primaryBits|forwardBits)&2 != 0
	status.AcceptsActors = (primaryBits|forwardBits)&4 != 0
	if len(input) > 0 {
		status.LoggedTime = int64(input.readUint64())
		status.WeightHint = input.readUint64()
		if status.LoggedTime == 0 {
			return GatewayStatus{}, errors.New("gateway status encodes the logged time 0")
		}
	}
	return status, nil
}
