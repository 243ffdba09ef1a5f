package bench

import (
	"testing"
	"testing/synctest"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// If addConsumerChunk blocks, synctest reports a deadlock.
func TestStalledCheckerDoesNotBlockAConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holdCount = 2 * maxQueuedChunkCount
		options := &Options{Workload: &workload.Workload{Consumers: workload.Consumers{Count: 1}}}
		p, err := newPipeline(options, history.Shape{SeatCount: holdCount, StreamCount: 1}, false)
		require.NoError(t, err)
		defer p.close()

		resume := make(chan struct{})
		p.enqueueTask(p.checkStage, func() { <-resume })
		holds := &history.Chunk{Watermark: history.EndOfStream}
		for seat := range uint32(holdCount) {
			holds.Requests = append(holds.Requests, history.Request{
				Position: seat, Client: history.ClientSetup, Operation: reservation.OperationHold,
				Outcome: history.OutcomeAcknowledged, EventCount: 1,
			})
			holds.Events = append(holds.Events,
				history.Event{Seat: seat, Owner: seat + 1, Status: reservation.StatusOK, State: reservation.SeatHeld})
			p.addConsumerChunk(&history.Chunk{Requests: holds.Requests[seat:], Events: holds.Events[seat:]})
		}
		close(resume)

		require.NoError(t, p.inspectChecker(t.Context(), func(checker *checker.Checker) {
			checker.AddChunk(holds)
			checker.FinishFeedCheck()
			if result := checker.GetResult(); result.ChangeCount != holdCount || result.GetViolationCount() > 0 {
				t.Errorf("result is %+v, expected %d changes and no violation", result, holdCount)
			}
		}))
	})
}
