package changefeed

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// maxEarlierRangeCount keeps a changestream.Status within the 4 KiB that a client reads.
const maxEarlierRangeCount = 32

// newOpenRange returns the range of a log that starts at firstOp and grows.
func newOpenRange(firstOp uint64) catalog.OpRange {
	return catalog.OpRange{FirstOp: firstOp, LastOp: catalog.MaxOp}
}

// replayBase is a stored state from which a replay can start. With neither manifest nor archived, it is
// the empty state of op 0.
type replayBase struct {
	op       uint64
	manifest *storage.Manifest
	archived *archive.Base
}

// coverage describes the stored states and prepares. The last of ranges has no upper bound.
type coverage struct {
	// bases is ordered by op, and ranges is the result of catalog.MergeOpRanges.
	bases  []replayBase
	ranges []catalog.OpRange
}

// getLocalCoverage describes the data directory.
func (f *Feed) getLocalCoverage() coverage {
	store := f.options.Source.Storage
	local := coverage{bases: []replayBase{{}}, ranges: []catalog.OpRange{newOpenRange(store.Log.GetOldestOp())}}
	for _, manifest := range append(store.Checkpoints.GetRetained(), store.Checkpoints.GetLatest()) {
		if manifest != nil {
			local.bases = append(local.bases, replayBase{op: manifest.Head.Op, manifest: manifest})
		}
	}
	return local.join(coverage{})
}

// join returns what c and other cover together. Of two bases with the same op, that of c is the later one.
func (c coverage) join(other coverage) coverage {
	bases := slices.Concat(other.bases, c.bases)
	slices.SortStableFunc(bases, func(a, b replayBase) int { return cmp.Compare(a.op, b.op) })
	return coverage{bases: bases, ranges: catalog.MergeOpRanges(slices.Concat(c.ranges, other.ranges))}
}

// findBases returns, ordered by op, the bases from which the stored prepares lead to op and include it.
func (c coverage) findBases(op uint64) []replayBase {
	index := slices.IndexFunc(c.ranges, func(r catalog.OpRange) bool { return r.FirstOp <= op && op <= r.LastOp })
	if index < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.bases), func(base replayBase) bool {
		return base.op >= op || base.op+1 < c.ranges[index].FirstOp
	})
}

// getOldestOp returns the first op from which every later one can be replayed.
func (c coverage) getOldestOp() uint64 {
	last := c.ranges[len(c.ranges)-1]
	if bases := c.findBases(last.LastOp); len(bases) > 0 {
		return bases[0].op + 1
	}
	return last.FirstOp
}

// GetOldestOp returns the first op from which every later one is available. The first call may list the archive.
// Until that has succeeded the result is 1, so that no consumer starts after ops that the archive has.
// It follows the last restore; findEarlierRanges has the ops before that.
func (f *Feed) GetOldestOp() uint64 {
	isListed := f.archive.tryListOnce()
	if !isListed {
		return 1
	}
	f.encodePublished()
	return max(f.findOldestOp(), f.GetLineage().GetLastRestoreOp()+1)
}

// GetLineage returns changestream.Status.Lineage.
func (f *Feed) GetLineage() changestream.Lineage {
	lineage, _ := f.GetLineageRange()
	return lineage
}

// findOldestOp does not block.
func (f *Feed) findOldestOp() uint64 {
	oldestOp := f.getLocalCoverage().join(f.archive.getListing().coverage).getOldestOp()
	if firstOp, nextOp := f.pages.getLastRun(); nextOp >= oldestOp {
		oldestOp = min(firstOp, oldestOp)
	}
	firstOp, nextOp := f.files.getLastRun()
	if nextOp < oldestOp {
		return oldestOp
	}
	for _, damage := range f.files.getDamagedRanges() {
		if damage.FirstOp < oldestOp { // Another source has the later ops.
			firstOp = max(firstOp, damage.LastOp+1)
		}
	}
	return min(firstOp, oldestOp)
}

// findEarlierRanges returns, in any order, the recorded and the archived ops before the result of GetOldestOp.
func (f *Feed) findEarlierRanges(oldestOp uint64) []catalog.OpRange {
	ranges := f.files.findEarlierRuns()
	if firstOp, nextOp := f.files.getLastRun(); firstOp < nextOp {
		ranges = append(ranges, catalog.OpRange{FirstOp: firstOp, LastOp: nextOp - 1})
	}
	for _, damage := range f.files.getDamagedRanges() {
		ranges = catalog.SubtractOpRanges(ranges, []catalog.OpRange{damage})
	}
	stored, recordedCount := f.getLocalCoverage().join(f.archive.getListing().coverage), len(ranges)
	// A read from the oldest op fails at a hole, unless every op through that is given up.
	extent, _ := f.getExtent()
	linkedOp := oldestOp - 1
	if len(extent.FindMissingRanges(nil, linkedOp)) == 0 && len(extent.FindRestoredGaps()) == 0 {
		linkedOp = 0
	}
	for _, archived := range stored.ranges[:len(stored.ranges)-1] {
		if f.GetLineage().IsRestoreOp(archived.LastOp) {
			// The oldest files of the next history were deleted, which moves the start as it does without a restore.
			ranges = ranges[:recordedCount]
		} else if bases := stored.findBases(archived.LastOp); len(bases) > 0 {
			ranges = append(ranges, catalog.OpRange{FirstOp: bases[0].op + 1, LastOp: max(archived.LastOp, linkedOp)})
		}
	}
	if firstOp := stored.getOldestOp(); firstOp < oldestOp && len(f.GetLineage()) > 0 {
		ranges = append(ranges, catalog.OpRange{FirstOp: firstOp, LastOp: oldestOp - 1})
	}
	return ranges
}

// HasWholeRetention reports whether the oldest op results from the start of the history, from retention_bytes, or
// from the archives of all replicas, and not from the installation of a checkpoint. It does not block.
func (f *Feed) HasWholeRetention() bool {
	store, local := f.options.Source.Storage, f.getLocalCoverage()
	if listing := f.archive.getListing(); len(listing.lineage) > 0 {
		return listing.hasLogsOfEachReplica // Any archive may have the earlier histories.
	}
	for _, base := range local.findBases(local.getOldestOp()) {
		if base.manifest == nil || store.GetHistoryID().HasOrigin(base.manifest.Head.Checksum) {
			return true
		}
	}
	if listing := f.archive.getListing(); f.options.hasArchive() {
		hasOrigin := listing.firstHead.Op > 0 && listing.historyID.HasOrigin(listing.firstHead.Checksum)
		return hasOrigin || listing.hasLogsOfEachReplica
	}
	return store.Log.GetSpace().HasRecycled || store.Log.KeepsUnarchivedOps()
}

// GetLineageRange returns GetLineage, and the first op whose history is certain. That is 0 unless an archive that is
// not listed yet may prove a further restore. It does not block.
func (f *Feed) GetLineageRange() (lineage changestream.Lineage, firstKnownOp uint64) {
	store, listing := f.options.Source.Storage, f.archive.getListing()
	lineage = f.options.Executor.GetLineage()
	isListed := !listing.time.IsZero() && listing.historyID == store.GetHistoryID() &&
		slices.Equal(listing.recordedLineage, lineage)
	if isListed {
		lineage = listing.lineage
	}
	if !f.options.hasArchive() || isListed && listing.readErr == nil ||
		lineage.FindHistoryID(0, store.GetHistoryID()).HasOrigin(wire.Checksum{}) {
		return lineage, 0
	}
	return lineage, store.Log.GetStatus().OldestOp
}
