package client

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

// Every error of a request matches exactly one of these two.
var (
	// ErrNotApplied means that the request has had no effect and never will.
	ErrNotApplied = logclient.ErrNotApplied
	// ErrOutcomeUnknown means that the request is applied once or never. It is never applied after
	// a later request of the same Client.
	ErrOutcomeUnknown = logclient.ErrOutcomeUnknown
)

// Causes that an error can match in addition. Package logclient describes them.
var (
	ErrClosed         = logclient.ErrClosed
	ErrInvalidRequest = logclient.ErrInvalidRequest
	ErrSessionExpired = logclient.ErrSessionExpired
	ErrHistoryChanged = logclient.ErrHistoryChanged
	ErrInvalidReply   = logclient.ErrInvalidReply
	ErrAccessDenied   = logclient.ErrAccessDenied
	ErrLimitExceeded  = logclient.ErrLimitExceeded
	ErrForbidden      = logclient.ErrForbidden
	ErrOverloaded     = logclient.ErrOverloaded
)

// Refusal is the cause of ErrLimitExceeded, ErrForbidden and ErrOverloaded, and says when to try again.
type Refusal = logclient.Refusal

// RequestError reports a request that got no results.
type RequestError = logclient.RequestError

// RejectionError reports that the cluster executed an event and rejected it. It matches
// ErrNotApplied. Only the methods of Operations return it; Submit returns rejections as results.
type RejectionError struct {
	Operation reservation.Operation
	Status    reservation.Status
	// FullTable is the table that has caused StatusStateFull, and otherwise 0.
	FullTable reservation.Table
}

// NewRejectionError returns the error for the result of a rejected event.
func NewRejectionError(operation reservation.Operation, result *reservation.Result) *RejectionError {
	return &RejectionError{Operation: operation, Status: result.Status, FullTable: result.GetFullTable()}
}

// Error implements the error interface.
func (e *RejectionError) Error() string {
	return fmt.Sprintf("%v rejected with %v: %s", e.Operation, e.Status, e.Status.Describe(e.FullTable))
}

// Unwrap returns ErrNotApplied.
func (e *RejectionError) Unwrap() error { return ErrNotApplied }

// GetRejectionStatus returns the status of the RejectionError in err's chain, or 0 if there is none.
func GetRejectionStatus(err error) reservation.Status {
	if rejection, ok := errors.AsType[*RejectionError](err); ok {
		return rejection.Status
	}
	return 0
}
