package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// Replicas is the part of packlog.Node that calls the admin addresses of the replicas.
type Replicas interface {
	QueryState(ctx context.Context, query packlog.StateQuery, answer any) error
	GetFeedEndpoints() packlog.FeedEndpoints
}

// Node implements packlog.Node.
type Node struct {
	Replicas
	Backend Backend
	// GetBackendHistoryID is gateway.Uplink.GetHistoryID.
	GetBackendHistoryID func() wire.HistoryID
	ClusterID           wire.ClusterID
	// KeyWindow is limits.idempotency_key_window.
	KeyWindow time.Duration
	// OwnAddress is the node's http_address.
	OwnAddress string
	// ReplacedClusterIDs is replaced_cluster_ids of the cluster file.
	ReplacedClusterIDs []wire.ClusterID
	// ListGateways is config.Cluster.ListHTTPGateways of the current cluster file.
	ListGateways func() []wire.ClientGateway
	// Credentials authenticates bearer tokens. If it is nil, every caller is an admin.
	Credentials *credentials.Node
}

// ServeGatewayList is the route at gatewaylist.Path.
func (n *Node) ServeGatewayList(_ context.Context, request *http.Request, _ packlog.Caller) (any, error) {
	_, err := httpjson.ParseQuery(request)
	return gatewaylist.NewList(n.ClusterID, n.OwnAddress, n.ListGateways()), err
}

// Authenticate implements packlog.Node.
func (n *Node) Authenticate(request *http.Request) (packlog.Caller, error) {
	principal, err := Authenticate(request, n.Credentials)
	if err != nil {
		return packlog.Caller{}, err
	}
	role := principal.Role
	return packlog.Caller{
		Name: principal.Name, Role: role.String(), IsPrivileged: role.IsPrivileged(), Channel: principal.Channel,
		CanSubmit: role.CanSendRequests(), CanQuery: role.CanLookUp(),
		CanReadLog: role.CanReadLog() && len(principal.GetPolicy().Shows) == 0, Credential: callerCredential{principal},
	}, nil
}

// callerCredential implements packlog.Credential.
type callerCredential struct{ principal credentials.Principal }

// GetScope implements packlog.Credential.
func (c callerCredential) GetScope() packlog.Scope {
	return packlog.Scope(c.principal.GetPolicy().Scope)
}

// withCaller returns a context whose bearer is caller, since ctx need not be that of the caller's HTTP request.
func (n *Node) withCaller(ctx context.Context, caller *packlog.Caller) context.Context {
	credential, isAuthenticated := caller.Credential.(callerCredential)
	if !isAuthenticated || credential.principal == GetPrincipal(ctx) {
		return ctx
	}
	return context.WithValue(ctx, bearerKey{}, &bearer{principal: credential.principal, credentials: n.Credentials})
}

// GetHistoryID implements packlog.Node.
func (n *Node) GetHistoryID() [16]byte { return n.GetBackendHistoryID() }

// Submit implements packlog.Node.
func (n *Node) Submit(ctx context.Context, request packlog.Request) ([]byte, error) {
	return n.SubmitUnlessFenced(ctx, request, 0)
}

func (n *Node) submitAsCaller(ctx context.Context, caller *packlog.Caller, batch multibatch.Batch) ([]byte, error) {
	// A route may run for any time before it submits, so only the wait in the socket counts.
	if err := CheckRequestAge(ctx, DefaultRequestTimeout+getHandlerDuration(ctx)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.withCaller(ctx, caller), DefaultRequestTimeout)
	defer cancel()
	results, err := SubmitBatch(ctx, n.Backend, batch)
	if failure, isFailure := errors.AsType[*logclient.RequestError](err); isFailure && failure.IsOutcomeUnknown {
		return nil, fmt.Errorf("%w: %w", packlog.ErrOutcomeUnknown, failure.Cause)
	}
	if errors.Is(err, wire.ErrForbidden) {
		return nil, fmt.Errorf("%w: %w", packlog.ErrForbidden, err)
	}
	return results, err
}

func buildBatch(request *packlog.Request) (batch multibatch.Batch, err error) {
	caller, size := &request.Caller, len(request.Events)
	switch {
	case size == 0 || size%packlog.EventSize != 0 || size > packlog.MaxEventCount*packlog.EventSize:
		return batch, httpjson.NewInputError("the request has %d bytes, expected 1 to %d events of %d bytes",
			size, packlog.MaxEventCount, packlog.EventSize)
	case request.IsQuery && caller.CanQuery:
		batch = multibatch.Batch{Kind: multibatch.KindQuery, Events: request.Events}
	case request.IsQuery || !caller.CanSubmit:
		return batch, fmt.Errorf("%w: credential %q has role %q", packlog.ErrForbidden, caller.Name, caller.Role)
	case request.IdempotencyKey != "":
		batch = multibatch.NewKeyedBatch(caller.Name, request.IdempotencyKey, request.Events)
	default:
		batch = multibatch.Batch{Kind: multibatch.KindRequest, Events: request.Events}
	}
	batch.Channel, batch.Privileged = caller.Channel, caller.IsPrivileged
	return batch, nil
}

// GetBearerToken returns the token in the Authorization header, or "".
func GetBearerToken(request *http.Request) string {
	scheme, token, _ := strings.Cut(httpjson.GetHeader(request, "Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}
