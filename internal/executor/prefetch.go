package executor

import (
	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/prefetch"
)

// Prefetch distances in batches. Each step reads what a step with a longer distance
// has prefetched. See journal/033-execution-speed.md.
const (
	// groupBatchCount is the number of batches whose state the state machine prefetches at once.
	groupBatchCount         = 64
	sessionPrefetchDistance = 8
	replyPrefetchDistance   = 4
	// Each batch prefetches a window of Task.results, this many bytes ahead of its own.
	resultsPrefetchOffset, resultsPrefetchSize = 1024, 256
)

// getCommands returns the commands of the batches from firstIndex up to endIndex, as far as they exist.
func (t *Task) getCommands(firstIndex, endIndex int) []byte {
	getStart := func(index int) uint32 {
		if index = min(index, len(t.batches)); index == 0 {
			return 0
		}
		return t.batches[index-1].commandsEnd
	}
	return t.commands[getStart(firstIndex):getStart(endIndex)]
}

// prefetchStart does what prefetchAhead would have done before the first batch.
func (e *Executor) prefetchStart(task *Task) {
	prefetch.LoadSlice(task.batches[:min(len(task.batches), 2*groupBatchCount)])
	for index := range min(len(task.batches), sessionPrefetchDistance) {
		e.prefetchSession(&task.batches[index])
	}
	prefetch.LoadSlice(task.getCommands(0, groupBatchCount))
}

// prefetchAhead precedes batch index, whose results start at resultsOffset. The task's own buffers are
// prefetched too, because another core may have used them last.
func (e *Executor) prefetchAhead(task *Task, index, resultsOffset int) {
	batches := task.batches
	if index%groupBatchCount == 0 {
		e.stateMachine.Prefetch(task.getCommands(index, index+groupBatchCount))
		prefetch.LoadSlice(batches[min(len(batches), index+2*groupBatchCount):min(len(batches), index+3*groupBatchCount)])
	}
	if ahead := index + groupBatchCount; ahead < len(batches) {
		prefetch.LoadSlice(task.commands[batches[ahead-1].commandsEnd:batches[ahead].commandsEnd])
	}
	if ahead := index + sessionPrefetchDistance; ahead < len(batches) {
		e.prefetchSession(&batches[ahead])
	}
	if ahead := index + replyPrefetchDistance; ahead < len(batches) && batches[ahead].kind == multibatch.KindRequest {
		e.sessions.PrefetchReplies(batches[ahead].Session, batches[ahead].getResultsSize())
	}
	if offset := resultsOffset + resultsPrefetchOffset; task.hasReplies && offset+resultsPrefetchSize <= len(task.results) {
		prefetch.LoadSlice(task.results[offset:][:resultsPrefetchSize])
	}
}

func (e *Executor) prefetchSession(batch *decodedBatch) {
	if batch.kind == multibatch.KindKeyedRequest {
		e.keys.PrefetchKey(&batch.Request)
	} else {
		e.sessions.PrefetchSession(batch.Session, batch.getResultsSize())
	}
}
