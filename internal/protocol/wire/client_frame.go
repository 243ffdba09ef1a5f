package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// Every frame between a client and a gateway starts with this little-endian header.
// docs/reference/protocol.md specifies the bodies.
//
//	offset 0  uint32  frame size in bytes, header included
//	offset 4  uint8   ClientFrameType
//	offset 5  uint8   code: priority, reply status, error code or flags; otherwise 0
//	offset 6  uint16  milliseconds: the timeout of a request or the queue delay of a reply; otherwise 0
const (
	// ClientFormatVersion is the version of the client protocol that this build implements.
	ClientFormatVersion = 1
	// ClientHeaderSize is the size of the header of every client frame.
	ClientHeaderSize = 8
	// ClientMaxFrameSize is the size of the largest frame: a request of 64 events.
	ClientMaxFrameSize = ClientRequestHeaderSize + multibatch.MaxEventCount*multibatch.EventSize
)

// ErrClientFrame is wrapped by every error that reports a malformed client frame.
var ErrClientFrame = errors.New("malformed frame")

// ClientFrameType identifies the body of a client frame.
type ClientFrameType uint8

// The frame types. The zero value is invalid, and 5 is not in use.
const (
	ClientFrameHello   ClientFrameType = 1 // client to gateway
	ClientFrameWelcome ClientFrameType = 2 // gateway to client
	ClientFrameRequest ClientFrameType = 3 // client to gateway
	ClientFrameReply   ClientFrameType = 4 // gateway to client
	ClientFrameError   ClientFrameType = 6 // gateway to client
	ClientFramePing    ClientFrameType = 7 // client to gateway
	ClientFramePong    ClientFrameType = 8 // gateway to client
	ClientFrameClose   ClientFrameType = 9 // both directions
	// ClientFrameGateways goes to a client whose hello has AcceptsGateways.
	ClientFrameGateways ClientFrameType = 10
	// ClientFrameTopology replaces it for a client whose hello has AcceptsTopology too.
	ClientFrameTopology ClientFrameType = 11
	// ClientFrameHistory goes to a client whose hello has AcceptsHistory.
	ClientFrameHistory ClientFrameType = 12
	// ClientFrameRefusal goes to a client whose hello has AcceptsRefusals.
	ClientFrameRefusal ClientFrameType = 13
	// ClientFrameLineage goes to a client whose hello has AcceptsLineage.
	ClientFrameLineage ClientFrameType = 14
)

var clientFrameNames = [...]string{
	"", "hello", "welcome", "request", "reply", "", "error", "ping", "pong", "close", "gateways", "topology", "history",
	"refusal", "lineage",
}

// String returns the name of the frame type.
func (t ClientFrameType) String() string {
	if int(t) >= len(clientFrameNames) || clientFrameNames[t] == "" {
		return fmt.Sprintf("type %d", uint8(t))
	}
	return clientFrameNames[t]
}

// ClientFrame is one complete frame with a valid header, as SplitClientFrame returns it.
// The values that the ParseClient functions return alias its bytes.
type ClientFrame []byte

// GetType returns the type of the frame.
func (f ClientFrame) GetType() ClientFrameType { return ClientFrameType(f[4]) }

// SplitClientFrame returns the frame at the start of data, or nil if data holds only a part of it.
// It reports an invalid size or type as soon as the header is present.
func SplitClientFrame(data []byte) (ClientFrame, error) {
	if len(data) < ClientHeaderSize {
		return nil, nil
	}
	size := binary.LittleEndian.Uint32(data)
	if size < ClientHeaderSize || size > ClientMaxFrameSize {
		return nil, fmt.Errorf("%w: size %d is outside %d..%d bytes (a request has at most %d events)",
			ErrClientFrame, size, ClientHeaderSize, ClientMaxFrameSize, multibatch.MaxEventCount)
	}
	if frameType := ClientFrameType(data[4]); frameType < ClientFrameHello || frameType > ClientFrameLineage {
		return nil, fmt.Errorf("%w: unknown frame type %d", ErrClientFrame, data[4])
	}
	if len(data) < int(size) {
		return nil, nil
	}
	return ClientFrame(data[:size:size]), nil
}

func appendClientHeader(buffer []byte, size int, frameType ClientFrameType, code uint8) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(size)|uint64(frameType)<<32|uint64(code)<<40)
}

// appendTimedClientHeader is appendClientHeader with the field at offset 6.
func appendTimedClientHeader(
	buffer []byte, size int, frameType ClientFrameType, code uint8, milliseconds uint16,
) []byte {
	return binary.LittleEndian.AppendUint64(buffer,
		uint64(size)|uint64(frameType)<<32|uint64(code)<<40|uint64(milliseconds)<<48)
}

func (f ClientFrame) getHeaderDuration() time.Duration {
	return time.Duration(binary.LittleEndian.Uint16(f[6:])) * time.Millisecond
}

func (f ClientFrame) getCode() uint8 { return f[5] }

func (f ClientFrame) checkSize(minSize, maxSize int) error {
	if len(f) < minSize || len(f) > maxSize {
		return fmt.Errorf("%w: %s has %d bytes, expected %d..%d", ErrClientFrame, f.GetType(), len(f), minSize, maxSize)
	}
	return nil
}
