package executor

import (
	"unsafe"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// Prefetch distances in batches. Each step reads what a step with a longer distance
// has prefetched. See journal/033-execution-speed.md.
const (
	// groupBatchCount is the number of batches whose state a packlog.Prefetcher loads at once.
	groupBatchCount = 16
	// batchesPerPrefetch is the number of batches between two calls of prefetchAhead.
	batchesPerPrefetch    = 4
	replyPrefetchDistance = 8
	// AdmitBatches takes a tenth of the time of Apply per batch, so its distances are longer.
	sessionPrefetchDistance = 32
	segmentPrefetchDistance = 12
	// resultsPrefetchSize is a distance in bytes of Task.results.
	resultsPrefetchSize = 1024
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
	e.prefetchedResultsEnd = 0
	if e.machine.pipeline != nil {
		e.machine.pipeline.BeginPrefetch(task.commands)
	}
}

// prefetchAhead precedes every batchesPerPrefetch batches, of which the first has index and the offsets. The task's own
// buffers are prefetched too, because another core may have used them last.
func (e *Executor) prefetchAhead(task *Task, index, commandsOffset, resultsOffset int) {
	batches, queue := task.batches, &e.prefetchQueue
	if e.machine.pipeline != nil {
		e.machine.pipeline.PrefetchAhead(commandsOffset)
	} else {
		prefetch.LoadSlice(task.getCommands(index+groupBatchCount, index+groupBatchCount+batchesPerPrefetch))
	}
	if e.machine.prefetcher != nil && index%groupBatchCount == 0 {
		if commands := task.getCommands(index, index+groupBatchCount); len(commands) > 0 {
			e.machine.prefetcher.PrefetchBatches(commands)
		}
	}
	queue.AddRange(prefetch.GetElementAddress(batches, uint32(index+2*groupBatchCount)),
		batchesPerPrefetch*unsafe.Sizeof(decodedBatch{}))
	first := index + replyPrefetchDistance
	for ahead := first; ahead < min(first+batchesPerPrefetch, len(batches)); ahead++ {
		if batch := &batches[ahead]; batch.isNewRequest() {
			e.replies.Prefetch(queue, batch.location, batch.getResultsSize())
		} else if batch.kind == multibatch.KindKeyedRequest {
			e.keys.PrefetchKey(&batch.Request)
		}
	}
	start, end := e.prefetchedResultsEnd, min(resultsOffset+resultsPrefetchSize, len(task.results))
	if end-start >= resultsPrefetchSize/2 {
		queue.AddRange(prefetch.GetElementAddress(task.results, uint32(start)), uintptr(end-start))
		e.prefetchedResultsEnd = end
	}
	queue.Flush()
}
