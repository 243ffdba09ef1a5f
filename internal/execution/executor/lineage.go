package executor

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// LineageRecorder is a state machine whose results and changes outlast a restore with their offsets.
type LineageRecorder interface {
	// RecordEarlierHistory is called by a restore.
	RecordEarlierHistory(id [16]byte, lastOp uint64)
}

// lineageReader returns what a LineageRecorder has recorded. It is safe for concurrent use.
type lineageReader interface{ GetLineage() changestream.Lineage }

// UseCatalogLineage makes the changes outlast a restore without a LineageRecorder. It follows New.
func (e *Executor) UseCatalogLineage() { e.usesCatalogLineage = !e.RecordsLineage() }

// UsesCatalogLineage reports whether GetLineage returns the restores of the catalog.
func (e *Executor) UsesCatalogLineage() bool { return e.usesCatalogLineage }

// publishCatalogLineage ignores the empty state, through which a replica passes when it reloads its checkpoint.
func (e *Executor) publishCatalogLineage() {
	var lineage changestream.Lineage
	for _, history := range slices.Backward(e.system.GetState().Catalog.Histories) {
		if e.usesCatalogLineage && history.IsRestored && history.LastOp > 0 {
			lineage = append(lineage, changestream.EarlierHistory{ID: history.ID, LastOp: history.LastOp})
		}
	}
	if len(lineage) > 0 {
		e.catalogLineage.Store(&lineage)
	}
}

// RecordsLineage reports whether the changes outlast a restore. Any goroutine may call it.
func (e *Executor) RecordsLineage() bool {
	_, isRecorder := e.machine.StateMachine.(LineageRecorder)
	return isRecorder || e.usesCatalogLineage
}

// GetLineage returns the histories that the change feed continues. Any goroutine may call it.
func (e *Executor) GetLineage() changestream.Lineage {
	if reader, exists := e.machine.StateMachine.(lineageReader); exists {
		return reader.GetLineage()
	}
	if lineage := e.catalogLineage.Load(); lineage != nil {
		return *lineage
	}
	return nil
}
