package clientcore

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// NoDeadline is what GetNextDeadline returns when no timer is running.
const NoDeadline = time.Duration(math.MaxInt64)

// Errors that Submit returns. The request was not accepted, and no Completion follows.
var (
	ErrWindowFull = errors.New("64 requests are in flight")
	ErrEventSize  = errors.New("a request needs 1 to 64 events of 128 bytes")
)

// Errors of a Completion and of a finished session. A session also finishes with a permanent
// wire.ClientError.
var (
	ErrDeadline       = errors.New("request deadline exceeded")
	ErrClosed         = errors.New("session is closed")
	ErrSessionExpired = errors.New("session has expired")
	ErrHistoryChanged = fmt.Errorf("%w, because the cluster has begun another history", ErrSessionExpired)
	ErrInvalidReply   = errors.New("reply does not match the request")
)

// Reasons for which a session leaves a gateway.
var (
	ErrConnectTimeout = errors.New("timeout while connecting to the gateway")
	ErrGatewaySilent  = errors.New("gateway does not answer pings")
	ErrOtherHistory   = errors.New("gateway has another history")
	ErrNoPrimary      = errors.New("gateway has no contact with a primary")
)

// State is the connection state of a Session.
type State uint8

// The states. A session starts in StateDisconnected and ends in StateFinished.
const (
	StateDisconnected State = iota // waiting for the next connection attempt
	StateConnecting                // Driver.Dial is in progress
	StateHandshaking               // the hello is sent
	StateReady                     // the welcome has arrived
	StateFinished                  // closed, aborted, expired or refused permanently
)

// Outcome says what is known about a completed request.
type Outcome uint8

// The outcomes. The zero value claims nothing.
const (
	OutcomeUnknown    Outcome = iota // the request is applied once or never
	OutcomeNotApplied                // no copy of the request can ever be applied
	OutcomeApplied                   // the results are verified
)

// Request is the argument of Session.Submit.
type Request struct {
	// Events is not copied. It must stay unchanged until the request completes.
	Events []byte
	// Tag is returned in the Completion.
	Tag uint64
	// Deadline is the time at which the request is abandoned, or 0 for never.
	Deadline time.Duration
	Priority wire.Priority
	// IsOrdered says that no later call may pass this one in a Queue.
	IsOrdered bool
}

// Completion reports the end of a request. Every submitted request has exactly one.
type Completion struct {
	Tag      uint64
	Sequence uint64
	Events   []byte
	// Results has one result per event if Outcome is OutcomeApplied. It aliases the received bytes.
	Results []byte
	Outcome Outcome
	// Err is nil exactly if Outcome is OutcomeApplied.
	Err error
}

// Link is the driver's side of a Connection. It must deliver frames in order. Its methods must not call the Session.
type Link interface {
	// Send queues one whole frame, which is valid only during the call.
	Send(frame []byte)
	// Close closes the connection or cancels the dial.
	Close()
}

// Driver performs the I/O of one Session and receives its notifications.
//
// Dial and OnActivate must not change the Session. The other methods may call any of its methods.
type Driver interface {
	// Dial starts to connect to a gateway. The driver later calls OnConnected or OnDisconnected of connection.
	Dial(connection *Connection) Link
	// OnActivate reports the link that carries the requests from now on.
	OnActivate(link Link)
	// OnComplete reports the end of a request.
	OnComplete(completion Completion)
	// OnExtraReply reports an unverified reply to a request that has already completed: the answer
	// to a resend or to SendDuplicate.
	OnExtraReply(reply wire.ClientReply)
	// OnStateChange reports StateReady for each active connection, StateDisconnected with its reason, and
	// StateFinished with its reason, which is nil after a successful Close.
	OnStateChange(state State, reason error)
}
