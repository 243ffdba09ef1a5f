package changefeed

import "github.com/palomar-seats/packlog/internal/platform/fifo"

// replayedOps queues the blocks of the ops that a replay has executed and its cursor has not delivered.
type replayedOps struct {
	ops fifo.Queue[replayedOp]
	// blocks has those of ops from the index start on.
	blocks []byte
	start  int
}

type replayedOp struct{ size, changeCount int }

func (q *replayedOps) getSize() int { return len(q.blocks) - q.start }

// reuseDeliveredBytes invalidates the result of takeReplayedBlocks. It copies at most as many bytes as it frees.
func (q *replayedOps) reuseDeliveredBytes() {
	if q.start >= q.getSize() {
		q.blocks, q.start = append(q.blocks[:0], q.blocks[q.start:]...), 0
	}
}

// queueReplayedOp follows the recorded execution of an op by c.replayer.
func (c *Cursor) queueReplayedOp() {
	state, queue := c.replayer.state, &c.replayed
	previousSize := len(queue.blocks)
	c.changes = state.Executor.SwapChanges(c.changes)
	queue.blocks = appendChanges(queue.blocks, &c.encoder, c.feed.options.Source.ClusterID, &state.Head, c.changes)
	queue.ops.Push(replayedOp{len(queue.blocks) - previousSize, c.changes.GetCount()})
}

// takeReplayedBlocks delivers the queued ops up to lastOp.
func (c *Cursor) takeReplayedBlocks(lastOp uint64) []byte {
	queue, start := &c.replayed, c.replayed.start
	for ; queue.ops.GetLength() > 0 && c.nextOp <= lastOp; c.nextOp++ {
		op := queue.ops.Pop()
		queue.start += op.size
		c.replayedRange = c.replayedRange.advance(c.nextOp, op.changeCount)
	}
	if queue.start > start {
		c.feed.emptyRanges.addReplayedRange(c.replayedRange)
	}
	return queue.blocks[start:queue.start]
}
