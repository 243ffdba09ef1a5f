package executor

import (
	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/statestore"
)

// Prefetch distances in batches. Each step reads what a step with a longer distance
// has prefetched. journal/033-execution-speed.md has the gain of each.
const (
	eventsPrefetchDistance       = stateMachinePrefetchDistance + 4
	stateMachinePrefetchDistance = 64
	sessionPrefetchDistance      = 12
	replyPrefetchDistance        = 6
)

// prefetchCursors holds, for each step, the index of the first batch that it has not prefetched.
type prefetchCursors struct {
	events, stateMachine, session, reply int
	resultsOffset                        int // Of batch reply, if every batch has results.
}

// prefetchAhead advances each step to its distance beyond batch index. The task's
// own buffers are prefetched too, because another core may have written them.
func (e *Executor) prefetchAhead(task *Task, index int, cursors *prefetchCursors) {
	batches := task.decoder.GetBatches()
	for ; cursors.events < min(len(batches), index+eventsPrefetchDistance); cursors.events++ {
		statestore.PrefetchSlice(batches[cursors.events].Events)
		if ahead := cursors.events + 8; ahead%8 == 0 && ahead+8 <= len(batches) {
			statestore.PrefetchSlice(batches[ahead : ahead+8])
			statestore.PrefetchSlice(task.outcomes[ahead : ahead+8])
		}
	}
	for ; cursors.session < min(len(batches), index+sessionPrefetchDistance); cursors.session++ {
		if batch := &batches[cursors.session]; batch.Kind == multibatch.KindKeyedRequest {
			e.keys.PrefetchKey(batch)
		} else {
			e.sessions.PrefetchSession(batch)
		}
	}
	for cursors.stateMachine < min(len(batches), index+stateMachinePrefetchDistance) {
		if batch := &batches[cursors.stateMachine]; batch.Kind != multibatch.KindOpenSession && len(batch.Events) > 0 {
			e.stateMachine.Prefetch(batch.Events)
		}
		if cursors.stateMachine++; cursors.stateMachine == len(batches) {
			e.stateMachine.Prefetch(nil)
		}
	}
	for ; cursors.reply < min(len(batches), index+replyPrefetchDistance); cursors.reply++ {
		batch := &batches[cursors.reply]
		if batch.Kind == multibatch.KindRequest {
			e.sessions.PrefetchReplies(batch)
		}
		size := batch.GetEventCount() * multibatch.ResultSize
		statestore.PrefetchSlice(task.results[cursors.resultsOffset:][:size])
		cursors.resultsOffset += size
	}
}
