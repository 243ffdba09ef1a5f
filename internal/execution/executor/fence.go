package executor

import (
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The key table belongs to the Apply stage, when a session has already admitted its request. So a fenced write is
// answered like an executed one, with zero results, and a resent copy gets the same ones.

// isFenced reports whether the batch at index is preceded by the check of a token that has been fenced.
func (e *Executor) isFenced(task *Task, index int) bool {
	if index == 0 || task.rulesVersion < wire.RulesVersion5 {
		return false
	}
	id := task.batches[index-1].getCheckedFenceID()
	return id != 0 && e.keys.HasFence(id)
}

func (b *decodedBatch) getCheckedFenceID() multibatch.FenceID {
	batch := multibatch.Batch{Kind: b.kind, Session: b.Session, Sequence: b.Sequence}
	return batch.GetCheckedFenceID()
}

// applyFencedBatch is applyBatch without the execution of a write. A duplicate keeps its first results.
func (e *Executor) applyFencedBatch(batch *decodedBatch, commands, results []byte) {
	batch.isFenced, batch.isExpired = true, true
	if batch.isNewRequest() {
		clear(results)
		e.cacheReply(batch, results, e.addToDigestIfEnabled(results))
		return
	}
	e.applyBatch(batch, commands, results)
	if batch.kind == multibatch.KindKeyedRequest && batch.status == multibatch.StatusExpired {
		clear(results)
		batch.status = multibatch.StatusApplied
		e.addToDigestIfEnabled(results)
	}
}

func (e *Executor) addToDigestIfEnabled(results []byte) (resultsHash uint64) {
	if !e.isDigestingResults {
		return 0
	}
	return e.addToDigest(results)
}
