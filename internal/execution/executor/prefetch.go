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
	batchesPerPrefetch  = 4
	keyPrefetchDistance = 8
	// AdmitBatches and FinishReplies take a tenth of the time of ApplyRequests, so their distances are longer.
	sessionPrefetchDistance = 32
	segmentPrefetchDistance = 12
	replyPrefetchDistance   = 16
	// resultsPrefetchSize is a distance in bytes of Task.results.
	resultsPrefetchSize = 1024
)

func (e *Executor) beginPrefetch(commands []byte) {
	if e.machine.pipeline != nil {
		e.machine.pipeline.BeginPrefetch(commands)
	}
}

// prefetchAhead precedes every batchesPerPrefetch batches, of which the first has index. appliedCount and
// commandsOffset count from beginPrefetch. The task's own buffers are prefetched too, because another core may have
// used them last.
func (e *Executor) prefetchAhead(task *Task, index, appliedCount, commandsOffset int) {
	batches, queue := task.batches, &e.prefetchQueue
	if e.machine.pipeline != nil {
		e.machine.pipeline.PrefetchAhead(commandsOffset)
	} else {
		prefetch.LoadSlice(task.getCommands(index+groupBatchCount, index+groupBatchCount+batchesPerPrefetch))
	}
	if e.machine.prefetcher != nil && appliedCount%groupBatchCount == 0 {
		e.prefetchState(task.getCommands(index, index+groupBatchCount))
	}
	queue.AddRange(prefetch.GetElementAddress(batches, uint32(index+2*groupBatchCount)),
		batchesPerPrefetch*unsafe.Sizeof(decodedBatch{}))
	queue.Add(prefetch.GetElementAddress(task.offsets, uint32(index+2*groupBatchCount)))
	first := index + keyPrefetchDistance
	for ahead := first; ahead < min(first+batchesPerPrefetch, len(batches)); ahead++ {
		e.prefetchKey(&batches[ahead])
	}
	start := e.prefetchedResultsEnd
	if end := min(int(task.offsets[index].results)+resultsPrefetchSize, len(task.results)); end-start >=
		resultsPrefetchSize/2 {
		queue.AddRange(prefetch.GetElementAddress(task.results, uint32(start)), uintptr(end-start))
		e.prefetchedResultsEnd = end
	}
	queue.Flush()
}

func (e *Executor) prefetchState(commands []byte) {
	if len(commands) > 0 {
		e.machine.prefetcher.PrefetchBatches(commands)
	}
}

func (e *Executor) prefetchKey(batch *decodedBatch) {
	if batch.kind == multibatch.KindKeyedRequest {
		e.keys.PrefetchKey(&batch.Request)
	}
}

// prefetchUnanswered is prefetchAhead for the batches of a series that evaluationState.unanswered lists from position.
func (e *Executor) prefetchUnanswered(task *Task, position int) {
	s, queue := &e.evaluation, &e.prefetchQueue
	if e.machine.pipeline != nil {
		e.machine.pipeline.PrefetchAhead(int(s.unanswered[position].commandsStart))
	}
	if e.machine.prefetcher != nil && position%groupBatchCount == 0 {
		e.prefetchState(s.getCommands(position, position+groupBatchCount))
	}
	getAhead := func(distance int) []unansweredBatch {
		count := len(s.unanswered)
		return s.unanswered[min(position+distance, count):min(position+distance+batchesPerPrefetch, count)]
	}
	for _, ahead := range getAhead(2 * keyPrefetchDistance) {
		queue.Add(prefetch.GetElementAddress(task.batches, ahead.index))
		queue.Add(prefetch.GetElementAddress(task.batches, ahead.index-1))
		queue.Add(prefetch.GetElementAddress(task.offsets, ahead.index))
	}
	for _, ahead := range getAhead(keyPrefetchDistance) {
		start, end := task.offsets[ahead.index].results, task.offsets[ahead.index+1].results
		queue.AddShortRange(prefetch.GetElementAddress(task.results, start), uintptr(end-start))
		e.prefetchKey(&task.batches[ahead.index])
	}
	queue.Flush()
}
