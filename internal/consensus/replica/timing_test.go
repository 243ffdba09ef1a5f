package replica

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// timingRecorder is an Environment with only a clock, and a TimingReporter.
type timingRecorder struct {
	Environment
	now    time.Duration
	timing wire.PackTiming
}

func (r *timingRecorder) GetTime() (monotonic time.Duration, wall int64) { return r.now, 0 }
func (*timingRecorder) GetCPUWait() time.Duration                        { return 0 }
func (r *timingRecorder) SendTiming(_ uint64, timing wire.PackTiming)    { r.timing = timing }

func TestWaitForTheResultsOfBackupsIsNoExecutionDelay(t *testing.T) {
	const ms = time.Millisecond
	recorder := &timingRecorder{}
	p := &resultPublisher{
		protocol: &vsr.Replica{}, comparison: newStateComparison(0, 3), agreement: *newResultAgreement(3),
	}
	p.coreContext = p.agreement.coreContext
	p.environment = recorder
	builder := &prepareBuilder{coreContext: p.coreContext, timingReporter: recorder}
	builder.queue.unanswered = map[multibatch.PackID]unansweredPack{
		{}: {prepare: &prepareTimes{creationTime: ms, commitTime: 61 * ms}},
	}
	p.sendResult = func(pack executor.ResultPack, readyTime time.Duration) { builder.finishPack(pack.ID, readyTime) }

	recorder.now = 63 * ms
	p.addOutcome(&executionOutcome{
		prepare: &wire.Prepare{PrepareHeader: wire.PrepareHeader{Op: 1, RulesVersion: wire.RulesVersion3}},
		results: []executor.ResultPack{{}}, statistics: executor.Statistics{ResultsDigest: 1},
	})
	recorder.now = 123 * ms
	p.agreement.addReport(1, wire.ResultsReport{Op: 1, Digest: 1})
	p.publishAgreed()
	if expected := (wire.PackTiming{PrepareWait: ms, Sync: 120 * ms, Execution: 2 * ms}); recorder.timing != expected {
		t.Errorf("the timing is %+v, expected %+v", recorder.timing, expected)
	}
}
