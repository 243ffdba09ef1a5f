package changefeed

import (
	"cmp"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
)

// maxEarlierRangeCount keeps a changestream.Status within the 4 KiB that a client reads.
const maxEarlierRangeCount = 32

// opRange holds the ops from firstOp to lastOp.
type opRange struct{ firstOp, lastOp uint64 }

// newOpenRange returns the range of a log that starts at firstOp and grows.
func newOpenRange(firstOp uint64) opRange { return opRange{firstOp, math.MaxUint64 - 1} }

// mergeRanges sorts ranges and joins those that overlap or are adjacent.
func mergeRanges(ranges []opRange) (merged []opRange) {
	slices.SortFunc(ranges, func(a, b opRange) int { return cmp.Compare(a.firstOp, b.firstOp) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.firstOp <= merged[last].lastOp+1 {
			merged[last].lastOp = max(merged[last].lastOp, next.lastOp)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// subtractRange returns ranges without the ops of removed.
func subtractRange(ranges []opRange, removed opRange) (remaining []opRange) {
	for _, r := range ranges {
		if r.firstOp < removed.firstOp {
			remaining = append(remaining, opRange{r.firstOp, min(r.lastOp, removed.firstOp-1)})
		}
		if r.lastOp > removed.lastOp {
			remaining = append(remaining, opRange{max(r.firstOp, removed.lastOp+1), r.lastOp})
		}
	}
	return remaining
}

// replayBase is a stored state from which a replay can start. With neither manifest nor archived, it is
// the empty state of op 0.
type replayBase struct {
	op       uint64
	manifest *storage.Manifest
	archived *archivedCheckpoint
}

// coverage describes the stored states and prepares. The last of ranges has no upper bound.
type coverage struct {
	// bases is ordered by op, and ranges is the result of mergeRanges.
	bases  []replayBase
	ranges []opRange
}

// getLocalCoverage describes the data directory.
func (f *Feed) getLocalCoverage() coverage {
	store := f.options.Source.Storage
	local := coverage{bases: []replayBase{{}}, ranges: []opRange{newOpenRange(store.Log.GetOldestOp())}}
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
	return coverage{bases: bases, ranges: mergeRanges(slices.Concat(c.ranges, other.ranges))}
}

// findBases returns, ordered by op, the bases from which the stored prepares lead to op and include it.
func (c coverage) findBases(op uint64) []replayBase {
	index := slices.IndexFunc(c.ranges, func(r opRange) bool { return r.firstOp <= op && op <= r.lastOp })
	if index < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.bases), func(base replayBase) bool {
		return base.op >= op || base.op+1 < c.ranges[index].firstOp
	})
}

// getOldestOp returns the first op from which every later one can be replayed.
func (c coverage) getOldestOp() uint64 {
	last := c.ranges[len(c.ranges)-1]
	if bases := c.findBases(last.lastOp); len(bases) > 0 {
		return bases[0].op + 1
	}
	return last.firstOp
}

// GetOldestOp returns the first op from which every later one is available. The first call may list the archive.
// Until that has succeeded the result is 1, so that no consumer starts after ops that the archive has.
// It follows the last restore; FindEarlierRanges has the ops before that.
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
		if damage.firstOp < oldestOp { // Another source has the later ops.
			firstOp = max(firstOp, damage.lastOp+1)
		}
	}
	return min(firstOp, oldestOp)
}

// FindEarlierRanges returns changestream.Status.EarlierRanges for the result of GetOldestOp.
func (f *Feed) FindEarlierRanges(oldestOp uint64) (earlier [][2]uint64) {
	ranges := f.files.findEarlierRuns()
	if firstOp, nextOp := f.files.getLastRun(); firstOp < nextOp {
		ranges = append(ranges, opRange{firstOp, nextOp - 1})
	}
	for _, damage := range f.files.getDamagedRanges() {
		ranges = subtractRange(ranges, damage)
	}
	stored, recordedCount := f.getLocalCoverage().join(f.archive.getListing().coverage), len(ranges)
	for _, archived := range stored.ranges[:len(stored.ranges)-1] {
		if f.GetLineage().IsRestoreOp(archived.lastOp) {
			// The oldest files of the next history were deleted, which moves the start as it does without a restore.
			ranges = ranges[:recordedCount]
		} else if bases := stored.findBases(archived.lastOp); len(bases) > 0 {
			ranges = append(ranges, opRange{bases[0].op + 1, max(archived.lastOp, oldestOp-1)})
		}
	}
	if firstOp := stored.getOldestOp(); firstOp < oldestOp && len(f.GetLineage()) > 0 {
		ranges = append(ranges, opRange{firstOp, oldestOp - 1})
	}
	for _, merged := range mergeRanges(ranges) {
		switch {
		case merged.firstOp >= oldestOp:
		case len(earlier) == maxEarlierRangeCount:
			earlier[len(earlier)-1][1] = merged.lastOp
		default:
			earlier = append(earlier, [2]uint64{merged.firstOp, merged.lastOp})
		}
	}
	return earlier
}

// HasWholeRetention reports whether the oldest op results from the start of the history, from retention_bytes, or
// from the archives of all replicas, and not from the installation of a checkpoint. It does not block.
func (f *Feed) HasWholeRetention() bool {
	store, local := f.options.Source.Storage, f.getLocalCoverage()
	if listing := f.archive.getListing(); len(listing.lineage) > 0 {
		return f.hasLogsInEachDirectory(listing) // Any archive may have the earlier histories.
	}
	for _, base := range local.findBases(local.getOldestOp()) {
		if base.manifest == nil || store.GetHistoryID().HasOrigin(base.manifest.Head.Checksum) {
			return true
		}
	}
	if listing := f.archive.getListing(); f.options.Archive != nil {
		hasOrigin := listing.firstHead.Op > 0 && listing.historyID.HasOrigin(listing.firstHead.Checksum)
		return hasOrigin || f.hasLogsInEachDirectory(listing)
	}
	return store.Log.GetSpace().HasRecycled
}

func (f *Feed) hasLogsInEachDirectory(listing *archiveListing) bool {
	return listing.directoryCount > len(f.options.PeerArchives)+listing.earlierCount
}
