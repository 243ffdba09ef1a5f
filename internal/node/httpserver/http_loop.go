package httpserver

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

const (
	// maxOrderedHandshakeWait is below the shortest usual timeout of a caller.
	maxOrderedHandshakeWait = 100 * time.Millisecond
	// A loop's coalescing interval is Options.CoalescingInterval per coalescedConnectionCount connections, and at most
	// maxCoalescingFactor times that. A caller awaits each response, so a long interval would limit the rate of a few
	// connections (journal/10060-http-on-loops.md).
	coalescedConnectionCount = 64
	maxCoalescingFactor      = 5
	// minBacklogCount requests in one iteration lower the pacing rate. The age of the input would also do so on a
	// contended machine.
	minBacklogCount = 100
)

// httpLoop serves connections on one thread. Except for Post, it belongs to that thread.
type httpLoop struct {
	*eventloop.Loop
	server *Server
	index  int32

	connections    map[*httpConnection]struct{}
	idleCoroutines []*coroutine
	// submissions reach their backends together at the end of the iteration, so that they share a wake-up and a pack.
	submissions []pendingSubmission
	// startedCount counts the requests that have got a turn in this iteration.
	startedCount int
	// moving has the connections in stateMoving.
	moving []*httpConnection
	// These are the times of the last calls of reportHandshakeLoad and loopGroup.observeLoad.
	reportTime, loadTime time.Duration
	// isStopping makes each coroutine that waits for a reply leave the loop.
	isStopping bool
}

func (l *httpLoop) finishIteration(now time.Duration) time.Duration {
	moving := l.moving
	l.moving = nil
	for _, connection := range moving {
		if connection.state == stateMoving {
			connection.moveToLoop()
		}
	}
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
	if elapsed := now - l.loadTime; elapsed >= growthWindow {
		l.loadTime = now
		l.server.loops.observeLoad(now, elapsed, max(elapsed-l.TakeIdleDuration(), 0))
	}
	count := time.Duration(min(len(l.connections), maxCoalescingFactor*coalescedConnectionCount))
	collapseEndTime := l.server.collapse.getEndTime()
	if l.GroupHandshakes(handshakeGroupInterval, collapseEndTime); now < collapseEndTime {
		count = 0 // The callers have almost no time left.
	}
	l.SetCoalescingInterval(l.server.loops.coalescingInterval * count / coalescedConnectionCount)
	if len(l.moving) > 0 {
		return now
	}
	return eventloop.NoDeadline
}

func newHTTPLoop(server *Server, index int) (*httpLoop, error) {
	transport, err := eventloop.NewLoop(eventloop.LoopOptions{
		MaxOrderedHandshakeWait: maxOrderedHandshakeWait, ParksWhenIdle: true,
	})
	if err != nil {
		return nil, err
	}
	loop := &httpLoop{
		Loop: transport, server: server, index: int32(index), connections: map[*httpConnection]struct{}{},
		loadTime: eventloop.ReadClock(),
	}
	loop.SetIterationHook(loop.finishIteration)
	return loop, nil
}

func (l *httpLoop) runLoop() {
	if err := l.Run(); err != nil {
		l.server.logger.Error("an HTTP loop stopped", "error", err)
	}
	l.isStopping = true
	for connection := range l.connections {
		connection.advance() // Each waiting coroutine leaves the loop.
	}
	l.finishIteration(0)
	for _, idle := range l.idleCoroutines {
		idle.stop()
	}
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
