// Package datagram carries a reliable, ordered byte stream over UDP, without I/O or clock.
// docs/reference/datagram.md specifies the protocol.
//
// It is built for many clients that each send a small request now and then. Such an exchange takes
// two packets, where TCP takes three and arms two timers: the reply acknowledges the request, the
// next request acknowledges the reply, and only the client has a timer. A connection starts on TCP,
// where it gets its ID and, with TLS, its key.
package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A packet is little-endian. With TLS, everything from offset 12 is sealed with AES-128-GCM.
//
//	offset  0  uint64  connection ID
//	offset  8  uint32  packet number, from 1 in each direction
//	offset 12  uint8   flags
//	offset 13  uint32  stream offset of the payload, modulo 2^32
//	offset 17  uint32  acknowledged offset of the opposite stream, modulo 2^32
//	offset 21  uint16  receive window beyond the acknowledged offset
//	offset 23          payload, then a 16-byte tag if sealed
const (
	// MaxPacketSize fits the minimum MTU of IPv6, and holds a request of eight events.
	MaxPacketSize = 1232
	// ResetSize is the size of a reset: the connection ID alone, which is smaller than any packet.
	ResetSize = 8

	clearHeaderSize = 12
	headerSize      = clearHeaderSize + 11
	keySize         = 16
	tagSize         = 16
	maxPayloadSize  = MaxPacketSize - headerSize - tagSize
	// maxPacketNumber is the confidentiality limit of AES-GCM for packets of this size.
	maxPacketNumber = 1 << 27
)

const (
	flagProbe     = 1 << iota // answer at once; bytes that are missing before the offset are lost
	flagGap                   // retransmit from the acknowledged offset
	flagClose                 // the sender has discarded the connection
	flagPathProbe             // the payload is padding up to MaxPacketSize; the server answers in kind
	flagLossSeen              // from the client: a packet of the server was lost
	flagLossyPath             // from the server: many of its clients lose packets, and it has time for probes
	flagSaturated             // from the server: packets wait long in its socket, so send fewer and larger ones
	flagGapEnd                // with flagGap: the offset field is the end of the bytes to retransmit
)

// flagEarlyProbe, from the client, marks a probe that is answered only if something is lost. Most early probes are
// due to a delay, which the answers would prolong.
const flagEarlyProbe = flagLossyPath

// The client sends UpgradeRequest as its first bytes on TCP. The server answers with a grant: the
// same bytes and the connection ID. Both then close the TCP connection.
const (
	UpgradeRequest = "PKLGUDP1"
	GrantSize      = len(UpgradeRequest) + 8
)

// IsUpgradeRequest reports whether data, the first bytes of a TCP connection, is an upgrade request.
func IsUpgradeRequest(data []byte) bool { return string(data) == UpgradeRequest }

// AppendGrant appends the answer to an upgrade request.
func AppendGrant(buffer []byte, connectionID uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, UpgradeRequest...), connectionID)
}

// ParseGrant returns the connection ID in the answer to an upgrade request.
func ParseGrant(data []byte) (connectionID uint64, err error) {
	if len(data) == GrantSize && bytes.HasPrefix(data, []byte(UpgradeRequest)) {
		return binary.LittleEndian.Uint64(data[len(UpgradeRequest):]), nil
	}
	if frame, _ := wire.SplitClientFrame(data); frame != nil && frame.GetType() == wire.ClientFrameError {
		refusal, _ := wire.ParseClientError(frame) // An oversized frame leaves code 0.
		switch refusal.Code {
		case wire.ClientErrorTooManyConnections, wire.ClientErrorShuttingDown:
			return 0, refusal // It applies to TCP too.
		case wire.ClientErrorUnavailable:
			return 0, fmt.Errorf("%w: %s", ErrUseTCP, refusal.Text)
		default:
		}
	}
	return 0, fmt.Errorf("%w: the gateway does not offer it (gateway.accept_datagrams), and answered %q",
		ErrUseTCP, data[:min(len(data), 128)])
}

// IsAnswerComplete reports whether data holds the whole answer to an upgrade request.
func IsAnswerComplete(data []byte) bool {
	frame, err := wire.SplitClientFrame(data)
	return frame != nil || err != nil && len(data) >= GrantSize
}

// ParseConnectionID returns the connection ID of a packet, or false if it is too short to be one.
func ParseConnectionID(packet []byte) (uint64, bool) {
	if len(packet) < headerSize {
		return 0, false
	}
	return binary.LittleEndian.Uint64(packet), true
}

func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUseTCP, err)
	}
	return aead, nil
}

// header is the part of a packet that follows the connection ID.
type header struct {
	number, offset, acknowledged uint32
	window                       uint16
	flags                        uint8
}

// codec encodes and decodes the packets of one end of a connection.
type codec struct {
	connectionID uint64
	aead         cipher.AEAD // nil without TLS
	// keySchedule is the memory of aead. It serves only as a prefetch hint.
	keySchedule []byte
	// nonce is the packet number and the direction, so that one key serves both directions.
	nonce    [12]byte
	isClient bool
}

func newCodec(connectionID uint64, aead cipher.AEAD, isClient bool) codec {
	return codec{connectionID: connectionID, aead: aead, keySchedule: prefetch.GetObjectMemory(aead),
		isClient: isClient}
}

func (c *codec) buildNonce(number uint32, isFromClient bool) []byte {
	binary.LittleEndian.PutUint32(c.nonce[:], number)
	c.nonce[4] = 0
	if isFromClient {
		c.nonce[4] = 1
	}
	return c.nonce[:]
}

// encodePacket builds a packet in buffer, which has a capacity of at least MaxPacketSize.
func (c *codec) encodePacket(buffer []byte, h header, payload []byte) []byte {
	packet := binary.LittleEndian.AppendUint64(buffer[:0], c.connectionID)
	packet = append(binary.LittleEndian.AppendUint32(packet, h.number), h.flags)
	packet = binary.LittleEndian.AppendUint32(packet, h.offset)
	packet = binary.LittleEndian.AppendUint32(packet, h.acknowledged)
	packet = append(binary.LittleEndian.AppendUint16(packet, h.window), payload...)
	if c.aead == nil {
		return packet
	}
	body := packet[clearHeaderSize:]
	sealed := c.aead.Seal(body[:0], c.buildNonce(h.number, c.isClient), body, packet[:clearHeaderSize])
	return packet[:clearHeaderSize+len(sealed)]
}

// decodePacket authenticates and decrypts packet in place.
func (c *codec) decodePacket(packet []byte) (h header, payload []byte, isValid bool) {
	if id, ok := ParseConnectionID(packet); !ok || id != c.connectionID {
		return h, nil, false
	}
	h.number = binary.LittleEndian.Uint32(packet[8:])
	body := packet[clearHeaderSize:]
	if c.aead != nil {
		var err error
		body, err = c.aead.Open(body[:0], c.buildNonce(h.number, !c.isClient), body, packet[:clearHeaderSize])
		if err != nil || len(body) < headerSize-clearHeaderSize {
			return h, nil, false
		}
	}
	h.flags = body[0]
	h.offset = binary.LittleEndian.Uint32(body[1:])
	h.acknowledged = binary.LittleEndian.Uint32(body[5:])
	h.window = binary.LittleEndian.Uint16(body[9:])
	return h, body[headerSize-clearHeaderSize:], true
}
