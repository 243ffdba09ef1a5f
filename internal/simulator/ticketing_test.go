package simulator

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/internal/ticketing/saleaudit"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
	"github.com/palomar-seats/packlog/ticketing"
)

var ticketingOptions = Options{DrawWorkload: drawTicketingWorkload}

// ticketingWorkload compares every result with the reference model and with the sale auditor.
type ticketingWorkload struct {
	limits           inventory.Limits
	generatorOptions referencemodel.GeneratorOptions

	generator *referencemodel.Generator
	model     *referencemodel.Model
	auditor   *saleaudit.Auditor
	counters  *Counters

	// prepare is the one that is being checked.
	prepare    *wire.PrepareHeader
	eventCount uint32
	// changes[op-1] holds the changes of op.
	changes [][]inventory.Change
	machine *observedMachine
}

func drawTicketingWorkload(random *rand.Rand) Workload {
	return &ticketingWorkload{
		limits: inventory.Limits{MaxSeatCount: 4096, MaxSectionCount: 128, MaxTicketCount: 1024,
			ExpiredRetentionSeconds: 1 + random.IntN(3), SweepBudget: 1 + random.IntN(8)},
		generatorOptions: referencemodel.NewRandomGeneratorOptions(random),
	}
}

func (w *ticketingWorkload) GetApplication() *packlog.Application {
	application := ticketing.NewApplication()
	application.NewStateMachine = func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
		return &observedMachine{Machine: inventory.New(store, w.limits)}, nil
	}
	return application
}

func (w *ticketingWorkload) Start(random *rand.Rand, counters *Counters) []byte {
	*w = ticketingWorkload{limits: w.limits, generatorOptions: w.generatorOptions}
	w.generatorOptions.HasOrderTransfers = true
	// The choice takes no random number, so the other seeds keep their requests.
	w.generatorOptions.HasShowSearches = w.generatorOptions.CustomerCount%2 == 0
	auditStore := arraystore.New(arraystore.Options{ChunkSize: 1024, UseHeap: true})
	w.auditor = saleaudit.New(inventory.New((*statestore.Store)(auditStore), w.limits))
	w.model = referencemodel.New(w.limits.ExpiredRetentionSeconds)
	w.generator, w.counters = referencemodel.NewGenerator(random, w.generatorOptions), counters
	return eventview.ViewEventBytes(w.generator.GenerateSetup())
}

func (w *ticketingWorkload) GenerateRequest() []byte {
	return eventview.ViewEventBytes(w.generator.GenerateRequest())
}

func (w *ticketingWorkload) ObserveResults(events, results []byte) {
	w.generator.ObserveResults(eventview.ViewEvents(events), eventview.ViewResults(results))
}

func (w *ticketingWorkload) BeginPrepare(prepare *wire.PrepareHeader) {
	w.prepare = prepare
	w.model.SetRulesVersion(prepare.RulesVersion)
	w.model.SetTime(prepare.Timestamp)
	w.auditor.BeginPrepare(prepare.Op, prepare.Timestamp, prepare.RulesVersion)
	switch step := prepare.CalendarStep; step.Cause {
	case wire.StepUncountedGap:
		w.model.ApplyUncountedGap(int64(step.Seconds))
	case wire.StepCorrection:
		w.model.SettleGaps(int64(step.Seconds))
	default:
		return
	}
	w.auditor.ApplyCalendarStep(prepare.CalendarStep)
}

func (w *ticketingWorkload) applyPromotion() {
	w.model.ApplyPromotion()
	w.auditor.ApplyPromotion()
}

func (w *ticketingWorkload) CheckRequest(batch packlog.Batch, results []byte) error {
	w.model.SetChannel(batch.Channel)
	w.auditor.SetChannel(batch.Channel)
	expected, err := w.computeResults(eventview.ViewEvents(batch.Events), batch.IsPrivileged)
	if err != nil {
		return err
	}
	for index := range expected {
		expected[index].ExpiresAt = w.prepare.CalendarOffset.ConvertExpiry(expected[index].ExpiresAt)
	}
	if !bytes.Equal(results, eventview.ViewResultBytes(expected)) {
		return fmt.Errorf("the results are\n%+v, but the model gives\n%+v",
			eventview.ViewResults(results), expected)
	}
	return nil
}

// computeResults returns the expected results of a request. The auditor checks them by properties that, unlike
// the model, do not depend on the rules.
func (w *ticketingWorkload) computeResults(
	events []reservation.Event, isPrivileged bool,
) ([]reservation.Result, error) {
	results, violations := w.auditor.Execute(events, isPrivileged)
	if len(violations) > 0 {
		return nil, fmt.Errorf("the sale audit fails: %w", violations[0])
	}
	for index := range results {
		results[index].Sequence = w.eventCount
	}
	w.eventCount += uint32(len(events))
	if w.prepare.RulesVersion < wire.LatestRulesVersion {
		w.counters[CounterRequestUnderEarlierRules]++
	}
	return results, w.model.CheckRequest(events, results, isPrivileged)
}
