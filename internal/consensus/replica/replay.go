package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

const (
	// replayReadBytes bounds the stored size of one read of the committed prepares that are no longer in memory.
	replayReadBytes = 4 << 20
	// replayReadAheadBytes is the decoded size of executionPipeline.replayed below which the next read starts.
	replayReadAheadBytes = 32 << 20
)

// findNextCommitted returns the prepare after submitted, or nil while it is being read.
func (e *executionPipeline) findNextCommitted() *wire.Prepare {
	for len(e.replayed) > 0 && e.replayed[0].Op <= e.submitted.Op {
		e.replayed[0], e.replayed = nil, e.replayed[1:]
	}
	e.readAhead()
	if len(e.replayed) > 0 {
		return e.replayed[0]
	}
	return e.protocol.GetPrepare(e.submitted.Op + 1)
}

// getLastRead returns the last prepare that is submitted or in replayed.
func (e *executionPipeline) getLastRead() *wire.PrepareHeader {
	if len(e.replayed) > 0 {
		return &e.replayed[len(e.replayed)-1].PrepareHeader
	}
	return &e.submitted
}

// readAhead extends replayed while its prepares execute, so that execution does not wait for the disk.
func (e *executionPipeline) readAhead() {
	last := e.getLastRead()
	firstOp := last.Op + 1
	if e.isReading || last.Offset-e.submitted.Offset >= replayReadAheadBytes || firstOp > e.protocol.GetCommit() ||
		e.protocol.GetPrepare(firstOp) != nil {
		return
	}
	e.isReading = true
	e.reader.readForReplay(firstOp, func(prepares []*wire.Prepare, err error) {
		e.isReading = false
		switch {
		case e.isSuspended || e.getLastRead().Op+1 != firstOp: // A checkpoint has replaced the state.
		case len(prepares) == 0:
			e.fail(wrapReadError(firstOp, err))
		default:
			e.replayed = append(e.replayed, prepares...)
		}
	})
}
