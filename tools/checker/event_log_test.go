package checker

import (
	"testing"

	"github.com/palomar-seats/packlog/tools/checker/history"
)

// loggedEvent is a one-byte event of op 1.
type loggedEvent struct {
	content         byte
	index, sequence uint32
}

func addAppend(chunk *history.Chunk, outcome history.Outcome, logged loggedEvent) {
	event := history.NewAppendEvent([]byte{logged.content})
	if outcome == history.OutcomeAcknowledged {
		event.SetAppendPosition(1, logged.index, uint64(logged.sequence))
	}
	chunk.Events = append(chunk.Events, event)
	chunk.Requests = append(chunk.Requests, history.Request{
		Operation: history.OperationAppend, Outcome: outcome, EventCount: 1, Position: logged.sequence,
		Ordinal: uint32(len(chunk.Events)),
	})
}

// The event 'u' has an unknown outcome.
func TestEventLogChecksDetectEachWrongAnswer(t *testing.T) {
	dense, withGap := []loggedEvent{{'a', 0, 0}, {'b', 1, 1}}, []loggedEvent{{'a', 0, 0}, {'b', 2, 2}}
	for name, test := range map[string]struct {
		acknowledged, received []loggedEvent
		expectedViolation      Check
	}{
		"exact":               {dense, dense, 0},
		"unknown event":       {withGap, []loggedEvent{{'a', 0, 0}, {'u', 1, 1}, {'b', 2, 2}}, 0},
		"unknown event twice": {withGap, []loggedEvent{{'a', 0, 0}, {'u', 1, 1}, {'b', 2, 2}, {'u', 3, 3}}, CheckFeed},
		"other content":       {dense, []loggedEvent{{'a', 0, 0}, {'c', 1, 1}}, CheckFeed},
		"other offset":        {dense, []loggedEvent{{'a', 0, 0}, {'b', 2, 1}}, CheckFeed},
		"other sequence":      {dense, []loggedEvent{{'a', 0, 0}, {'b', 1, 2}}, CheckFeed},
		"missing event":       {dense, dense[:1], CheckFeed},
		"repeated position":   {[]loggedEvent{{'a', 0, 0}, {'b', 0, 0}}, dense, CheckAtMostOnce},
		"unexplained gap":     {[]loggedEvent{{'a', 0, 0}, {'b', 3, 3}}, dense, CheckAtMostOnce},
		"reordered session":   {[]loggedEvent{{'b', 1, 1}, {'a', 0, 0}}, dense, CheckAtMostOnce},
	} {
		checker := New(history.Shape{SeatCount: 1, ClientCount: 1, StreamCount: 1, IsExclusive: true, IsEventLog: true})
		checker.ExpectConsumers(1, func([]history.FeedLag) {})
		received, sent := &history.Chunk{}, &history.Chunk{Watermark: history.EndOfStream}
		for _, event := range test.received {
			addAppend(received, history.OutcomeAcknowledged, event)
		}
		for _, event := range test.acknowledged {
			addAppend(sent, history.OutcomeAcknowledged, event)
		}
		addAppend(sent, history.OutcomeUnknown, loggedEvent{content: 'u'})
		checker.AddConsumerChunk(received)
		checker.AddChunk(sent)
		checker.FinishFeedCheck()

		result, expected := checker.GetResult(), test.expectedViolation
		if expected == 0 && result.GetViolationCount() > 0 || expected != 0 && result.ViolationCounts[expected-1] == 0 {
			t.Errorf("%s: the violations are %+v, expected one of check %d", name, result.Examples, expected)
		}
	}
}
