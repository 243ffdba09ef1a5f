package httpserver

import (
	"context"
	"crypto/subtle"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// revocationCheckInterval lets a reload of the registry and two checks fit into one second.
const revocationCheckInterval = 200 * time.Millisecond

// bearer is the owner of the valid token that a request has presented.
type bearer struct {
	token       []byte
	principal   credentials.Principal
	credentials *credentials.Node
	// lease counts the connection.
	lease *credentials.Lease
}

type bearerKey struct{}

func (b *bearer) isRevoked() bool { return b != nil && !b.credentials.IsValid(b.principal) }

// ownsToken reports whether node.Authenticate would return b.principal, without the hash that it computes.
func (b *bearer) ownsToken(node *credentials.Node, token string) bool {
	return b != nil && b.credentials == node && subtle.ConstantTimeCompare(b.token, []byte(token)) == 1 &&
		!b.isRevoked()
}

// Authenticate returns the owner of the bearer token of request, or an error with status 401.
func Authenticate(request *http.Request, node *credentials.Node) (credentials.Principal, error) {
	token := GetBearerToken(request)
	if current, _ := request.Context().Value(bearerKey{}).(*bearer); current.ownsToken(node, token) {
		return current.principal, nil
	}
	principal, err := node.Authenticate([]byte(token))
	if err != nil {
		return principal, httpjson.NewError(http.StatusUnauthorized, "unauthenticated",
			"the bearer token in the Authorization header is missing, unknown, expired or revoked")
	}
	return principal, nil
}

// recordBearers stores the bearer of each request in its context and in its connection. It refuses only a connection
// beyond the limit of its credential.
func recordBearers(handler http.Handler, node *credentials.Node) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current, err := getConnection(request.Context()).bindBearer(node, GetBearerToken(request))
		if err != nil {
			writer.Header()["Connection"] = httpjson.CloseConnection
			httpjson.WriteResponse(writer, nil, err)
			return
		}
		getRequestContext(request.Context()).bearer = current
		handler.ServeHTTP(writer, request)
	})
}

// bindBearer counts the connection for the owner of token. It returns nil without an error for an invalid token.
func (c *budgetConnection) bindBearer(node *credentials.Node, token string) (*bearer, error) {
	if current := c.bearer.Load(); current.ownsToken(node, token) {
		return current, current.lease.ReleaseIfOverLimit()
	}
	c.unbindBearer()
	principal, err := node.Authenticate([]byte(token))
	if err != nil {
		return nil, nil
	}
	current := &bearer{token: []byte(token), principal: principal, credentials: node}
	if current.lease, err = principal.AcquireLease(credentials.ResourceConnections); err != nil {
		return nil, err
	}
	c.endAnonymity()
	c.bearer.Store(current)
	if c.isClosed.Load() { // A concurrent Close has missed the lease.
		c.unbindBearer()
	}
	return current, nil
}

// hasValidBearer is bindBearer for a request that reaches no handler.
func (c *budgetConnection) hasValidBearer(node *credentials.Node, request *http.Request) bool {
	current, err := c.bindBearer(node, GetBearerToken(request))
	return current != nil && err == nil
}

func (c *budgetConnection) unbindBearer() {
	if previous := c.bearer.Swap(nil); previous != nil {
		previous.lease.Release()
	}
}

// GetPrincipal returns the owner of the token of the request with ctx, or the zero value.
func GetPrincipal(ctx context.Context) credentials.Principal {
	if current, _ := ctx.Value(bearerKey{}).(*bearer); current != nil {
		return current.principal
	}
	return credentials.Principal{}
}

// checkBearer returns an error if the token of the request with ctx was revoked after its header had been read.
func checkBearer(ctx context.Context) error {
	if current, _ := ctx.Value(bearerKey{}).(*bearer); current.isRevoked() {
		return httpjson.NewError(http.StatusUnauthorized, "unauthenticated", "the bearer token is revoked")
	}
	return nil
}

// shouldEnd reports whether the connection's credential is revoked, or has too many connections and this one is idle.
func (c *budgetConnection) shouldEnd() bool {
	current := c.bearer.Load()
	return current.isRevoked() ||
		current != nil && c.phase.Load() == phaseAnswered && current.lease.ReleaseIfOverLimit() != nil
}

// closeRevokedConnections runs until the listener is closed. It checks the connections one interval after it has seen
// new credentials, so that an active caller gets status 401 first.
func (s *Server) closeRevokedConnections() {
	var generation uint64
	isCheckDue := false
	for ticks := time.Tick(revocationCheckInterval); ; {
		select {
		case <-ticks:
		case <-s.listener.ctx.Done():
			return
		}
		if isCheckDue {
			s.loops.visitConnections(func(c *httpConnection) {
				// The end of the input cancels the request, and closes the connection after its response.
				if c.socket.shouldEnd() {
					c.HandleInputEnd(c.conn)
				}
			})
		}
		current := s.credentials.GetGeneration()
		isCheckDue, generation = current != generation, current
	}
}
