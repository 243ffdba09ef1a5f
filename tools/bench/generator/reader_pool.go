package generator

import (
	"time"

	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// readTimeout runs from the scheduled time. It is shorter than every drain.
	readTimeout = 5 * time.Second
	// A stream has one permanent reader per readsPerSPerReader, within these bounds.
	readsPerSPerReader             = 50
	minReaderCount, maxReaderCount = 8, 256
	// It opens extra ones while fewer than spareReaderCount are idle, for the reads of up to maxReadBacklog.
	spareReaderCount    = 2
	maxReadBacklog      = 250 * time.Millisecond
	maxExtraReaderCount = 1024
	maxDialingCount     = 32
)

// readerPool gives each scheduled read to the permanent reader that has been idle for the longest time, or else to
// the extra reader that was used last.
type readerPool struct {
	all []*reader
	// idle and idleExtras may also list readers whose connection has closed since.
	idle       queue[*reader]
	idleExtras []*reader
	// closedExtras are opened on demand, like the further ones up to maxCount.
	closedExtras           []*reader
	maxCount, dialingCount int
	scheduledTimes         queue[time.Duration]
}

func (s *stream) getReadRate() float64 {
	streamCount := s.assignment.TotalStreamCount - s.assignment.FloodStreamCount
	if s.index >= streamCount {
		return 0
	}
	return s.assignment.Readers.GetRate() / float64(streamCount)
}

func (s *stream) createReaders() {
	rate := s.getReadRate()
	if rate == 0 {
		return
	}
	for range min(max(int(rate/readsPerSPerReader), minReaderCount), maxReaderCount) {
		s.addReader()
	}
	s.readers.maxCount = len(s.readers.all) + min(int(rate*maxReadBacklog.Seconds()), maxExtraReaderCount)
}

func (s *stream) addReader() *reader {
	r := &reader{stream: s, addressIndex: s.index*minReaderCount + len(s.readers.all),
		knownMaps: make([]knownMap, min(s.assignment.Layout.ShowCount, maxKnownMapCount))}
	s.readers.all = append(s.readers.all, r)
	return r
}

func (s *stream) scheduleReads() {
	pool := &s.readers
	for reads := &s.run.reads; reads.next <= s.now; reads.advance() {
		s.awaitedCount++
		if r := pool.takeIdleReader(); r != nil {
			r.conn.Write(r.buildRead(reads.next))
		} else {
			pool.scheduledTimes.push(reads.next)
		}
		s.openExtraReader()
	}
}

func (pool *readerPool) takeIdleReader() (r *reader) {
	for r == nil || r.conn == nil {
		switch last := len(pool.idleExtras) - 1; {
		case pool.idle.length > 0:
			r = pool.idle.pop()
		case last >= 0:
			r, pool.idleExtras = pool.idleExtras[last], pool.idleExtras[:last]
		default:
			return nil
		}
		r.isListedIdle = false
	}
	return r
}

// releaseReader gives r the oldest waiting read, or lists it as idle.
func (s *stream) releaseReader(r *reader) {
	switch pool := &s.readers; {
	case pool.scheduledTimes.length > 0:
		r.conn.Write(r.buildRead(s.takeWaitingRead()))
	case r.isListedIdle:
	case r.isExtra:
		r.isListedIdle, pool.idleExtras = true, append(pool.idleExtras, r)
	default:
		r.isListedIdle = true
		pool.idle.push(r)
	}
}

// takeWaitingRead records the wait of the oldest read as the generator's lag, and returns its scheduled time.
func (s *stream) takeWaitingRead() time.Duration {
	scheduled := s.readers.scheduledTimes.pop()
	incident := history.NewReadIncident(scheduled, s.now-scheduled)
	incident.Kind = history.IncidentReadWait
	s.addIncident(incident)
	return scheduled
}

func (s *stream) openExtraReader() {
	pool := &s.readers
	availableCount := int(pool.idle.length) + len(pool.idleExtras) + pool.dialingCount
	if availableCount >= int(pool.scheduledTimes.length)+spareReaderCount || pool.dialingCount >= maxDialingCount {
		return
	}
	if last := len(pool.closedExtras) - 1; last >= 0 {
		pool.closedExtras[last].openConnection()
		pool.closedExtras = pool.closedExtras[:last]
	} else if len(pool.all) < pool.maxCount {
		r := s.addReader()
		r.isExtra = true
		r.openConnection()
	}
}

// replaceConnection follows the end of the connection of r.
func (s *stream) replaceConnection(r *reader) {
	s.scheduleAfter(reconnectDelay, func() {
		if r.isExtra {
			s.readers.closedExtras = append(s.readers.closedExtras, r)
		} else {
			r.openConnection()
		}
	})
}

// recordRead takes the latency never for a failed read.
func (s *stream) recordRead(scheduled, latency time.Duration) {
	s.awaitedCount--
	s.addIncident(history.NewReadIncident(scheduled, latency))
}

func (s *stream) expireReads() {
	pool, limit := &s.readers, s.now-readTimeout
	for pool.scheduledTimes.length > 0 && *pool.scheduledTimes.peek() < limit {
		s.recordRead(s.takeWaitingRead(), never)
	}
	for _, r := range pool.all {
		if r.pendingKind != readNone && r.scheduled < limit {
			r.conn.Reset()
		}
	}
}
