package eventloop

import (
	"slices"
	"testing"
	"time"
)

func TestHandshakeOrder(t *testing.T) {
	priorities := []handshakePriority{
		priorityBackground, priorityAccepting, priorityAccepting, priorityDialing, priorityResuming, priorityResuming,
	}
	for oldestWait, expected := range map[time.Duration][]int{0: {4, 5, 3, 1, 2, 0},
		maxOrderedWait: {4, 5, 3, 2, 1, 0}} {
		var scheduler handshakeScheduler
		var handshakes []*tlsHandshake
		for index, priority := range priorities {
			handshakes = append(handshakes, &tlsHandshake{priority: priority})
			scheduler.addHandshake(0, handshakes[index])
		}
		var indexes []int
		for scheduler.queuedCount > 0 {
			indexes = append(indexes, slices.Index(handshakes, scheduler.takeNextHandshake(oldestWait)))
		}
		if !slices.Equal(indexes, expected) {
			t.Errorf("the order after a wait of %v is %v, expected %v", oldestWait, indexes, expected)
		}
	}
}
