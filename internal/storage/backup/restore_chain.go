package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/archive"
)

// ChainLink is a history, and the firstOp for its ReadChanges.
type ChainLink struct {
	*archive.History
	FirstOp uint64
}

// FindHistoryChain orders histories so that each is a restore or a fork of the one before it, and omits those before a
// prune. It returns nil unless all of them form one such chain.
func FindHistoryChain(ctx context.Context, histories []*archive.History) (chain []ChainLink) {
	histories = slices.SortedFunc(slices.Values(histories), func(a, b *archive.History) int {
		return cmp.Or(archive.CompareFirstOps(a.Files[0], b.Files[0]), cmp.Compare(a.ID.GetForkNumber(),
			b.ID.GetForkNumber()))
	})
	for index, history := range histories {
		link := ChainLink{History: history}
		if index > 0 {
			parent := histories[index-1]
			op, isFound := history.FindRestoredOp(parent)
			isPruned := history.StartOp > op+1
			if history.ID.IsSuccessorOf(parent.ID) {
				op, isFound = findLastCommonOp(history, parent)
				link.FirstOp, isPruned = op+1, history.StartOp > op
			} else if !isFound && history.StartOp+1 >= history.Files[0].FirstOp {
				op, isFound = searchRestoredOp(ctx, history, parent)
				isPruned = history.StartOp > op+1
			}
			if !isFound {
				return nil
			}
			if isPruned {
				chain, link.FirstOp = nil, 0
			}
		}
		chain = append(chain, link)
	}
	return chain
}

// IsRestoreOfCluster takes the last history of a chain. It reports whether the cluster with clusterID has written an
// earlier history, and another cluster has written last.
func IsRestoreOfCluster(last *archive.History, clusterID wire.ClusterID) bool {
	isEarlierOfCluster := func(h *archive.History) bool { return h.ID != last.ID && readClusterID(h) == clusterID }
	return slices.ContainsFunc(last.Listing.GetHistories(), isEarlierOfCluster) &&
		!slices.Contains([]wire.ClusterID{{}, clusterID}, readClusterID(last))
}

// RestorePoint says that a restore or a forced quorum has continued the ops of a history up to LastOp as History.
type RestorePoint struct {
	History *archive.History
	LastOp  uint64
}

// FindRestorePoints returns the listed restores and forks of h. It also returns an error if a history may be one, but
// the archive does not show at which op. A prune can delete that evidence.
func FindRestorePoints(ctx context.Context, h *archive.History) (points []RestorePoint, err error) {
	for _, other := range h.Listing.GetHistories() {
		if other == h {
			continue
		}
		if other.ID.IsSuccessorOf(h.ID) {
			if op, isFound := findLastCommonOp(other, h); isFound {
				points = append(points, RestorePoint{other, op})
			} else {
				err = fmt.Errorf("a forced quorum has replaced history %s by %s, and the archive does not show its op",
					h.ID, other.ID)
			}
			continue
		}
		op, isRestored := other.FindRestoredOp(h)
		mayBeRestored := !isRestored && mayHavePrunedRestore(other, h)
		if mayBeRestored {
			op, isRestored = searchRestoredOp(ctx, other, h)
		}
		if isRestored {
			points = append(points, RestorePoint{other, op})
			continue
		}
		isOtherParent := func(parent *archive.History) (isParent bool) {
			if parent != h && parent != other {
				_, isParent = searchRestoredOp(ctx, other, parent)
			}
			return isParent
		}
		if mayBeRestored && !slices.ContainsFunc(h.Listing.GetHistories(), isOtherParent) {
			err = fmt.Errorf("history %s may be a restore that discarded events of history %s, and the archive does "+
				"not show its op", other.ID, h.ID)
		}
	}
	return points, cmp.Or(ctx.Err(), h.Listing.GetReadError(), err)
}

// mayHavePrunedRestore reports whether h is younger than parent, and nothing else explains its beginning.
func mayHavePrunedRestore(h *archive.History, parent *archive.History) bool {
	isBootstrapped := h.Files[0].FirstOp == 1 || h.ID.HasOrigin(wire.Checksum{})
	if isBootstrapped || h.FindParent() != nil ||
		len(archive.FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID)) > 1 {
		return false
	}
	first, hasFirst := h.ReadHeader(h.Files[0].FirstOp)
	parentFirst, _ := parent.ReadHeader(parent.Files[0].FirstOp)
	return !hasFirst || first.GetCalendarTime() > parentFirst.GetCalendarTime()
}

// searchRestoredOp is FindRestoredOp without the first file of h. It reads all of parent, and matches one op in 2^31 by
// chance.
func searchRestoredOp(ctx context.Context, h *archive.History, parent *archive.History) (op uint64, isFound bool) {
	for _, file := range parent.Files {
		if file.LastOp <= op || file.FirstOp >= h.Files[0].FirstOp || ctx.Err() != nil {
			continue
		}
		prepares, err := file.ReadPrepares() // Another file may have the corrupt ops.
		parent.Listing.RecordReadError(err)
		for _, prepare := range prepares {
			if prepare.Op+1 < h.Files[0].FirstOp &&
				slices.ContainsFunc(replay.ComputeRestoreChecksums(prepare.PrepareHeader), h.HasOrigin) {
				return prepare.Op, true
			}
			op = max(op, prepare.Op)
		}
	}
	return 0, false
}
