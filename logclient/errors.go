package logclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Every error of a request matches exactly one of these two.
var (
	// ErrNotApplied means that the request has had no effect and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrOutcomeUnknown means that the request is applied once or never. It is never applied after
	// a later request of the same Client.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Causes that an error can match in addition. A timeout matches context.DeadlineExceeded.
var (
	// ErrClosed means that Close was called.
	ErrClosed = clientcore.ErrClosed
	// ErrInvalidRequest means that a request has no event or more than MaxEventCount.
	ErrInvalidRequest = clientcore.ErrEventSize
	// ErrSessionExpired means that the client was disconnected for longer than the cluster's session
	// timeout, or that a full cluster has evicted its session. The client opens a new session for later requests.
	ErrSessionExpired = clientcore.ErrSessionExpired
	// ErrHistoryChanged is the ErrSessionExpired of a cluster that was restored or has resumed with a forced quorum.
	// That cluster may lack requests that had results.
	ErrHistoryChanged = clientcore.ErrHistoryChanged
	// ErrInvalidReply means that a reply failed verification against its request.
	ErrInvalidReply = clientcore.ErrInvalidReply
	// ErrAccessDenied means that the credential is missing, unknown, revoked or of the wrong role.
	// The Client is unusable afterwards.
	ErrAccessDenied = errors.New("access denied")
	// ErrLimitExceeded means that a limit of the credential has delayed the request until it was cancelled.
	ErrLimitExceeded = wire.ErrLimitExceeded
	// ErrForbidden means that the request is outside the scope of the credential. The Client stays usable.
	ErrForbidden = wire.ErrForbidden
	// ErrOverloaded means that an overload has refused the request before its timeout, in favor of more urgent ones.
	// It is not applied. Repeat it after Refusal.RetryAfter.
	ErrOverloaded = wire.ErrOverloaded
)

// Refusal is the cause that wraps ErrLimitExceeded, ErrForbidden or ErrOverloaded, and says when to try again.
type Refusal = wire.Refusal

// RequestError reports a request that got no results.
type RequestError struct {
	// IsOutcomeUnknown is false only if the request is proven not to be applied.
	IsOutcomeUnknown bool
	Cause            error
}

// Error implements the error interface.
func (e *RequestError) Error() string { return fmt.Sprintf("%v: %v", e.getOutcome(), e.Cause) }

// Unwrap returns ErrNotApplied or ErrOutcomeUnknown, and the cause.
func (e *RequestError) Unwrap() []error { return []error{e.getOutcome(), e.Cause} }

func (e *RequestError) getOutcome() error {
	if e.IsOutcomeUnknown {
		return ErrOutcomeUnknown
	}
	return ErrNotApplied
}

// convertCoreError maps an error of the session core to the causes that this package documents.
func convertCoreError(err error) error {
	if errors.Is(err, clientcore.ErrDeadline) {
		return fmt.Errorf("RequestTimeout: %w", context.DeadlineExceeded)
	}
	gatewayError, ok := errors.AsType[wire.ClientError](err)
	if ok && (gatewayError.Code == wire.ClientErrorUnauthenticated || gatewayError.Code == wire.ClientErrorForbidden) {
		return fmt.Errorf("%w: %s", ErrAccessDenied, gatewayError.Text)
	}
	return err
}
