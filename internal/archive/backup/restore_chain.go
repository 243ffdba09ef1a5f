package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ChainLink is a history, and the firstOp for its ReadChanges.
type ChainLink struct {
	*archive.History
	FirstOp uint64
}

// FindHistoryChain orders histories so that each is a restore or a fork of the one before it, and omits those before a
// prune and the forks that a restore or another fork has undone. It returns nil unless all of them form one such chain.
func FindHistoryChain(ctx context.Context, histories []*archive.History) (chain []ChainLink) {
	histories = omitAbandonedForks(ctx, sortByDescent(histories))
	for index, history := range histories {
		link := ChainLink{History: history}
		if index == 0 {
			chain = append(chain, link)
			continue
		}
		parent := histories[index-1]
		if history.ID.IsSuccessorOf(parent.ID) {
			point, isFound := findForkPoint(ctx, history, parent)
			_, isAncestor := history.ReadAncestry(ctx).FindFork(parent.ID)
			if !isFound || point.isLogged && !isAncestor {
				return nil
			}
			prunedOp := history.FindPrunedOp()
			if link.FirstOp = point.LastOp + 1; prunedOp >= max(point.LastOp, 1) {
				chain, link.FirstOp = nil, 0
			} else if history.ID.GetForkNumber() == 0 { // A successor of version 0.4 has renamed the inherited ops.
				chain, link.FirstOp = chain[:len(chain)-1], chain[len(chain)-1].FirstOp
			} else {
				chain = omitPrunedOps(chain, prunedOp)
			}
			chain = append(chain, link)
			continue
		}
		parent = parent.AddRelatedFiles(ctx)
		op, isFound := history.FindRestoredOp(parent)
		if !isFound && history.StartOp+1 >= history.Files[0].FirstOp {
			op, isFound = searchRestoredOp(ctx, history, parent)
		}
		if !isFound {
			return nil
		} else if history.FindPrunedOp() > op+1 {
			chain = nil
		}
		chain = slices.DeleteFunc(chain, func(fork ChainLink) bool { return fork.FirstOp > op })
		chain = append(chain, link)
	}
	return chain
}

// omitPrunedOps takes the prune of a fork that ends within the ops of chain, whose files it has left in the store.
func omitPrunedOps(chain []ChainLink, prunedOp uint64) []ChainLink {
	for index, link := range slices.Backward(chain) {
		if link.FirstOp > prunedOp+1 {
			continue
		} else if prunedOp > link.FindPrunedOp() {
			chain = chain[index:]
			chain[0].FirstOp = prunedOp + 1
		}
		break
	}
	return chain
}

// omitAbandonedForks returns histories without each fork that the latest fork of its root has replaced and does not
// continue, according to its catalog.
func omitAbandonedForks(ctx context.Context, histories []*archive.History) []*archive.History {
	return slices.DeleteFunc(slices.Clone(histories), func(h *archive.History) bool {
		latest := h
		for _, other := range histories {
			if other.ID.GetForkNumber() > 0 && other.ID.IsSuccessorOf(latest.ID) {
				latest = other
			}
		}
		ancestry := latest.ReadAncestry(ctx)
		if _, isAncestor := ancestry.FindFork(h.ID); isAncestor || latest == h || h.ID.GetForkNumber() == 0 {
			return false
		}
		point, isFound := findForkPoint(ctx, latest, h)
		// A fork without an op has logged no lineage. That of latest would have it, unless it begins after h or is
		// inherited from h.
		isCovered := len(ancestry.Forks) > 0 && h.ID.IsSuccessorOf(ancestry.Forks[len(ancestry.Forks)-1].ID)
		return point.isLogged || isCovered && (!isFound || point.CommonOp < ancestry.LoggedOp)
	})
}

// sortByDescent orders histories by the first op of the bootstrap or the restore from which each descends, and then
// by their forks. The first op of a fork says nothing, since it archives again what its log has.
func sortByDescent(histories []*archive.History) []*archive.History {
	getKey := func(h *archive.History) []uint64 {
		related := archive.FindHistoryWithPredecessors(histories, h.ID)
		return []uint64{related[max(len(related)-2, 0)].Files[0].FirstOp, uint64(len(related))}
	}
	return slices.SortedStableFunc(slices.Values(histories), func(a, b *archive.History) int {
		return slices.Compare(getKey(a), getKey(b))
	})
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
	// CommonOp is above LastOp if a fork has also inherited ops of whose commit it did not know. They have its ID.
	CommonOp uint64
	IsFork   bool
	// isLogged says that LastOp is from the catalog of History.
	isLogged bool
}

// FindRestorePoints returns the listed restores and forks of h. It also returns an error if a history may be one, but
// the archive does not show at which op. A prune can delete that evidence.
func FindRestorePoints(ctx context.Context, h *archive.History) (points []RestorePoint, err error) {
	histories, joined := sortByDescent(h.Listing.GetHistories()), h.AddRelatedFiles(ctx)
	for _, other := range omitAbandonedForks(ctx, histories) {
		if archive.FindHistory(archive.FindHistoryWithPredecessors(histories, h.ID), other.ID) != nil {
			continue
		}
		if other.ID.IsSuccessorOf(h.ID) {
			point, isFound := findForkPoint(ctx, other, h)
			// A later fork adds nothing, unless it has given up ops that the earlier one had kept.
			isImplied := slices.ContainsFunc(points, func(earlier RestorePoint) bool {
				_, isAncestor := other.ReadAncestry(ctx).FindFork(earlier.History.ID)
				return isAncestor && earlier.LastOp == point.LastOp
			})
			if isFound && !isImplied {
				points = append(points, point)
			} else if !isFound {
				err = fmt.Errorf("a forced quorum has replaced history %s by %s, and the archive does not show its op",
					h.ID, other.ID)
			}
			continue
		}
		op, isRestored := other.FindRestoredOp(joined)
		mayBeRestored := !isRestored && mayHavePrunedRestore(other, h)
		if mayBeRestored {
			op, isRestored = searchRestoredOp(ctx, other, joined)
		}
		if isRestored {
			points = append(points, RestorePoint{History: other, LastOp: op, CommonOp: op})
			continue
		}
		isOtherParent := func(parent *archive.History) (isParent bool) {
			if parent.ID != h.ID && parent != other {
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
