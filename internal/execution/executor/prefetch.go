package executor

import (
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// Prefetch distances in batches. Each step reads what a step with a longer distance
// has prefetched. See journal/033-execution-speed.md.
const (
	// groupBatchCount is the number of batches whose state the state machine prefetches at once.
	groupBatchCount       = 16
	replyPrefetchDistance = 4
	// AdmitBatches takes a tenth of the time of Apply per batch, so its distances are longer.
	sessionPrefetchDistance = 32
	segmentPrefetchDistance = 12
	// Each batch prefetches a window of Task.results, this many bytes ahead of its own.
	resultsPrefetchOffset, resultsPrefetchSize = 1024, 256
)

// getCommands returns the commands of the batches from firstIndex up to endIndex, as far as they exist.
func (t *Task) getCommands(firstIndex, endIndex int) []byte {
	getStart := func(index int) uint32 {
		index = min(index, len(t.batches))
		if index == 0 {
			return 0
		}
		return t.batches[index-1].commandsEnd
	}
	return t.commands[getStart(firstIndex):getStart(endIndex)]
}

// prefetchStart does what prefetchAhead would have done before the first batch.
func (e *Executor) prefetchStart(task *Task) {
	prefetch.LoadSlice(task.batches[:min(len(task.batches), 2*groupBatchCount)])
	prefetch.LoadSlice(task.getCommands(0, groupBatchCount))
}

// prefetchAhead precedes batch index, whose results start at resultsOffset. The task's own buffers are
// prefetched too, because another core may have used them last.
func (e *Executor) prefetchAhead(task *Task, index, resultsOffset int) {
	batches := task.batches
	if index%groupBatchCount == 0 {
		commands := task.getCommands(index, index+groupBatchCount)
		if e.machine.prefetcher != nil && len(commands) > 0 {
			e.machine.prefetcher.PrefetchBatches(commands)
		}
		prefetch.LoadSlice(batches[min(len(batches), index+2*groupBatchCount):min(len(batches),
			index+3*groupBatchCount)])
	}
	if ahead := index + groupBatchCount; ahead < len(batches) {
		prefetch.LoadSlice(task.commands[batches[ahead-1].commandsEnd:batches[ahead].commandsEnd])
	}
	if ahead := index + replyPrefetchDistance; ahead < len(batches) {
		if batch := &batches[ahead]; batch.isNewRequest() {
			e.replies.Prefetch(batch.location, batch.getResultsSize())
		} else if batch.kind == multibatch.KindKeyedRequest {
			e.keys.PrefetchKey(&batch.Request)
		}
	}
	offset := resultsOffset + resultsPrefetchOffset
	if task.hasReplies && offset+resultsPrefetchSize <= len(task.results) {
		prefetch.LoadSlice(task.results[offset:][:resultsPrefetchSize])
	}
}
