package simulator

import (
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// rereadingWorkload follows most holds by requests that an evaluation can answer, and that the hold invalidates.
type rereadingWorkload struct {
	*ticketingWorkload
	random    *rand.Rand
	lastEvent reservation.Event
	// omitsReadKeys removes the read keys of each answer.
	omitsReadKeys bool
}

func (w *rereadingWorkload) Start(random *rand.Rand, counters *Counters) []byte {
	w.random = random
	return w.ticketingWorkload.Start(random, counters)
}

func (w *rereadingWorkload) GenerateRequest() []byte {
	last := &w.lastEvent
	if last.Operation == 0 || w.random.IntN(2) == 0 {
		events := w.ticketingWorkload.GenerateRequest()
		*last = eventview.ViewEvents(events)[0]
		return events
	}
	return eventview.ViewEventBytes([]reservation.Event{reservation.NewLookup(last.Show, last.Section, last.Seat)})
}

func (w *rereadingWorkload) GetApplication() *packlog.Application {
	application := w.ticketingWorkload.GetApplication()
	if newStateMachine := application.NewStateMachine; w.omitsReadKeys {
		application.NewStateMachine = func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
			machine, err := newStateMachine(store, nil)
			machine.(*observedMachine).omitsReadKeys = true
			return machine, err
		}
	}
	return application
}

func (m *observedMachine) EvaluateBatches(evaluations []packlog.Evaluation) {
	m.Machine.EvaluateBatches(evaluations)
	for index := 0; m.omitsReadKeys && index < len(evaluations); index++ {
		evaluations[index].ReadKeys = nil
	}
}

func TestSchedulesRevealAnOmittedConflictKey(t *testing.T) {
	t.Parallel()
	runSeed := func(seed uint64, omitsReadKeys bool) error {
		_, err := Run(seed, Options{DrawWorkload: func(random *rand.Rand) Workload {
			workload, _ := drawTicketingWorkload(random).(*ticketingWorkload)
			return &rereadingWorkload{ticketingWorkload: workload, omitsReadKeys: omitsReadKeys}
		}})
		return err
	}
	const maxSeedCount = 100
	for seed := range uint64(maxSeedCount) {
		if err := runSeed(seed, false); err != nil {
			t.Fatal(err)
		}
		if err := runSeed(seed, true); err != nil {
			t.Log(err)
			return
		}
	}
	t.Fatalf("%d seeds have passed without the read keys, expected a failure", maxSeedCount)
}
