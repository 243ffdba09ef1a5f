package executor

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// machine is a state machine with its optional interfaces. An unimplemented one is nil, except for classifier.
type machine struct {
	packlog.StateMachine
	compiler          packlog.BatchCompiler
	evaluator         packlog.BatchEvaluator
	eventCounter      packlog.EventCounter
	prefetcher        packlog.Prefetcher
	pipeline          prefetchPipeline
	classifier        packlog.KeyClassifier
	raiser            packlog.SessionLimitRaiser
	stepper           packlog.CalendarStepper
	recorder          packlog.ChangeRecorder
	partialRecorder   partialRecorder
	tableReporter     packlog.TableReporter
	hinter            packlog.WeightHinter
	checksumReceiver  checksumReceiver
	keyObserver       keyObserver
	actorObserver     actorObserver
	promotionObserver promotionObserver
}

// promotionObserver is a state machine that guards against the loss of its last requests.
type promotionObserver interface {
	// ApplyPromotion follows the BeginPrepare of the op that precedes all new requests of a promoted standby region.
	ApplyPromotion()
}

// prefetchPipeline is a state machine that chooses its own distance ahead of the batches, unlike a packlog.Prefetcher.
type prefetchPipeline interface {
	// BeginPrefetch gets the commands of the next batches. They are valid until its next call, or the prepare's end.
	BeginPrefetch(commands []byte)
	// PrefetchAhead gets the offset of the next batch in those commands.
	PrefetchAhead(offset int)
}

// partialRecorder is a packlog.ChangeRecorder whose records are final after each batch.
type partialRecorder interface {
	// SwapPartialChanges is SwapChanges between two batches. Later calls of either omit the returned records.
	SwapPartialChanges(spare []byte) (records []byte)
}

// actorObserver is a state machine that records and limits what each credential does.
type actorObserver interface {
	// SetActor precedes each batch. Only batches without limits are evaluated, and those may share a call.
	SetActor(actor uint32, limits *multibatch.ActorLimits)
	// SetActorName names the actor of the last SetActor.
	SetActorName(name *[multibatch.MaxActorNameSize]byte)
}

func (m *machine) setActor(actor uint32, limits *multibatch.ActorLimits) {
	if m.actorObserver != nil {
		m.actorObserver.SetActor(actor, limits)
	}
}

func (m *machine) setActorName(name *[multibatch.MaxActorNameSize]byte) {
	if m.actorObserver != nil {
		m.actorObserver.SetActorName(name)
	}
}

// keyObserver is a state machine that keeps what a node needs to rebuild the events of a keyed retry.
type keyObserver interface {
	ObserveKeyedBatch(batch packlog.Batch, expirySeconds uint32)
	// RevertRejections follows a keyed batch without a success whose key has no space, so that it has no effect.
	RevertRejections()
}

// checksumReceiver is a state machine that derives a secret from the log. The interface is not public, because no
// result may depend on a checksum.
type checksumReceiver interface {
	SetPrepareChecksum(checksum wire.Checksum)
}

func newMachine(stateMachine packlog.StateMachine) machine {
	m := machine{StateMachine: stateMachine, classifier: defaultClassifier{}}
	m.compiler, _ = stateMachine.(packlog.BatchCompiler)
	m.evaluator, _ = stateMachine.(packlog.BatchEvaluator)
	m.eventCounter, _ = stateMachine.(packlog.EventCounter)
	m.prefetcher, _ = stateMachine.(packlog.Prefetcher)
	m.pipeline, _ = stateMachine.(prefetchPipeline)
	m.raiser, _ = stateMachine.(packlog.SessionLimitRaiser)
	m.stepper, _ = stateMachine.(packlog.CalendarStepper)
	m.recorder, _ = stateMachine.(packlog.ChangeRecorder)
	m.partialRecorder, _ = stateMachine.(partialRecorder)
	m.tableReporter, _ = stateMachine.(packlog.TableReporter)
	m.hinter, _ = stateMachine.(packlog.WeightHinter)
	m.checksumReceiver, _ = stateMachine.(checksumReceiver)
	m.promotionObserver, _ = stateMachine.(promotionObserver)
	m.keyObserver, _ = stateMachine.(keyObserver)
	m.actorObserver, _ = stateMachine.(actorObserver)
	if classifier, exists := stateMachine.(packlog.KeyClassifier); exists {
		m.classifier = classifier
	}
	return m
}

// defaultClassifier assumes that every keyed request has an effect.
type defaultClassifier struct{}

func (defaultClassifier) ClassifyBatch(packlog.Batch) packlog.KeyClass { return packlog.KeyClassLow }
func (defaultClassifier) HasSuccess([]byte) bool                       { return true }

// DescribePrepare returns what a state machine learns of a prepare.
func DescribePrepare(header *wire.PrepareHeader) packlog.PrepareInfo {
	return packlog.PrepareInfo{
		Op:              header.Op,
		Time:            time.Unix(0, header.Timestamp).UTC(),
		CalendarOffset:  time.Duration(header.CalendarOffset) * time.Second,
		RulesVersion:    header.RulesVersion.GetApplicationPart(),
		LogRulesVersion: uint8(header.RulesVersion.GetLogPart()),
	}
}

func (m *machine) applyCalendarStep(step wire.CalendarStep) {
	if step.Cause != 0 && m.stepper != nil {
		size := time.Duration(step.Seconds) * time.Second
		m.stepper.ApplyCalendarStep(packlog.CalendarStep{Size: size, IsCorrection: step.Cause == wire.StepCorrection})
	}
}

// getDeadlineNanoseconds returns GetNextDeadline in Unix nanoseconds, or 0 if there is none.
func (m *machine) getDeadlineNanoseconds() int64 {
	deadline, exists := m.GetNextDeadline()
	if !exists {
		return 0
	}
	return max(int64(deadline.Sub(time.Unix(0, 0))), 1) // Sub saturates, unlike UnixNano.
}

// annotatePanic is deferred. It adds op to a panic, whose stack trace it keeps.
func (m *machine) annotatePanic(op uint64) {
	if cause := recover(); cause != nil {
		panic(fmt.Errorf("state machine %T panicked at op %d: %v", m.StateMachine, op, cause))
	}
}

// DescribeArray names an array of store for the author of a state machine. All session tables have one name.
func DescribeArray(store *arraystore.Store, id uint32) string {
	switch {
	case id == ResultsDigestArrayID:
		return "the results"
	case id == system.ArrayID:
		return "the system state"
	case arraystore.IsReservedID(id):
		return "the sessions with their cached results"
	default:
		return store.DescribeArray(id)
	}
}
