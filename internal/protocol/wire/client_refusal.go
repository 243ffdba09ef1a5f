package wire

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	clientRefusalFixedSize = ClientHeaderSize + 12
	maxRefusalTextSize     = 1024

	// ClientStatusForbidden is the ClientReply.Status that replaces a Refusal with IsForbidden for a client without
	// ClientHello.AcceptsRefusals. It is no multibatch.Status, so that client fails the request.
	ClientStatusForbidden = 128
)

// Each Refusal wraps one of these errors.
var (
	ErrLimitExceeded = errors.New("a limit of the credential is exceeded")
	ErrForbidden     = errors.New("the request is outside the scope of the credential")
)

// Refusal is the error for a request that exceeds a limit or the scope of its credential. The refused copy has no
// effect. It says nothing about other copies of the request.
type Refusal struct {
	// Text names the credential and the limit or scope.
	Text string
	// IsForbidden says that a retry would be refused too.
	IsForbidden bool
	// RetryAfter is the minimum delay of a retry.
	RetryAfter time.Duration
}

func (r *Refusal) Error() string { return r.Text }

// Unwrap returns ErrForbidden or ErrLimitExceeded.
func (r *Refusal) Unwrap() error {
	if r.IsForbidden {
		return ErrForbidden
	}
	return ErrLimitExceeded
}

// AppendClientRefusal appends the frame that answers one copy of the request with sequence.
func AppendClientRefusal(buffer []byte, sequence uint64, refusal *Refusal) []byte {
	text := refusal.Text[:min(len(refusal.Text), maxRefusalTextSize)]
	buffer = appendClientHeader(buffer, clientRefusalFixedSize+len(text), ClientFrameRefusal,
		encodeBool(refusal.IsForbidden))
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	return append(appendClientDuration(buffer, refusal.RetryAfter, time.Millisecond), text...)
}

// ParseClientRefusal decodes a refusal frame. The result does not alias frame.
func ParseClientRefusal(frame ClientFrame) (sequence uint64, refusal *Refusal, err error) {
	if err := frame.checkSize(clientRefusalFixedSize, clientRefusalFixedSize+maxRefusalTextSize); err != nil {
		return 0, nil, err
	}
	return binary.LittleEndian.Uint64(frame[8:]), &Refusal{
		Text: string(frame[clientRefusalFixedSize:]), IsForbidden: frame.getCode()&1 != 0,
		RetryAfter: parseClientDuration(frame[16:], time.Millisecond),
	}, nil
}
