package packlog

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
)

// Node is what a running replica or gateway offers to the application's HTTP routes. It is safe for concurrent use.
type Node interface {
	// Authenticate returns the owner of the request's bearer token. Every route of [Application.NewHTTPHandler]
	// must call it. In a cluster without credentials every caller is an admin.
	Authenticate(request *http.Request) (Caller, error)
	// Submit packs a request with those of the other clients, and returns [ResultSize] bytes per event after the
	// commit. It enforces the scope, the limits and the revocation of the caller's credential, with any ctx. It waits
	// for at most 10 s. After an error the request is not applied, unless the error wraps [ErrOutcomeUnknown].
	Submit(ctx context.Context, request Request) (results []byte, err error)
	// QueryState calls [Application.AnswerQuery] on a backup, or else on the primary, and decodes its JSON into
	// answer. It adds nothing to the log, and the state may lack the latest acknowledged requests. It has no caller,
	// so the route must apply [Credential.GetScope] to query and answer.
	QueryState(ctx context.Context, query StateQuery, answer any) error
	// GetFeedEndpoints returns what logclient needs to subscribe to the change feed, apart from a caller's token.
	GetFeedEndpoints() FeedEndpoints
	// GetHistoryID identifies the log that applies the requests, and starts with the Cluster of its feed's offsets.
	// It is constant once a Submit has succeeded, and may be zero before.
	GetHistoryID() [16]byte
}

// Errors of [Node.Submit].
var (
	// ErrOutcomeUnknown means that the request may be applied, now or later.
	ErrOutcomeUnknown = errors.New("the outcome of the request is unknown")
	// ErrForbidden means that the [Caller] may not send the request.
	ErrForbidden = errors.New("the credential may not send this request")
	// ErrKeyConflict means that an earlier request with other events had the same [Request.IdempotencyKey].
	ErrKeyConflict = errors.New("the Idempotency-Key was used with a different request")
)

// Caller describes an authenticated credential.
type Caller struct {
	// Name is that of the credential, and Role is admin, sales, consumer or monitor.
	Name, Role string
	// IsPrivileged and Channel become those of the [Batch].
	IsPrivileged bool
	Channel      uint8
	// CanSubmit permits a [Request] within the scope, CanQuery one with IsQuery, and CanReadLog the whole change feed.
	// CanReadLog is false for a credential with [Scope.Shows].
	CanSubmit, CanQuery, CanReadLog bool
	// Credential is set by [Node.Authenticate].
	Credential Credential `json:"-"`
}

// Credential is the registry's entry of a [Caller]. Only a [Node] implements it.
type Credential interface {
	// GetScope returns the current scope, whose slices are read-only.
	GetScope() Scope
}

// Request is the parameter of [Node.Submit].
type Request struct {
	Caller Caller
	// Events holds 1 to [MaxEventCount] events. It must stay unchanged, also after an error.
	Events []byte
	// IdempotencyKey, if set, makes the cluster answer a repetition within limits.idempotency_key_window with
	// the first results.
	IdempotencyKey string
	// IsQuery declares that the events change no state. They then need no session, and may be applied twice. The
	// default change feed omits them.
	IsQuery bool
}

// StateQuery is the parameter of [Node.QueryState].
type StateQuery struct {
	// Body has a JSON encoding of at most 4 MiB.
	Body any
	// PrimaryBody, unless it is nil, replaces Body for the primary. It can bound a read that delays all writes.
	PrimaryBody any
	// IsShort gives each replica 1 s instead of 3 s to answer. A node runs eight short queries and two others at a
	// time.
	IsShort bool
	// IsStateless declares that [Application.AnswerQuery] does not call [StateReader.ReadState], so each replica is
	// asked only once. A node runs two such queries beside the others.
	IsStateless bool
}

// StateReader gives [Application.AnswerQuery] the state of one replica.
type StateReader interface {
	// ReadState calls read after the prepare head, and delays the next one until read returns. read must change
	// no state. After an error, what it has read is not committed or not recent, and it may still be running.
	// A panic of read becomes an error.
	ReadState(ctx context.Context, read func(machine StateMachine, head PrepareInfo)) error
	// GetHistoryID identifies the sequence in which ops count. A restored cluster has a new one.
	GetHistoryID() [16]byte
}

// FeedEndpoints locates the change feed of a node's cluster.
type FeedEndpoints struct {
	ClusterID      [16]byte
	AdminAddresses []string
	// TLSConfig is nil in a cluster without credentials.
	TLSConfig *tls.Config
}
