package archive

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// FindFirstProvenOp returns the op from which GetLineage names the history of each op. An earlier one may precede a
// restore by version 0.3, of which neither the state nor a readable archive has a trace. It does not block.
func (m *Manager) FindFirstProvenOp() uint64 {
	store, lineage := m.options.Source.Storage, m.GetLineage()
	if lineage.FindHistoryID(0, store.GetHistoryID()).HasOrigin(wire.Checksum{}) {
		return 0
	}
	firstOp := store.Log.GetStatus().OldestOp
	for _, earlier := range lineage {
		firstOp = min(firstOp, earlier.LastOp+1)
	}
	for _, file := range m.getListing().log.Files {
		firstOp = min(firstOp, file.FirstOp)
	}
	return firstOp
}
