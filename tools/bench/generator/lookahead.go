package generator

import "github.com/palomar-seats/packlog/internal/platform/prefetch"

// senderLookahead is the number of requests by which their clients are drawn in advance. A client's
// state is out of the cache and two pointers deep, so each step loads one level.
const senderLookahead = 3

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
		prefetch.LoadValue(next[2])
		next[1].prefetchSessionAndConnection()
		if session := next[0].session; session != nil {
			session.PrefetchWindow()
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

// Prefetch implements eventloop.Prefetcher. It loads what a reply touches.
func (c *client) Prefetch() {
	prefetch.LoadValue(c.lastRequest)
	prefetch.LoadValue(c.session)
	prefetch.LoadValue(c.activeEvents)
	prefetch.LoadSlice(c.recentReplies[:min(len(c.recentReplies), 32)])
	if elements := c.holds.elements; len(elements) > 0 {
		prefetch.LoadValue(&elements[(c.holds.head+c.holds.length)&uint32(len(elements)-1)])
	}
}

// PrefetchIndirect implements eventloop.IndirectPrefetcher. Most replies are to a client's last request.
func (c *client) PrefetchIndirect() {
	if c.lastRequest != nil {
		c.session.PrefetchReplyState()
		prefetch.LoadSlice(c.lastRequest.events)
	}
}

// timerGroupSize is the number of due timers whose clients are loaded together.
const timerGroupSize = 16

func (s *stream) prefetchTimerOwners(timers []sessionTimer) {
	for _, timer := range timers {
		prefetch.LoadValue(&s.clients[timer.localIndex])
	}
	for _, timer := range timers {
		prefetch.LoadValue(s.clients[timer.localIndex].session)
		prefetch.LoadValue(s.clients[timer.localIndex].activeEvents)
	}
}
