package eventloop

import (
	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

// With thousands of connections per loop, the state of each is out of the cache when its next event
// arrives, and it is a chain of pointers. The loop therefore walks all connections of a poll one
// link at a time, so that the misses of one step overlap (journal/052-gateway-cpu.md).

// flushGroupSize is the number of connections whose state is loaded together for output.
const flushGroupSize = 16

// Prefetcher is optionally implemented by a Handler. Prefetch is called shortly before HandleData
// and must have no effect but to start loading what the handler points to. The loop has loaded the handler itself.
type Prefetcher interface {
	Prefetch()
}

// IndirectPrefetcher is a Prefetcher whose state is one pointer deeper. PrefetchIndirect follows Prefetch.
type IndirectPrefetcher interface {
	PrefetchIndirect()
}

// Prefetch starts to load the connection. It is valid on a nil Conn.
func (c *Conn) Prefetch() { prefetch.LoadValue(c) }

func (c *Conn) prefetchSession() {
	prefetch.LoadValue(c.datagram)
	prefetch.LoadValue(c.tls)
}

func (c *Conn) prefetchInputState() {
	if c.datagram != nil {
		c.datagram.stream.PrefetchKey()
	} else if c.tls != nil {
		prefetch.LoadSlice(c.tls.records.input.aeadMemory)
	}
}

func (c *Conn) prefetchOutputState() {
	if c.datagram != nil {
		c.datagram.stream.PrefetchKey()
		c.datagram.stream.PrefetchSendBuffer()
	} else if c.tls != nil {
		prefetch.LoadSlice(c.tls.records.output.aeadMemory)
	}
}

func (l *Loop) prefetchEvents(events []unix.EpollEvent) {
	conns := l.prefetchList[:0]
	for _, event := range events {
		if conn, isConn := l.table[event.Fd].owner.(*Conn); isConn {
			conns = append(conns, conn)
		}
	}
	prefetchConnections(conns)
}

func prefetchConnections(conns []*Conn) {
	for _, conn := range conns {
		conn.Prefetch()
	}
	for _, conn := range conns {
		conn.prefetchSession()
		if prefetcher, isPrefetcher := conn.handler.(Prefetcher); isPrefetcher {
			prefetch.LoadSlice(prefetch.GetObjectMemory(prefetcher))
		}
	}
	for _, conn := range conns {
		conn.prefetchInputState()
		if prefetcher, isPrefetcher := conn.handler.(Prefetcher); isPrefetcher {
			prefetcher.Prefetch()
		}
	}
	for _, conn := range conns {
		if prefetcher, isPrefetcher := conn.handler.(IndirectPrefetcher); isPrefetcher {
			prefetcher.PrefetchIndirect()
		}
	}
}

func prefetchOutput(conns []*Conn) {
	for _, conn := range conns {
		conn.Prefetch()
	}
	for _, conn := range conns {
		conn.prefetchSession()
	}
	for _, conn := range conns {
		conn.prefetchOutputState()
	}
}

func (e *DatagramEndpoint) prefetchPackets(batch *datagramBatch, count int) {
	var sessionArray [datagramBatchSize]*datagramSession
	sessions := sessionArray[:0]
	for index := range count {
		connectionID, _ := datagram.ParseConnectionID(batch.getPacket(index))
		if session := e.getSlotOwner(connectionID); session != nil {
			sessions = append(sessions, session)
		}
	}
	e.loop.prefetchSessions(sessions)
}

func (l *Loop) prefetchSessions(sessions []*datagramSession) {
	conns := l.prefetchList[:0]
	for _, session := range sessions {
		prefetch.LoadValue(session)
	}
	for _, session := range sessions {
		conns = append(conns, session.conn)
	}
	prefetchConnections(conns)
}
