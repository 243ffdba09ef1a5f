package httpserver

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// revocationCheckInterval lets a reload of the registry and two checks fit into one second.
const revocationCheckInterval = 200 * time.Millisecond

// bearer is the owner of the valid token that a request has presented.
type bearer struct {
	principal   credentials.Principal
	credentials *credentials.Node
}

type bearerKey struct{}

func (b *bearer) isRevoked() bool { return b != nil && !b.credentials.IsValid(b.principal) }

// recordBearers stores the bearer of each request in its context and in its connection. It refuses nothing.
func recordBearers(handler http.Handler, node *credentials.Node) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var current *bearer
		if principal, err := node.Authenticate([]byte(GetBearerToken(request))); err == nil {
			current = &bearer{principal, node}
			getConnection(request.Context()).endAnonymity()
		}
		getConnection(request.Context()).bearer.Store(current)
		getRequestContext(request.Context()).bearer = current
		handler.ServeHTTP(writer, request)
	})
}

// checkBearer returns an error if the token of the request with ctx was revoked after its header had been read.
func checkBearer(ctx context.Context) error {
	if current, _ := ctx.Value(bearerKey{}).(*bearer); current.isRevoked() {
		return httpjson.NewError(http.StatusUnauthorized, "unauthenticated", "the bearer token is revoked")
	}
	return nil
}

// closeRevokedConnections runs until the listener is closed. It checks the connections one interval after it has seen
// new credentials, so that an active caller gets status 401 first.
func (l *budgetListener) closeRevokedConnections(node *credentials.Node) {
	var generation uint64
	var pending []*budgetConnection
	for ticks := time.Tick(revocationCheckInterval); ; {
		select {
		case <-ticks:
		case <-l.ctx.Done():
			return
		}
		for _, connection := range pending {
			if socket, isTCP := connection.Conn.(*net.TCPConn); isTCP && connection.bearer.Load().isRevoked() {
				// The end of the input cancels the request, and closes the connection after its response.
				_ = socket.CloseRead() // It fails only if the connection is closed already.
			}
		}
		pending = nil
		if current := node.GetGeneration(); current != generation {
			generation = current
			for key := range l.connections.Range {
				pending = append(pending, key.(*budgetConnection))
			}
		}
	}
}
