// Package httpjson holds what the HTTP APIs of all applications share: strict decoding, errors and their status
// codes, and idempotency keys.
package httpjson

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// The values of Error.Outcome.
const (
	OutcomeNotApplied = "not_applied"
	OutcomeUnknown    = "unknown"
)

var (
	// CloseConnection is the value of a Connection header.
	CloseConnection = []string{"close"}
	// JSONContentType is the value of a Content-Type header.
	JSONContentType = []string{"application/json"}
	// NoStore keeps a cache from answering a linearizable read with an earlier state.
	NoStore = []string{"no-store"}
)

// ErrNoKeySpace is wrapped by the refusal of a keyed write for which the cluster has no space.
var ErrNoKeySpace = errors.New("the idempotency key has no space")

// Appender is a frequent response body, which needs no reflection.
type Appender interface {
	// AppendJSON appends the output of encoding/json without HTML escapes.
	AppendJSON(output []byte) []byte
}

var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// StatusBody is a response body with its own status code.
type StatusBody struct {
	StatusCode int
	Body       any
}

// Error is the body of every response that has no result.
type Error struct {
	statusCode int
	retryAfter time.Duration
	// isNodeFailure excludes an overload and a lack of space, which further handshakes would worsen.
	isNodeFailure bool

	Code    string `json:"error"`
	Message string `json:"message"`
	// Outcome describes this attempt only, not earlier ones with the same Idempotency-Key.
	Outcome string `json:"outcome"`
	// IsFinal says that the Idempotency-Key records this rejection, so no attempt with that key applies.
	IsFinal bool `json:"final,omitempty"`
	// IsOutOfScope distinguishes a scope from the other reasons for status 403, such as the role.
	IsOutOfScope bool `json:"out_of_scope,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// InputError reports invalid input of a user. Its status code is 400.
type InputError struct {
	Message string
}

func (e *InputError) Error() string { return e.Message }

// NewInputError formats an InputError.
func NewInputError(format string, arguments ...any) error {
	return &InputError{Message: fmt.Sprintf(format, arguments...)}
}

// IsInputError reports whether err wraps an InputError.
func IsInputError(err error) bool {
	_, isInputError := errors.AsType[*InputError](err)
	return isInputError
}

// NewError formats the Error of a request that was not applied.
func NewError(statusCode int, code, format string, arguments ...any) *Error {
	return &Error{statusCode: statusCode, Code: code, Message: fmt.Sprintf(format, arguments...),
		Outcome: OutcomeNotApplied}
}

// ConvertError returns the response body for err.
func ConvertError(err error) *Error {
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted
	}
	statusCode, code := http.StatusServiceUnavailable, "unavailable"
	isOutcomeUnknown := errors.Is(err, logclient.ErrOutcomeUnknown) || errors.Is(err, packlog.ErrOutcomeUnknown)
	switch {
	case IsInputError(err):
		statusCode, code = http.StatusBadRequest, "invalid_request"
	case errors.Is(err, wire.ErrLimitExceeded):
		statusCode, code = http.StatusTooManyRequests, "limit_exceeded"
	case errors.Is(err, packlog.ErrForbidden), errors.Is(err, wire.ErrForbidden):
		statusCode, code = http.StatusForbidden, "forbidden"
	case errors.Is(err, packlog.ErrKeyConflict):
		statusCode, code = http.StatusUnprocessableEntity, "idempotency_key_conflict"
	case errors.Is(err, logclient.ErrSnapshotInterrupted):
		statusCode, code = http.StatusGone, "snapshot_interrupted"
	case errors.Is(err, logclient.ErrOffsetNotRetained):
		statusCode, code = http.StatusGone, "offset_not_retained"
	case errors.Is(err, gateway.ErrOverloaded):
		code = "overloaded"
	case errors.Is(err, ErrCallerTimeout):
		code = "overloaded"
		if isOutcomeUnknown {
			code = "deadline_exceeded"
		}
	case errors.Is(err, context.DeadlineExceeded):
		statusCode, code = http.StatusGatewayTimeout, "timeout"
	}
	converted := NewError(statusCode, code, "%v", err)
	converted.isNodeFailure = code == "unavailable" && !errors.Is(err, gateway.ErrLogFull) &&
		!errors.Is(err, ErrNoKeySpace)
	converted.IsOutOfScope = errors.Is(err, wire.ErrForbidden)
	if refusal, isRefusal := errors.AsType[*wire.Refusal](err); isRefusal {
		converted.retryAfter = refusal.RetryAfter
	}
	if isOutcomeUnknown {
		converted.Outcome = OutcomeUnknown
		converted.Message += "; repeat the request, with the same Idempotency-Key if it had one"
	}
	return converted
}

// WriteResponse writes err, or else body, as JSON. The status code of body is 200 unless it is a StatusBody.
func WriteResponse(writer http.ResponseWriter, body any, err error) {
	statusCode, retryAfter := http.StatusOK, time.Second
	if err != nil {
		converted := ConvertError(err)
		statusCode, body, retryAfter = converted.statusCode, converted, max(converted.retryAfter, retryAfter)
		if converted.isNodeFailure { // A load balancer moves only new connections.
			writer.Header()["Connection"] = CloseConnection
		}
	} else if withStatus, ok := body.(StatusBody); ok {
		statusCode, body = withStatus.StatusCode, withStatus.Body
	}
	writer.Header()["Content-Type"] = JSONContentType
	writer.Header()["Cache-Control"] = NoStore
	if statusCode >= http.StatusInternalServerError || statusCode == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", strconv.Itoa(int((retryAfter+time.Second-1)/time.Second)))
	}
	if statusCode == http.StatusGatewayTimeout { // Pipelined requests have waited as long.
		writer.Header()["Connection"] = CloseConnection
	}
	writer.WriteHeader(statusCode)
	if appender, isAppender := body.(Appender); isAppender {
		buffer := outputBuffers.Get().(*[]byte)
		defer outputBuffers.Put(buffer)
		*buffer = append(appender.AppendJSON((*buffer)[:0]), '\n')
		_, _ = writer.Write(*buffer) // An error means that the caller has disconnected.
		return
	}
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(body) // body always encodes, so an error means that the caller has disconnected.
}
