package simulator

import (
	"fmt"
	"math/rand/v2"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// eventLogWorkload requires dense sequences, and offsets that are each event's op and its index in that op. The
// oracle requires that every consumer gets the applied events and their results at those offsets.
type eventLogWorkload struct {
	random *rand.Rand
	// randomSize is the number of random bytes at the start of each event. It sets how well packs compress.
	randomSize int
	next       eventlog.Result
}

func drawEventLogWorkload(random *rand.Rand) Workload {
	return &eventLogWorkload{randomSize: drawOneOf(random, 0, 1, 24, packlog.EventSize, packlog.EventSize)}
}

func (w *eventLogWorkload) GetApplication() *packlog.Application  { return eventlogapp.NewApplication() }
func (w *eventLogWorkload) ObserveResults(_, _ []byte)            {}
func (w *eventLogWorkload) CheckState(packlog.StateMachine) error { return nil }

func (w *eventLogWorkload) Start(random *rand.Rand, _ *Counters) []byte {
	w.random, w.next = random, eventlog.Result{}
	return nil
}

func (w *eventLogWorkload) GenerateRequest() []byte {
	events := make([]byte, (1+w.random.IntN(MaxEventCount))*packlog.EventSize)
	for offset := range events {
		if offset%packlog.EventSize < w.randomSize {
			events[offset] = byte(w.random.Uint32())
		}
	}
	return events
}

func (w *eventLogWorkload) BeginPrepare(prepare *wire.PrepareHeader) {
	w.next.Op, w.next.Index = prepare.Op, 0
}

func (w *eventLogWorkload) setSender(nameNumber uint32) { w.next.CredentialNumber = nameNumber }

func (w *eventLogWorkload) CheckRequest(batch packlog.Batch, results []byte) error {
	for index := range batch.GetEventCount() {
		if actual := eventlog.DecodeResult((*logclient.Result)(packlog.GetResult(results, index))); actual != w.next {
			return fmt.Errorf("event %d has the position %+v, expected %+v", index, actual, w.next)
		}
		w.next.Index++
		w.next.Sequence++
	}
	return nil
}
