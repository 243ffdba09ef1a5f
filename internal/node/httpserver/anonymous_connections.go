package httpserver

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A connection is evicted no earlier than minEvictionAge after its TCP handshake, and minEvictionDelay after Accept,
// so that a burst of callers does not evict its own handshakes. The age includes the time in the listen backlog,
// which idle connections therefore cannot keep full.
const (
	minEvictionAge   = 500 * time.Millisecond
	minEvictionDelay = 20 * time.Millisecond
)

// computeEvictionDelay covers the TLS handshake, which begins only at Accept.
func computeEvictionDelay(roundTrip time.Duration) time.Duration {
	return min(minEvictionDelay+2*roundTrip, minEvictionAge)
}

func (c *budgetConnection) getEvictionTime(acceptTime time.Duration) time.Duration {
	roundTrip := time.Duration(readTCPInfo(c.Conn).Rtt) * time.Microsecond
	return max(c.openTime+minEvictionAge, acceptTime+computeEvictionDelay(roundTrip))
}

// anonymousConnections lists the open connections that have sent no authenticated request, oldest first.
type anonymousConnections struct {
	mutex       sync.Mutex
	connections list.List // Its values are *budgetConnection.
}

func (a *anonymousConnections) addConnection(connection *budgetConnection) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	element := a.connections.PushBack(connection)
	connection.evictionTime = connection.getEvictionTime(getBootTime())
	connection.endAnonymity = sync.OnceFunc(func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.connections.Remove(element)
	})
}

// evictOldest closes the oldest connection if its evictionTime has passed.
func (a *anonymousConnections) evictOldest() (hasEvicted bool) {
	a.mutex.Lock()
	oldest := a.connections.Front()
	a.mutex.Unlock()
	if oldest == nil || getBootTime() < oldest.Value.(*budgetConnection).evictionTime {
		return false
	}
	_ = oldest.Value.(*budgetConnection).Close() // It fails only if the connection is closed already.
	return true
}

type fixedBudget struct{ slots *semaphore.Weighted }

func (b fixedBudget) TryAcquire() bool { return b.slots.TryAcquire(1) }
func (b fixedBudget) Release()         { b.slots.Release(1) }

// LimitConnections returns a listener with at most maxCount open connections. A further one replaces the oldest for
// which ClaimConnection has not succeeded, or waits. The server's ConnContext must be TrackAuthentication.
func LimitConnections(listener net.Listener, maxCount int) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	budget := fixedBudget{semaphore.NewWeighted(int64(maxCount))}
	return &budgetListener{
		Listener: listener, budget: budget, ctx: ctx, cancel: cancel, closeSocket: sync.OnceValue(listener.Close),
		shares: newConnectionShares(maxCount),
	}
}

type anonymityKey struct{}

// TrackAuthentication is the ConnContext of a server on a listener of LimitConnections.
func TrackAuthentication(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, anonymityKey{}, getConnection(attachConnection(ctx, connection)))
}

// authenticateEveryCaller replaces recordBearers in a cluster without credentials.
func authenticateEveryCaller(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		getConnection(request.Context()).endAnonymity()
		handler.ServeHTTP(writer, request)
	})
}
