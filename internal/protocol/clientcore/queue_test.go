package clientcore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// queueHarness has a Queue of named calls. Calls whose names have the same first letter are related.
type queueHarness struct {
	*harness
	queue Queue[string]
}

func newQueueHarness(t *testing.T) *queueHarness {
	h := &queueHarness{harness: newReadyHarness(t, Config{})}
	h.queue.AreRelated = func(earlier, later []byte) bool { return earlier[0] == later[0] }
	return h
}

func (h *queueHarness) push(name string, request Request) {
	request.Events = []byte(name)
	h.queue.Push(h.now, request, name)
}

// expectCalls submits the calls that the queue releases. It compares their names, and the errors of the failed ones.
func (h *queueHarness) expectCalls(expected string) {
	h.t.Helper()
	var names []string
	for call, isFound := h.queue.Pop(h.now, h.session); isFound; call, isFound = h.queue.Pop(h.now, h.session) {
		switch {
		case errors.Is(call.Err, wire.ErrOverloaded):
			call.Value += ":shed"
		case errors.Is(call.Err, ErrDeadline):
			call.Value += ":expired"
		default:
			h.submitRequest(call.Request)
		}
		names = append(names, call.Value)
	}
	if actual := strings.Join(names, " "); actual != expected {
		h.t.Fatalf("the calls at %v are %q, expected %q", h.now, actual, expected)
	}
	if deadline := h.queue.GetNextDeadline(h.session); deadline <= h.now {
		h.t.Fatalf("the next deadline is %v, expected one after %v", deadline, h.now)
	}
}

func (h *harness) submitRequest(request Request) {
	h.t.Helper()
	request.Events = newEvents(h.session.window.next)
	if _, err := h.session.Submit(h.now, request); err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) replyWithQueueDelay(sequence uint64, queueDelay time.Duration) {
	reply := newReply(sequence, multibatch.StatusApplied)
	reply.QueueDelay = queueDelay
	h.receive(wire.AppendClientReply(nil, reply))
}

// fillReducedWindow reports an overload, which leaves the session one slot, and fills that.
func (h *queueHarness) fillReducedWindow() {
	h.submit(1, 0)
	h.replyWithQueueDelay(1, wire.CongestedQueueDelay)
	h.submit(2, 0)
	h.replyWithQueueDelay(2, wire.CongestedQueueDelay)
}

func TestUrgentCallPassesOnlyUnrelatedConcurrentCalls(t *testing.T) {
	normal, urgent := Request{Priority: wire.PriorityNormal}, Request{Priority: wire.PriorityUrgent}
	h := newQueueHarness(t)
	h.fillReducedWindow()
	h.push("a1", normal)
	h.push("b1", normal)
	h.push("c1", normal)
	h.expectCalls("")
	h.push("d1", urgent)
	h.push("e1", urgent)
	h.expectCalls("d1 e1")
	h.push("b2", urgent)
	h.expectCalls("a1 b1 b2")
	h.push("f1", Request{Priority: wire.PriorityNormal, IsOrdered: true})
	h.push("g1", normal)
	h.push("h1", urgent)
	h.expectCalls("c1 f1 h1")
}

func TestOverloadShedsLookupsFirstAndNoBulkCall(t *testing.T) {
	const timeout = time.Second
	h := newQueueHarness(t)
	h.fillReducedWindow()
	h.push("hold", Request{Priority: wire.PriorityNormal, Deadline: timeout})
	h.push("lookup", Request{Priority: wire.PriorityLow, Deadline: timeout})
	h.push("import", Request{Priority: wire.PriorityBulk, Deadline: timeout})
	for _, step := range []struct {
		wait  time.Duration
		calls string
	}{{timeout / 8, "lookup:shed"}, {timeout / 4, "hold:shed import"}} {
		h.now = wire.GetSheddingDelay(timeout) + step.wait - minScanInterval*2
		h.expectCalls("")
		h.now = h.queue.GetNextDeadline(h.session)
		expectAtMost(t, "time of the refusal", h.now, wire.GetSheddingDelay(timeout)+step.wait)
		h.expectCalls(step.calls)
	}
}

func TestOverloadSendsNoCallThatIsAboutToExpire(t *testing.T) {
	h := newQueueHarness(t)
	h.fillReducedWindow()
	h.push("a", Request{Priority: wire.PriorityNormal, Deadline: 100 * time.Millisecond})
	h.push("b", Request{Priority: wire.PriorityNormal, Deadline: 200 * time.Millisecond})
	h.now = 90 * time.Millisecond
	h.replyWithQueueDelay(3, wire.CongestedQueueDelay)
	h.expectCalls("a:shed b")
}

func TestCallsWaitThroughAStallUntilTheirOwnDeadlines(t *testing.T) {
	h := newQueueHarness(t)
	h.submit(wire.ClientMaxInFlight, 0)
	h.push("long", Request{Priority: wire.PriorityNormal, Deadline: 4 * time.Second})
	h.push("short", Request{Priority: wire.PriorityLow, Deadline: 2 * time.Second})
	h.now = h.queue.GetNextDeadline(h.session)
	h.expectCalls("short:expired")
	h.now = 3 * time.Second
	h.reply(1, multibatch.StatusApplied)
	h.expectCalls("long")
}

func TestShedRequestDelaysOnlySheddableCalls(t *testing.T) {
	h := newQueueHarness(t)
	h.submitRequest(Request{Priority: wire.PriorityNormal})
	h.receive(wire.AppendClientRefusal(nil, 1, shedRefusal))
	h.push("a", Request{Priority: wire.PriorityNormal})
	h.push("b", Request{Priority: wire.PriorityUrgent})
	h.expectCalls("b")
	h.reply(2, multibatch.StatusApplied)
	h.now = shedRefusal.RetryAfter - 1
	h.expectCalls("")
	h.now = h.queue.GetNextDeadline(h.session)
	h.expectCalls("a")
}

func TestCancellationsTakeLinearTime(t *testing.T) {
	const callCount = 4096
	h := newQueueHarness(t)
	cancelled, visitedCount := map[string]bool{}, 0
	h.queue.IsCancelled = func(name string) bool {
		visitedCount++
		return cancelled[name]
	}
	for index := range callCount {
		h.push(fmt.Sprint(index), Request{})
	}
	for index := callCount - 1; index >= 0; index-- {
		cancelled[fmt.Sprint(index)] = true
		h.queue.CountCancellation()
	}
	if length := h.queue.calls.GetLength(); visitedCount > 4*callCount || length != 0 {
		t.Errorf("the removals visited %d calls and left %d, expected at most %d and 0",
			visitedCount, length, 4*callCount)
	}
}
