package changefeed

import (
	"slices"
	"sort"
	"sync"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// maxRangeRecoveryBytes bounds the recorded changes that Open reads to extend the stored ranges.
const maxRangeRecoveryBytes = 4 << 20

// emptyRange says that the feed has no change from FirstIndex of FirstOp up to the start of EndOp.
type emptyRange struct {
	FirstOp, FirstIndex, EndOp uint64
}

func (r emptyRange) startsAfter(op, index uint64) bool {
	return r.FirstOp > op || r.FirstOp == op && r.FirstIndex > index
}

// advance returns the range that ends after op: r itself, one op longer, or a new one.
func (r emptyRange) advance(op uint64, changeCount int) emptyRange {
	if changeCount > 0 || r.EndOp != op {
		r.FirstOp, r.FirstIndex = op, uint64(changeCount)
	}
	r.EndOp = op + 1
	return r
}

// emptyRangeTable outlives the recycled ops, so that a consumer whose offset is in one of them can continue if
// it has missed no change. See journal/bugs/262-resuming-after-recycled-ops.md.
type emptyRangeTable struct {
	mutex sync.Mutex
	// ranges is ordered by EndOp. The last one grows until the next change.
	ranges []emptyRange
	// excludedOp is that of the recorder. No replayed range starts by it.
	excludedOp uint64
}

// addOp records the number of changes of a committed op.
func (t *emptyRangeTable) addOp(op uint64, changeCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.truncate(op)
	t.insertRange(emptyRange{}.advance(op, changeCount))
}

// addReplayedRange adds a range that may precede the recorded ones.
func (t *emptyRangeTable) addReplayedRange(added emptyRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.excludedOp == 0 || added.FirstOp > t.excludedOp {
		t.insertRange(added)
	}
}

// insertRange joins added with the ranges that it meets. It requires mutex.
func (t *emptyRangeTable) insertRange(added emptyRange) {
	start := sort.Search(len(t.ranges), func(position int) bool {
		return !added.startsAfter(t.ranges[position].EndOp, 0)
	})
	end := start
	for ; end < len(t.ranges) && !t.ranges[end].startsAfter(added.EndOp, 0); end++ {
		other := t.ranges[end]
		if added.startsAfter(other.FirstOp, other.FirstIndex) {
			added.FirstOp, added.FirstIndex = other.FirstOp, other.FirstIndex
		}
		added.EndOp = max(added.EndOp, other.EndOp)
	}
	t.ranges = slices.Replace(t.ranges, start, end, added)
}

// removeFrom is truncate for a caller that does not hold mutex.
func (t *emptyRangeTable) removeFrom(op uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.truncate(op)
}

// truncate removes op and the later ops, which a restarted replica records again. It requires mutex.
func (t *emptyRangeTable) truncate(op uint64) {
	for len(t.ranges) > 0 {
		if last := &t.ranges[len(t.ranges)-1]; last.FirstOp < op {
			last.EndOp = min(last.EndOp, op)
			return
		}
		t.ranges = t.ranges[:len(t.ranges)-1]
	}
}

// findEndOp returns the EndOp of the range that contains index of op, or op without such a range.
func (t *emptyRangeTable) findEndOp(op, index uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := sort.Search(len(t.ranges), func(position int) bool { return t.ranges[position].EndOp > op })
	if position == len(t.ranges) {
		return op
	}
	if found := t.ranges[position]; !found.startsAfter(op, index) {
		return found.EndOp
	}
	return op
}

// prune keeps the last range, those that lead to one of the sorted startOps, and those that end after
// undecidedOp. It returns a copy of the first two kinds.
func (t *emptyRangeTable) prune(startOps []uint64, undecidedOp uint64) (needed []emptyRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	kept := t.ranges[:0]
	for position, r := range t.ranges {
		next, _ := slices.BinarySearch(startOps, r.FirstOp+1)
		isNeeded := position == len(t.ranges)-1 || next < len(startOps) && startOps[next] <= r.EndOp
		if isNeeded {
			needed = append(needed, r)
		}
		if isNeeded || r.EndOp > undecidedOp {
			kept = append(kept, r)
		}
	}
	t.ranges = kept
	return needed
}

// SkipEmptyOps returns a later op if it is known that no change lies between index of op and the start of that
// op. Otherwise it returns op.
func (f *Feed) SkipEmptyOps(op, index uint64) uint64 {
	withheldOp := f.getFirstWithheldOp()
	f.encodePublished()
	return max(op, min(f.emptyRanges.findEndOp(op, index), withheldOp))
}

// getFirstWithheldOp returns the first op whose recording may be wrong. A majority has computed all ops in the files.
func (f *Feed) getFirstWithheldOp() uint64 { return max(f.getLimitOp()+1, f.files.getNextOp()) }

// pruneEmptyRanges returns the ranges that lead to an op which can become the oldest one: the first of a page or
// a file, or the one after a checkpoint. Such ops are still added after the latest checkpoint. It omits the
// withheld ops, since a restart would keep their ranges.
func (f *Feed) pruneEmptyRanges() []emptyRange {
	local, withheldOp := f.Archive.GetLocalCoverage(), f.getFirstWithheldOp()
	startOps := slices.Concat(f.pages.listFirstOps(), f.files.listFirstOps(), []uint64{withheldOp})
	for _, base := range slices.Concat(local.Bases, f.Archive.GetListedCoverage().Bases) {
		startOps = append(startOps, base.Op+1)
	}
	slices.Sort(startOps)
	needed := emptyRangeTable{ranges: f.emptyRanges.prune(startOps, local.Bases[len(local.Bases)-1].Op)}
	needed.removeFrom(withheldOp)
	return needed.ranges
}

// recoverEmptyRanges adds the recorded ops that follow the stored ranges.
func (f *Feed) recoverEmptyRanges(stored []emptyRange) {
	f.emptyRanges.ranges = slices.Clone(stored)
	nextOp, _ := f.files.getLastRun()
	if len(stored) > 0 {
		nextOp = max(nextOp, stored[len(stored)-1].EndOp)
	}
	for byteCount := 0; byteCount < maxRangeRecoveryBytes; {
		found, _ := f.files.readFrom(nextOp) // A missing range skips no change.
		if len(found.data) == 0 {
			return
		}
		for data := found.data; len(data) > 0; {
			header, _ := changestream.ParseHeader(data) // readFrom has verified the blocks.
			if header.IsLast {
				f.emptyRanges.addOp(header.Op, int(header.FirstIndex)+header.ChangeCount)
			}
			data = data[header.Size:]
		}
		nextOp, byteCount = found.nextOp, byteCount+len(found.data)
	}
}

func (c *pageCache) listFirstOps() (ops []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.pages {
		ops = append(ops, c.pages[index].firstOp)
	}
	return ops
}

func (s *fileSet) listFirstOps() (ops []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		ops = append(ops, file.firstOp)
	}
	return ops
}
