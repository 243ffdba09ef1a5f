package consumer

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

func appendEntries(chunk *history.Chunk, entries []eventlog.Entry, arrival time.Duration) {
	for group := range slices.Chunk(entries, history.MaxEventCount) {
		chunk.Requests = append(chunk.Requests, history.Request{
			Completed: arrival, Operation: history.OperationAppend, Outcome: history.OutcomeAcknowledged,
			EventCount: uint8(len(group)),
		})
		for index := range group {
			entry := &group[index]
			event := history.NewAppendEvent(entry.Event[:])
			event.SetAppendPosition(entry.Offset.Op, entry.Offset.Index, entry.Sequence)
			chunk.Events = append(chunk.Events, event)
		}
	}
}
