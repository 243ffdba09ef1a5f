package changefeed

import (
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// maxEarlierRangeCount keeps a changestream.Status within the 4 KiB that a client reads.
const maxEarlierRangeCount = 32

// GetOldestOp returns the first op from which every later one is available. The first call may list the archive.
// Until that has succeeded the result is 1, so that no consumer starts after ops that the archive has.
// It follows the last restore; findEarlierRanges has the ops before that.
func (f *Feed) GetOldestOp() uint64 {
	isListed := f.Archive.TryListOnce()
	if !isListed {
		return 1
	}
	f.encodePublished()
	return max(f.findOldestOp(), f.Archive.GetLineage().GetLastRestoreOp()+1)
}

// findOldestOp does not block.
func (f *Feed) findOldestOp() uint64 {
	oldestOp := f.Archive.GetCoverage().GetOldestOp()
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
	stored, recordedCount := f.Archive.GetCoverage(), len(ranges)
	// A read from the oldest op fails at a hole, unless every op through that is given up.
	extent, _ := f.Archive.GetExtent()
	linkedOp := oldestOp - 1
	if len(extent.FindMissingRanges(nil, linkedOp)) == 0 && len(extent.FindRestoredGaps()) == 0 {
		linkedOp = 0
	}
	for _, archived := range stored.Ranges[:len(stored.Ranges)-1] {
		if f.Archive.GetLineage().IsRestoreOp(archived.LastOp) {
			// The oldest files of the next history were deleted, which moves the start as it does without a restore.
			ranges = ranges[:recordedCount]
		} else if bases := stored.FindBases(archived.LastOp); len(bases) > 0 {
			ranges = append(ranges, catalog.OpRange{FirstOp: bases[0].Op + 1, LastOp: max(archived.LastOp, linkedOp)})
		}
	}
	if firstOp := stored.GetOldestOp(); firstOp < oldestOp && len(f.Archive.GetLineage()) > 0 {
		ranges = append(ranges, catalog.OpRange{FirstOp: firstOp, LastOp: oldestOp - 1})
	}
	return ranges
}

// DescribeOldest sets OldestOp, EarlierRanges and MayLackOlderOps. The first call may list the archive.
func (f *Feed) DescribeOldest(status *changestream.Status) {
	oldestOp := f.GetOldestOp()
	extent, isBinding := f.Archive.GetExtent()
	requiredOp := extent.GetRequiredRanges()[0].FirstOp
	status.OldestOp = max(oldestOp, extent.FirstOp)
	if isBinding && !f.Archive.TryListOnce() { // oldestOp is then 1, which may be in a gap.
		status.OldestOp = requiredOp
	}
	earlier := f.findEarlierRanges(oldestOp)
	if isBinding && requiredOp < status.OldestOp {
		earlier = append(earlier, catalog.OpRange{FirstOp: requiredOp, LastOp: status.OldestOp - 1})
	}
	pruned := catalog.OpRange{FirstOp: 1, LastOp: extent.FirstOp - 1}
	status.EarlierRanges = nil
	for _, merged := range catalog.SubtractOpRanges(catalog.MergeOpRanges(earlier), []catalog.OpRange{pruned}) {
		switch count := len(status.EarlierRanges); {
		case merged.FirstOp >= status.OldestOp:
		case count == maxEarlierRangeCount:
			status.EarlierRanges[count-1][1] = merged.LastOp
		default:
			status.EarlierRanges = append(status.EarlierRanges, [2]uint64{merged.FirstOp, merged.LastOp})
		}
	}
	isStartFixed := isBinding && requiredOp == extent.FirstOp
	status.MayLackOlderOps = !isStartFixed && status.OldestOp > extent.FirstOp && !f.Archive.HasWholeRetention()
}

// findOldestStart returns the op at which changestream.FromOldest starts. It follows the last restore.
func (f *Feed) findOldestStart() uint64 {
	oldestOp := f.GetOldestOp()
	extent, isBinding := f.Archive.GetExtent()
	if isBinding {
		oldestOp = min(oldestOp, extent.GetRequiredRanges()[0].FirstOp)
	}
	return max(oldestOp, extent.FirstOp, f.Archive.GetLineage().GetLastRestoreOp()+1)
}
