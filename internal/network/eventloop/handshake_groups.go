package eventloop

import "time"

// GroupHandshakes makes accepted handshakes complete together, at the multiples of interval, until endTime. They start
// only in the second half of an interval, so that the first half belongs to the requests of the last group. Only the
// last byte of the server's Finished waits, so a client has done its computations by then.
func (l *Loop) GroupHandshakes(interval, endTime time.Duration) {
	l.handshakes.groupInterval, l.handshakes.groupingEndTime = interval, endTime
}

// getNextStepTime returns NoDeadline without a queued handshake.
func (s *handshakeScheduler) getNextStepTime(now time.Duration) time.Duration {
	switch {
	case s.queuedCount == 0:
		return NoDeadline
	case now >= s.groupingEndTime || s.queues[priorityResuming].Len()+s.queues[priorityDialing].Len() > 0:
		return now
	}
	return max(now, min(now.Truncate(s.groupInterval)+s.groupInterval/2, s.groupingEndTime))
}

// withholdFlightEnd returns the part of output, the server's first flight, that is sent at once.
func (h *tlsHandshake) withholdFlightEnd(output []byte) []byte {
	conn := h.session.conn
	s := &conn.loop.handshakes
	if h.isClient || conn.loop.now >= s.groupingEndTime {
		return output
	}
	if len(s.group) == 0 {
		conn.loop.timers.addTimer(conn.loop.now.Truncate(s.groupInterval)+s.groupInterval, s.releaseGroup)
	}
	finishedEnd := len(output)
	for start := 0; h.hasTicket && start < len(output); start += getRecordSize(output[start:]) {
		finishedEnd = start
	}
	s.group, h.sentSize = append(s.group, h), max(finishedEnd-1, 1)
	return output[:h.sentSize]
}

func (s *handshakeScheduler) releaseGroup() {
	for _, h := range s.group {
		if conn := h.session.conn; conn.state == stateHandshaking && h.sentSize < len(h.output) {
			h.session.queueCiphertext(h.output[h.sentSize:])
			h.sentSize = len(h.output)
			conn.Flush()
		}
	}
	s.group = nil
}
