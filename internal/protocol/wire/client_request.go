package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

const (
	// ClientRequestHeaderSize is the size of a request frame without its events.
	ClientRequestHeaderSize = ClientHeaderSize + 16
	// ClientReplyHeaderSize is the size of a reply frame without its results.
	ClientReplyHeaderSize = ClientHeaderSize + 16
	// ClientMaxInFlight bounds Sequence - LowestUnanswered + 1 of a request.
	ClientMaxInFlight = multibatch.MaxInFlight
	// maxHeaderDuration is the largest ClientRequest.Timeout and ClientReply.QueueDelay that a frame can hold.
	maxHeaderDuration = math.MaxUint16 * time.Millisecond
)

// ClientRequest carries one request of the session that the welcome bound to the connection.
// A client sends requests only after the welcome.
type ClientRequest struct {
	// Sequence numbers the requests of a session, from 1.
	Sequence uint64
	// LowestUnanswered is the lowest sequence whose reply the client still needs.
	LowestUnanswered uint64
	// Events holds 1 to 64 events of 128 bytes.
	Events []byte
	// Timeout is the remaining time of the call, or 0 for none. One above 65.535 s is sent as none.
	Timeout  time.Duration
	Priority Priority
}

// AppendClientRequest appends the frame of request to buffer. It does not validate request.
func AppendClientRequest(buffer []byte, request ClientRequest) []byte {
	var milliseconds uint16
	if request.Timeout > 0 && request.Timeout <= maxHeaderDuration {
		milliseconds = uint16((request.Timeout + time.Millisecond - 1) / time.Millisecond)
	}
	buffer = appendTimedClientHeader(buffer, ClientRequestHeaderSize+len(request.Events), ClientFrameRequest,
		uint8(request.Priority), milliseconds)
	buffer = binary.LittleEndian.AppendUint64(buffer, request.Sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, request.LowestUnanswered)
	return append(buffer, request.Events...)
}

// ParseClientRequest decodes a request frame and validates its event count and sequence window.
func ParseClientRequest(frame ClientFrame) (ClientRequest, error) {
	eventBytes := len(frame) - ClientRequestHeaderSize
	if eventBytes <= 0 || eventBytes%multibatch.EventSize != 0 {
		return ClientRequest{}, fmt.Errorf("%w: request has %d bytes, expected %d plus 1 to %d events of %d bytes",
			ErrClientFrame, len(frame), ClientRequestHeaderSize, multibatch.MaxEventCount, multibatch.EventSize)
	}
	sequence := binary.LittleEndian.Uint64(frame[8:])
	lowest := binary.LittleEndian.Uint64(frame[16:])
	if lowest == 0 || lowest > sequence || sequence-lowest >= ClientMaxInFlight {
		return ClientRequest{}, fmt.Errorf("%w: request has sequence %d and lowest unanswered %d, expected 1 <= "+
			"lowest <= sequence < lowest + %d",
			ErrClientFrame, sequence, lowest, ClientMaxInFlight)
	}
	return ClientRequest{
		Sequence: sequence, LowestUnanswered: lowest,
		Events: frame[ClientRequestHeaderSize:], Timeout: frame.getHeaderDuration(), Priority: frame.GetPriority(),
	}, nil
}

// ClientReply carries the committed outcome of one copy of a request.
type ClientReply struct {
	Sequence uint64
	// Status is a multibatch.Status, forwarded unchanged.
	Status uint8
	// Checksum is the executor's reply checksum, forwarded unchanged.
	Checksum uint64
	// Results holds one 32-byte result per event if the request was applied, and is empty otherwise.
	Results []byte
	// QueueDelay is for how long requests like this one now wait in the gateway.
	QueueDelay time.Duration
}

// AppendClientReply appends the frame of reply to buffer.
func AppendClientReply(buffer []byte, reply ClientReply) []byte {
	buffer = appendTimedClientHeader(buffer, ClientReplyHeaderSize+len(reply.Results), ClientFrameReply, reply.Status,
		uint16(min(reply.QueueDelay, maxHeaderDuration)/time.Millisecond))
	buffer = binary.LittleEndian.AppendUint64(buffer, reply.Sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, reply.Checksum)
	return append(buffer, reply.Results...)
}

// ParseClientReply decodes a reply frame.
func ParseClientReply(frame ClientFrame) (ClientReply, error) {
	resultBytes := len(frame) - ClientReplyHeaderSize
	if resultBytes < 0 || resultBytes%multibatch.ResultSize != 0 ||
		resultBytes > multibatch.MaxEventCount*multibatch.ResultSize {
		return ClientReply{}, fmt.Errorf("%w: reply has %d bytes, expected %d plus 0 to %d results of %d bytes",
			ErrClientFrame, len(frame), ClientReplyHeaderSize, multibatch.MaxEventCount, multibatch.ResultSize)
	}
	return ClientReply{
		Sequence:   binary.LittleEndian.Uint64(frame[8:]),
		Status:     frame.getCode(),
		Checksum:   binary.LittleEndian.Uint64(frame[16:]),
		Results:    frame[ClientReplyHeaderSize:],
		QueueDelay: frame.getHeaderDuration(),
	}, nil
}
