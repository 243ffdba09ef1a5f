package packlogtest

import (
	"math/rand/v2"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/simulator"
)

// workload implements simulator.Workload with the functions of SimulationOptions.
type workload struct {
	application *packlog.Application
	options     SimulationOptions
	random      *rand.Rand
	// model is nil without SimulationOptions.NewModel.
	model   Model
	prepare packlog.PrepareInfo
}

func (w *workload) GetApplication() *packlog.Application { return w.application }

func (w *workload) Start(random *rand.Rand, _ *simulator.Counters) []byte {
	w.random = random
	if w.options.NewModel != nil {
		w.model = w.options.NewModel()
	}
	return nil
}

func (w *workload) GenerateRequest() []byte {
	events := make([]byte, (1+w.random.IntN(simulator.MaxEventCount))*packlog.EventSize)
	for event := range slices.Chunk(events, packlog.EventSize) {
		w.options.GenerateEvent(w.random, event)
	}
	return events
}

func (w *workload) ObserveResults(_, _ []byte) {}

func (w *workload) BeginPrepare(header *wire.PrepareHeader) {
	w.prepare = executor.DescribePrepare(header)
}

func (w *workload) CheckRequest(batch packlog.Batch, results []byte) error {
	if w.model == nil {
		return nil
	}
	return w.model(w.prepare, batch, results)
}

func (w *workload) CheckState(machine packlog.StateMachine) error {
	if w.options.CheckState == nil {
		return nil
	}
	return w.options.CheckState(machine)
}
