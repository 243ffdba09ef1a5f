package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

const (
	maxLoopCount = 8
	// A further loop starts once each running one has minLoopConnectionCount connections.
	minLoopConnectionCount = 16
	// maxOrderedHandshakeWait is below the shortest usual timeout of a caller.
	maxOrderedHandshakeWait = 100 * time.Millisecond
	// A loop's coalescing interval is Options.CoalescingInterval per coalescedConnectionCount connections, and at most
	// maxCoalescingFactor times that. A caller awaits each response, so a long interval would limit the rate of a few
	// connections (journal/10060-http-on-loops.md).
	coalescedConnectionCount = 64
	maxCoalescingFactor      = 5
	// minBacklogCount requests in one iteration lower the pacing rate. The age of the input would also do so on a
	// contended machine.
	minBacklogCount = 200
)

// httpLoop serves connections on one thread. Except for connectionCount and Post, it belongs to that thread.
type httpLoop struct {
	*eventloop.Loop
	server          *Server
	connectionCount atomic.Int32

	connections    map[*httpConnection]struct{}
	idleCoroutines []*coroutine
	// submissions reach their backends together at the end of the iteration, so that they share a wake-up and a pack.
	submissions []pendingSubmission
	// startedCount counts the requests that have got a turn in this iteration.
	startedCount int
	reportTime   time.Duration
	// isStopping makes each coroutine that waits for a reply leave the loop.
	isStopping bool
}

func (l *httpLoop) finishIteration(now time.Duration) time.Duration {
	for index := range l.submissions {
		pending := &l.submissions[index]
		pending.backend.Submit(pending.sender, pending.batch, pending.complete)
	}
	clear(l.submissions)
	l.submissions = l.submissions[:0]
	if l.startedCount >= minBacklogCount {
		l.server.pacer.reportBacklog()
	}
	l.startedCount = 0
	l.reportHandshakeLoad(now)
	count := time.Duration(min(len(l.connections), maxCoalescingFactor*coalescedConnectionCount))
	collapseEndTime := l.server.collapse.getEndTime()
	if l.GroupHandshakes(handshakeGroupInterval, collapseEndTime); now < collapseEndTime {
		count = 0 // The callers have almost no time left.
	}
	l.SetCoalescingInterval(l.server.loops.coalescingInterval * count / coalescedConnectionCount)
	return eventloop.NoDeadline
}

// loopGroup starts loops as connections arrive, so that an unused API has none.
type loopGroup struct {
	maxCount           int
	coalescingInterval time.Duration

	mutex     sync.Mutex
	loops     []*httpLoop
	isStopped bool
	running   sync.WaitGroup
}

// selectLoop returns the loop with the fewest connections.
func (g *loopGroup) selectLoop(server *Server) (*httpLoop, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped {
		return nil, net.ErrClosed
	}
	var leastUsed *httpLoop
	if len(g.loops) > 0 {
		leastUsed = slices.MinFunc(g.loops, func(a, b *httpLoop) int {
			return cmp.Compare(a.connectionCount.Load(), b.connectionCount.Load())
		})
		if len(g.loops) >= g.maxCount || leastUsed.connectionCount.Load() < minLoopConnectionCount {
			return leastUsed, nil
		}
	}
	transport, err := eventloop.NewLoop(eventloop.LoopOptions{
		MaxOrderedHandshakeWait: maxOrderedHandshakeWait, ParksWhenIdle: true,
	})
	if err != nil && leastUsed != nil { // For example, the process has no free descriptor.
		return leastUsed, nil
	} else if err != nil {
		return nil, err
	}
	loop := &httpLoop{Loop: transport, server: server, connections: map[*httpConnection]struct{}{}}
	loop.SetIterationHook(loop.finishIteration)
	g.loops = append(g.loops, loop)
	g.running.Go(loop.runLoop)
	return loop, nil
}

func (l *httpLoop) runLoop() {
	if err := l.Run(); err != nil {
		l.server.logger.Error("an HTTP loop stopped", "error", err)
	}
	l.isStopping = true
	l.connectionCount.Add(1 << 30) // It gets no further connection.
	for connection := range l.connections {
		connection.advance() // Each waiting coroutine leaves the loop.
	}
	l.finishIteration(0)
	for _, idle := range l.idleCoroutines {
		idle.stop()
	}
}

// visitConnections calls visit on the loop of each connection. It does not wait for that.
func (g *loopGroup) visitConnections(visit func(*httpConnection)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, loop := range g.loops {
		loop.Post(func() {
			for connection := range loop.connections {
				visit(connection)
			}
		})
	}
}

// stopLoops closes every connection.
func (g *loopGroup) stopLoops() {
	g.mutex.Lock()
	g.isStopped = true
	for _, loop := range g.loops {
		loop.Stop()
	}
	g.mutex.Unlock()
	g.running.Wait()
}

// takeDescriptor closes socket, and returns a descriptor of its connection that the Go runtime does not poll.
func takeDescriptor(socket net.Conn) (descriptor int, err error) {
	defer socket.Close()
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("the connection is a %T, expected a TCP connection", socket)
	}
	rawConnection, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := rawConnection.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	return descriptor, errors.Join(err, controlError)
}
