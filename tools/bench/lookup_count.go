package bench

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// lookupCounter counts the acknowledged lookup events of the HTTP clients. They are the only queries in a history.
type lookupCounter struct {
	// usesHTTP is indexed by client.
	usesHTTP   []bool
	eventCount int
}

func newLookupCounter(clients *workload.Clients) *lookupCounter {
	counter, boundaries := &lookupCounter{usesHTTP: make([]bool, clients.Count)}, clients.GetGroupBoundaries()
	for groupIndex, group := range clients.Groups {
		for index := boundaries[groupIndex]; index < boundaries[groupIndex+1]; index++ {
			counter.usesHTTP[index] = group.Protocol == workload.ProtocolHTTP
		}
	}
	return counter
}

func (counter *lookupCounter) addChunk(chunk *history.Chunk) {
	for index := range chunk.Requests {
		request := &chunk.Requests[index]
		if request.Client < history.ClientFinalRead && counter.usesHTTP[request.Client] &&
			request.Outcome == history.OutcomeAcknowledged && request.Operation.IsReadOnly() {
			counter.eventCount += int(request.EventCount)
		}
	}
}

// explainGaps requires that the logged queries which the history lacks fill every gap in its positions. A query
// executes each time that it is logged, so any further gap is the second execution of another request.
func (counter *lookupCounter) explainGaps(result *checker.Result, loggedEventCount int) {
	unrecordedCount := loggedEventCount - counter.eventCount
	if result.UnexplainedEventCount > unrecordedCount {
		result.AddViolation(checker.CheckAtMostOnce,
			"the history lacks %d executed events, but only %d of the %d logged lookup events without a session",
			result.UnexplainedEventCount, unrecordedCount, loggedEventCount)
	}
	result.UnexplainedEventCount = max(result.UnexplainedEventCount-unrecordedCount, 0)
}

// countArchivedQueryEvents reads the only history in directories, from op 1.
func countArchivedQueryEvents(ctx context.Context, directories []string) (eventCount int, err error) {
	histories, err := archive.ListHistories(directories)
	if err != nil {
		return 0, err
	}
	if len(histories) != 1 {
		return 0, fmt.Errorf("the archive has %d histories, expected 1", len(histories))
	}
	var decoder multibatch.PackDecoder
	first, _ := histories[0].ReadHeader(1) // ReadLog reports a missing op.
	err = archive.ReadLog(histories[0].Files, wire.PrepareHeader{Checksum: first.Parent},
		func(prepare *wire.Prepare) error {
			for _, pack := range prepare.Packs() {
				_, batches, _ := decoder.Decode(pack) // A malformed pack has no batches, and is not executed.
				for index := range batches {
					if batches[index].Kind == multibatch.KindQuery {
						eventCount += batches[index].GetEventCount()
					}
				}
			}
			return ctx.Err()
		})
	return eventCount, err
}
