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

func (b *decodedBatch) isFence() bool {
	batch := multibatch.Batch{Kind: b.kind, Session: b.Session, Sequence: b.Sequence}
	return batch.IsFence()
}

// applyFence records the key of a fence as a success with zero results, and executes nothing.
func (e *Executor) applyFence(batch *decodedBatch, commands, results []byte) {
	class := e.machine.classifier.ClassifyBatch(batch.describe(commands))
	batch.isFenced, batch.status = true, e.keys.Admit(&batch.Request, results, class, false)
	if batch.status == multibatch.StatusApplied {
		clear(results)
		batch.hasNewResults = true
		batch.status = e.keys.Record(&batch.Request, results, class, true)
	}
}

// applyFencedBatch is applyBatch without the execution of a write. A duplicate keeps its first results.
func (e *Executor) applyFencedBatch(batch *decodedBatch, commands, results []byte) {
	batch.isFenced, batch.isExpired = true, true
	if batch.isNewRequest() {
		clear(results)
		return
	}
	e.applyBatch(batch, commands, results)
	if batch.kind == multibatch.KindKeyedRequest && batch.status == multibatch.StatusExpired {
		clear(results)
		batch.status, batch.hasNewResults = multibatch.StatusApplied, true
	}
}
