package backup

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// findUnrecordedForks returns, the oldest first, the forks of h that follow the state with the catalog recorded.
func findUnrecordedForks(ctx context.Context, h *archive.History, recorded *catalog.Catalog) (forks []catalog.History) {
	for _, fork := range slices.Backward(h.ReadAncestry(ctx).Forks) {
		if _, isRecorded := recorded.FindHistory(fork.ID); !isRecorded {
			forks = append(forks, fork)
		}
	}
	return forks
}

// checkKeepsOffsets fails if a restore of h to op cannot record the history of each op. It would assign the others to
// h, so their events would get other offsets. recorded is the catalog at op.
func checkKeepsOffsets(ctx context.Context, h *archive.History, op uint64, recorded *catalog.Catalog) error {
	newError := func(selection string) error {
		return fmt.Errorf("op %d precedes the forced quorum that began history %s, so its events would get other "+
			"offsets; give --history %s, or accept that with --allow-changed-results", op, h.ID, selection)
	}
	ancestry, logsForks := h.ReadAncestry(ctx), h.ID.GetForkNumber() > 0
	if len(ancestry.Forks) > 0 && !recorded.HasStarted() {
		return newError(ancestry.FindHistoryID(min(op, ancestry.Forks[0].LastOp)).String())
	}
	for _, predecessor := range archive.FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID) {
		if _, isRecorded := recorded.FindHistory(predecessor.ID); isRecorded || predecessor.ID == h.ID ||
			len(h.Files) == 0 {
			continue
		}
		// Another fork of an ancestor does not have the op that has logged the last fork of h.
		point, isFound := findForkPoint(ctx, h, predecessor)
		isUnloggedAncestor := h.ID.IsSuccessorOf(predecessor.ID) && !point.isLogged &&
			point.CommonOp >= ancestry.LoggedOp
		if isFound && (logsForks && isUnloggedAncestor || !logsForks && point.CommonOp >= op) {
			return newError(predecessor.ID.String())
		}
	}
	hasFork := len(recorded.Histories) > 0 && !recorded.Histories[len(recorded.Histories)-1].IsRestored
	if logsForks && !hasFork && len(ancestry.Forks) == 0 {
		return newError("the earlier history")
	}
	return nil
}

// findForkPoint returns where h leaves replaced, which is an ancestor or another fork of one. The checksums decide only
// if the archived log of h lacks the record of that fork.
func findForkPoint(ctx context.Context, h, replaced *archive.History) (point RestorePoint, isFound bool) {
	ancestry := h.ReadAncestry(ctx)
	lastOp, isRelated := replaced.ReadAncestry(ctx).GetLineage().FindCommonOp(replaced.ID, ancestry.GetLineage())
	commonOp, hasCommonOp := findLastCommonOp(h, replaced)
	point = RestorePoint{History: h, LastOp: commonOp, CommonOp: commonOp, IsFork: true}
	// If replaced has logged the last fork of h too, h has archived only ops that it has inherited from replaced.
	if _, isAncestor := ancestry.FindFork(replaced.ID); !isRelated ||
		!isAncestor && hasCommonOp && commonOp >= ancestry.LoggedOp {
		return point, hasCommonOp
	}
	if point.LastOp, point.isLogged = lastOp, true; !hasCommonOp || commonOp < lastOp {
		point.CommonOp = lastOp
	}
	return point, true
}

// isForkAfter reports whether a forced quorum has begun h with a log that had all ops of backup.
func isForkAfter(h *archive.History, backup *Summary) bool {
	next, exists := h.ReadHeader(backup.Head.Op + 1)
	return exists && next.Parent == backup.Head.Checksum && (backup.Head.Op > 0 || h.ID.IsSuccessorOf(backup.HistoryID))
}

// findLastCommonOp returns the last op of predecessor that h has kept, if their files prove it.
func findLastCommonOp(h *archive.History, predecessor *archive.History) (op uint64, isFound bool) {
	// Each file also has the checksum of the op before its first.
	getRanges := func(history *archive.History) (ranges []catalog.OpRange) {
		for _, stored := range archive.GetRanges(history.Files) {
			ranges = append(ranges, catalog.OpRange{FirstOp: stored.FirstOp - 1, LastOp: stored.LastOp})
		}
		return ranges
	}
	own := getRanges(h)
	for _, shared := range catalog.SubtractOpRanges(own, catalog.SubtractOpRanges(own, getRanges(predecessor))) {
		isIntact, opCount := true, int(shared.LastOp-shared.FirstOp+1)
		commonCount := sort.Search(opCount, func(index int) bool {
			checksum, exists := h.ReadChecksum(shared.FirstOp + uint64(index))
			otherChecksum, otherExists := predecessor.ReadChecksum(shared.FirstOp + uint64(index))
			isIntact = isIntact && exists && otherExists
			return checksum != otherChecksum
		})
		// The op of the fork is unknown if it precedes shared.
		op, isFound = shared.FirstOp+uint64(commonCount)-1, isIntact && commonCount > 0
		if commonCount < opCount {
			break
		}
	}
	return op, isFound
}
