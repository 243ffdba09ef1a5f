package wire

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	clientRefusalFixedSize = ClientHeaderSize + 12
	maxRefusalTextSize     = 1024

	// The flags of a refusal.
	clientRefusalForbidden  = 1
	clientRefusalOverloaded = 2

	// ClientStatusForbidden is the ClientReply.Status that replaces a Refusal with IsForbidden for a client without
	// ClientHello.AcceptsRefusals. It is no multibatch.Status, so that client fails the request.
	ClientStatusForbidden = 128
)

// Each Refusal wraps one of these errors.
var (
	ErrLimitExceeded = errors.New("a limit of the credential is exceeded")
	ErrForbidden     = errors.New("the request is outside the scope of the credential")
	ErrOverloaded    = errors.New("the cluster is overloaded")
)

// Refusal is the error for a request that exceeds a limit or the scope of its credential, or that an overloaded
// gateway has dropped. The refused copy has no effect. It says nothing about other copies of the request.
type Refusal struct {
	// Text names the cause.
	Text string
	// IsForbidden says that a retry would be refused too.
	IsForbidden bool
	// IsOverloaded says that the gateway has dropped the copy from its queue. Without a RetryAfter, it asks a client
	// that still waits for the request to resend it.
	IsOverloaded bool
	// RetryAfter is the minimum delay of a retry.
	RetryAfter time.Duration
}

func (r *Refusal) Error() string { return r.Text }

// Unwrap returns ErrForbidden, ErrOverloaded or ErrLimitExceeded.
func (r *Refusal) Unwrap() error {
	switch {
	case r.IsForbidden:
		return ErrForbidden
	case r.IsOverloaded:
		return ErrOverloaded
	default:
		return ErrLimitExceeded
	}
}

// AppendClientRefusal appends the frame that answers one copy of the request with sequence.
func AppendClientRefusal(buffer []byte, sequence uint64, refusal *Refusal) []byte {
	text := refusal.Text[:min(len(refusal.Text), maxRefusalTextSize)]
	buffer = appendClientHeader(buffer, clientRefusalFixedSize+len(text), ClientFrameRefusal,
		encodeBool(refusal.IsForbidden)*clientRefusalForbidden|encodeBool(refusal.IsOverloaded)*clientRefusalOverloaded)
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	return append(appendClientDuration(buffer, refusal.RetryAfter, time.Millisecond), text...)
}

// ParseClientRefusal decodes a refusal frame. The result does not alias frame.
func ParseClientRefusal(frame ClientFrame) (sequence uint64, refusal *Refusal, err error) {
	if err := frame.checkSize(clientRefusalFixedSize, clientRefusalFixedSize+maxRefusalTextSize); err != nil {
		return 0, nil, err
	}
	return binary.LittleEndian.Uint64(frame[8:]), &Refusal{
		Text: string(frame[clientRefusalFixedSize:]), IsForbidden: frame.getCode()&clientRefusalForbidden != 0,
		IsOverloaded: frame.getCode()&clientRefusalOverloaded != 0,
		RetryAfter:   parseClientDuration(frame[16:], time.Millisecond),
	}, nil
}
