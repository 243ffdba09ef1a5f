package archive

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// newOpenRange returns the range of a log that starts at firstOp and grows.
func newOpenRange(firstOp uint64) catalog.OpRange {
	return catalog.OpRange{FirstOp: firstOp, LastOp: catalog.MaxOp}
}

// ReplayBase is a stored state from which a replay can start. With neither Manifest nor Archived, it is
// the empty state of op 0.
type ReplayBase struct {
	Op       uint64
	Manifest *storage.Manifest
	Archived *Base
}

// Coverage describes the stored states and prepares. The last of ranges has no upper bound.
type Coverage struct {
	// Bases is ordered by op, and Ranges is the result of catalog.MergeOpRanges.
	Bases  []ReplayBase
	Ranges []catalog.OpRange
}

// GetLocalCoverage describes the data directory.
func (m *Manager) GetLocalCoverage() Coverage {
	store := m.options.Source.Storage
	local := Coverage{Bases: []ReplayBase{{}}, Ranges: []catalog.OpRange{newOpenRange(store.Log.GetOldestOp())}}
	for _, manifest := range append(store.Checkpoints.GetRetained(), store.Checkpoints.GetLatest()) {
		if manifest != nil {
			local.Bases = append(local.Bases, ReplayBase{Op: manifest.Head.Op, Manifest: manifest})
		}
	}
	return local.Join(Coverage{})
}

// GetCoverage describes the data directory and the last listing. It does not block.
func (m *Manager) GetCoverage() Coverage { return m.GetLocalCoverage().Join(m.GetListedCoverage()) }

// GetListedCoverage describes the stores and the log at the last listing. It does not block.
func (m *Manager) GetListedCoverage() Coverage { return m.getListing().Coverage }

// ListCoverage is GetCoverage after a new listing. readErr is set if a store that is unreadable may have further ops.
func (m *Manager) ListCoverage() (_ Coverage, readErr, err error) {
	listing, err := m.list()
	if err != nil {
		return Coverage{}, nil, err
	}
	return m.GetLocalCoverage().Join(listing.Coverage), listing.readErr, nil
}

// Join returns what c and other cover together. Of two bases with the same op, that of c is the later one.
func (c Coverage) Join(other Coverage) Coverage {
	bases := slices.Concat(other.Bases, c.Bases)
	slices.SortStableFunc(bases, func(a, b ReplayBase) int { return cmp.Compare(a.Op, b.Op) })
	return Coverage{Bases: bases, Ranges: catalog.MergeOpRanges(slices.Concat(c.Ranges, other.Ranges))}
}

// FindBases returns, ordered by op, the bases from which the stored prepares lead to op and include it.
func (c Coverage) FindBases(op uint64) []ReplayBase {
	index := slices.IndexFunc(c.Ranges, func(r catalog.OpRange) bool { return r.FirstOp <= op && op <= r.LastOp })
	if index < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Bases), func(base ReplayBase) bool {
		return base.Op >= op || base.Op+1 < c.Ranges[index].FirstOp
	})
}

// GetOldestOp returns the first op from which every later one can be replayed.
func (c Coverage) GetOldestOp() uint64 {
	last := c.Ranges[len(c.Ranges)-1]
	if bases := c.FindBases(last.LastOp); len(bases) > 0 {
		return bases[0].Op + 1
	}
	return last.FirstOp
}

// GetLineage returns changestream.Status.Lineage.
func (m *Manager) GetLineage() changestream.Lineage {
	lineage, _ := m.GetLineageRange()
	return lineage
}

// HasWholeRetention reports whether the oldest op results from the start of the history, from retention_bytes, or
// from the archives of all replicas, and not from the installation of a checkpoint. It does not block.
func (m *Manager) HasWholeRetention() bool {
	store, local := m.options.Source.Storage, m.GetLocalCoverage()
	if listing := m.getListing(); len(listing.lineage) > 0 {
		return listing.hasLogsOfEachReplica // Any archive may have the earlier histories.
	}
	for _, base := range local.FindBases(local.GetOldestOp()) {
		if base.Manifest == nil || store.GetHistoryID().HasOrigin(base.Manifest.Head.Checksum) {
			return true
		}
	}
	if listing := m.getListing(); m.options.HasArchive() {
		hasOrigin := listing.firstHead.Op > 0 && listing.historyID.HasOrigin(listing.firstHead.Checksum)
		return hasOrigin || listing.hasLogsOfEachReplica
	}
	return store.Log.GetSpace().HasRecycled || store.Log.KeepsUnarchivedOps()
}

// GetLineageRange returns GetLineage, and the first op whose history is certain. That is 0 unless an archive that is
// not listed yet may prove a further restore. It does not block.
func (m *Manager) GetLineageRange() (lineage changestream.Lineage, firstKnownOp uint64) {
	store, listing := m.options.Source.Storage, m.getListing()
	lineage = m.options.Executor.GetLineage()
	isListed := !listing.time.IsZero() && listing.historyID == store.GetHistoryID() &&
		slices.Equal(listing.recordedLineage, lineage)
	if isListed {
		lineage = listing.lineage
	}
	if !m.options.HasArchive() || isListed && listing.readErr == nil ||
		lineage.FindHistoryID(0, store.GetHistoryID()).HasOrigin(wire.Checksum{}) {
		return lineage, 0
	}
	return lineage, store.Log.GetStatus().OldestOp
}
