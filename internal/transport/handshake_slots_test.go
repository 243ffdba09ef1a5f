package transport

import (
	"container/list"
	"testing"
	"time"
)

func TestHandshakeSlotOrder(t *testing.T) {
	for _, test := range []struct {
		name       string
		oldestWait time.Duration
		expected   []string
	}{
		{"short wait", -time.Hour, []string{"resuming", "first", "second"}},
		{"overload", maxOrderedWait, []string{"resuming", "second", "first"}},
	} {
		slots, waiters := &handshakeSlots{}, map[string]*slotWaiter{}
		addWaiter := func(queue *list.List, name string) {
			waiters[name] = &slotWaiter{arrivalTime: ReadClock() - test.oldestWait, granted: make(chan struct{})}
			queue.PushBack(waiters[name])
		}
		addWaiter(&slots.starting, "first")
		addWaiter(&slots.starting, "second")
		addWaiter(&slots.resuming, "resuming")
		for index, name := range test.expected {
			slots.release()
			select {
			case <-waiters[name].granted:
			default:
				t.Fatalf("%s: release %d granted no slot to the waiter %q", test.name, index, name)
			}
		}
	}
}

func TestCanceledHandshakeTakesNoSlot(t *testing.T) {
	slots, canceled := &handshakeSlots{}, make(chan struct{})
	close(canceled)
	if slots.acquire(&slots.starting, canceled) {
		t.Fatal("acquire returned true without a free slot")
	}
	if slots.release(); slots.freeCount != 1 {
		t.Fatalf("freeCount is %d after a release, expected 1", slots.freeCount)
	}
}
