package executor

import "github.com/palomar-seats/packlog/internal/protocol/changestream"

// LineageRecorder is a state machine whose results and changes outlast a restore with their offsets.
type LineageRecorder interface {
	// RecordEarlierHistory is called by a restore.
	RecordEarlierHistory(id [16]byte, lastOp uint64)
}

// lineageReader returns what a LineageRecorder has recorded. It is safe for concurrent use.
type lineageReader interface{ GetLineage() changestream.Lineage }

// RecordsLineage reports whether the state machine is a LineageRecorder. Any goroutine may call it.
func (e *Executor) RecordsLineage() bool {
	_, isRecorder := e.machine.StateMachine.(LineageRecorder)
	return isRecorder
}

// GetLineage returns the histories that the change feed continues. Any goroutine may call it.
func (e *Executor) GetLineage() changestream.Lineage {
	if reader, exists := e.machine.StateMachine.(lineageReader); exists {
		return reader.GetLineage()
	}
	return nil
}
