package httpserver

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// A request costs a third less on one busy loop than on four lightly loaded ones (journal/10060-http-on-loops.md).
const (
	maxLoopCount = 8
	// The active loops double when one is busy for maxBusyPercent of growthWindow.
	growthWindow   = 20 * time.Millisecond
	maxBusyPercent = 90
	// After each shrinkWindow, as few remain as would have been busy for targetBusyPercent of it.
	shrinkWindow      = 500 * time.Millisecond
	targetBusyPercent = 70
)

// loopGroup spreads the connections over as few loops as their load needs. An unused API has none. It is safe for
// concurrent use.
type loopGroup struct {
	server             *Server
	maxCount           int
	coalescingInterval time.Duration
	// The first activeCount loops get requests.
	activeCount atomic.Int32

	mutex     sync.Mutex
	loops     []*httpLoop
	isStopped bool
	running   sync.WaitGroup
	// busyDuration is the sum over all loops since changeTime, which is an eventloop.ReadClock time.
	busyDuration, changeTime time.Duration
}

// computeLoopIndex is a jump consistent hash: a change of loopCount moves only the connections that it must.
func computeLoopIndex(connectionNumber uint64, loopCount int32) (index int32) {
	key := connectionNumber * 0x9e3779b97f4a7c15
	for next := int64(0); next < int64(loopCount); {
		key = key*2862933555777941757 + 1
		index, next = int32(next), (next+1)<<31/int64(key>>33+1)
	}
	return index
}

// selectLoop returns the loop of a connection.
func (g *loopGroup) selectLoop(connectionNumber uint64) (*httpLoop, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.setActiveCount(max(int(g.activeCount.Load()), 1)); err != nil {
		return nil, err
	}
	return g.loops[computeLoopIndex(connectionNumber, g.activeCount.Load())], nil
}

// setActiveCount needs mutex.
func (g *loopGroup) setActiveCount(count int) error {
	if g.isStopped {
		return net.ErrClosed
	}
	for len(g.loops) < count {
		loop, err := newHTTPLoop(g.server, len(g.loops))
		if err != nil {
			return err
		}
		g.loops = append(g.loops, loop)
		g.running.Go(loop.runLoop)
	}
	g.activeCount.Store(int32(count))
	return nil
}

// observeLoad takes the time for which one loop was busy since now-elapsed.
func (g *loopGroup) observeLoad(now, elapsed, busyDuration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.busyDuration += busyDuration
	count, age := int(g.activeCount.Load()), now-g.changeTime
	switch {
	case 100*busyDuration >= maxBusyPercent*elapsed && age >= elapsed:
		count = max(min(2*count, g.maxCount), 1)
	case age >= shrinkWindow:
		count = min(count, int(100*g.busyDuration/(targetBusyPercent*age))+1)
	default:
		return
	}
	g.changeTime, g.busyDuration = now, 0
	_ = g.setActiveCount(count) // Without a free descriptor, the running loops continue.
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

// shouldMove reports whether another loop has become that of the connection.
func (c *httpConnection) shouldMove() bool {
	count := c.server.loops.activeCount.Load()
	if count == c.loopCount {
		return false
	}
	c.loopCount = count
	return computeLoopIndex(c.number, count) != c.loop.index
}

// moveToLoop passes a connection in stateMoving on, with the start of its request. One with pending output stays.
func (c *httpConnection) moveToLoop() {
	source := c.loop
	c.state = stateReadingHead
	target, err := c.server.loops.selectLoop(c.number)
	if err != nil || target == source || !c.conn.Detach() {
		c.loopCount = 0 // The next request tries again.
		c.advance()
		return
	}
	c.timer.Cancel()
	c.timer, c.pacing = nil, nil
	delete(source.connections, c)
	attach := func() {
		c.loop.connections[c] = struct{}{}
		c.loop.Attach(c.conn)
		c.setDueTime(c.dueTime)
		c.advance()
	}
	c.stream.mutex.Lock() // No other function may reach target before attach.
	c.loop = target
	isPosted := target.Post(attach)
	if !isPosted {
		c.loop = source
	}
	if c.stream.mutex.Unlock(); !isPosted {
		attach()
	}
}

// getLoop is for a goroutine that may outlive its request.
func (s *loopStream) getLoop() *eventloop.Loop {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.owner.loop.Loop
}
