package transport

import (
	"container/list"
	"sync"
	"time"
)

// maxOrderedWait is the wait of the oldest new handshake from which the newest one starts first.
const maxOrderedWait = 200 * time.Millisecond

// handshakeSlots is a semaphore for the handshakes that compute at the same time. A handshake that
// waits for its peer holds no slot, so silent peers delay nobody. Each listener has its own, so that
// the links between nodes do not wait behind thousands of clients.
//
// In arrival order, an overload would spend all slots on connections that are about to time out or
// be evicted, and complete none (journal/144-handshake-overload.md).
type handshakeSlots struct {
	mutex     sync.Mutex
	freeCount int
	// The queues hold *slotWaiter, oldest first. Those in resuming have already computed, and precede all in starting.
	resuming, starting list.List
}

type slotWaiter struct {
	arrivalTime time.Duration
	granted     chan struct{}
}

func getHandshakeSlotCount() int { return max(1, GetCoreCount()/4) }

func newHandshakeSlots() *handshakeSlots { return &handshakeSlots{freeCount: getHandshakeSlotCount()} }

// acquire waits in queue for a slot. It returns false, without one, if canceled is closed first.
func (s *handshakeSlots) acquire(queue *list.List, canceled <-chan struct{}) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount > 0 {
		s.freeCount--
		return true
	}
	waiter := &slotWaiter{arrivalTime: ReadClock(), granted: make(chan struct{})}
	element := queue.PushBack(waiter)
	s.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-canceled:
	}
	s.mutex.Lock()
	select {
	case <-waiter.granted:
		return true
	default:
		queue.Remove(element)
		return false
	}
}

func (s *handshakeSlots) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var next any
	switch oldest := s.starting.Front(); {
	case s.resuming.Len() > 0:
		next = s.resuming.Remove(s.resuming.Front())
	case oldest == nil:
		s.freeCount++
		return
	case ReadClock()-oldest.Value.(*slotWaiter).arrivalTime < maxOrderedWait:
		next = s.starting.Remove(oldest)
	default:
		next = s.starting.Remove(s.starting.Back())
	}
	close(next.(*slotWaiter).granted)
}
