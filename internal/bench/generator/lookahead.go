package generator

import "github.com/palomar-seats/packlog/internal/prefetch"

// senderLookahead is the number of requests by which their clients are drawn in advance. A client's
// state is out of the cache and three pointers deep, so each step loads one level.
const senderLookahead = 4

// takeNextSender returns the client of the next request.
func (s *stream) takeNextSender() *client {
	next := &s.nextSenders
	for {
		sender := next[0]
		copy(next[:], next[1:])
		g := &s.groups[s.groupTable.drawIndex(&s.random)]
		next[senderLookahead-1] = &s.clients[g.firstLocalIndex+s.random.DrawIndex(g.clientCount)]
		if sender == nil {
			continue
		}
		prefetch.LoadValue(next[3])
		next[2].prefetchSessionAndConnection()
		next[1].prefetchWindow()
		if conn := next[0].conn; conn != nil {
			conn.PrefetchBuffers()
		}
		return sender
	}
}

func (c *client) prefetchSessionAndConnection() {
	prefetch.LoadValue(c.session)
	c.conn.Prefetch()
	if c.holds.length > 0 {
		prefetch.LoadValue(c.holds.peek())
	}
}

func (c *client) prefetchWindow() {
	c.session.PrefetchWindow()
	if c.conn != nil {
		c.conn.PrefetchSession()
	}
}

// Prefetch implements transport.Prefetcher. It loads what a reply touches.
func (c *client) Prefetch() {
	prefetch.LoadValue(c)
	prefetch.LoadValue(c.session)
	prefetch.LoadSlice(c.recentReplies[:min(len(c.recentReplies), 32)])
	if elements := c.holds.elements; len(elements) > 0 {
		prefetch.LoadValue(&elements[(c.holds.head+c.holds.length)&uint32(len(elements)-1)])
	}
}
