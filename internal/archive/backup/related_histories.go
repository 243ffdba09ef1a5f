package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var errUnrelatedHistory = errors.New("no recorded restore or forced quorum connects them")

// checkIsRelated fails with errUnrelatedHistory unless restores and forced quorums connect h with the history of the
// backup in file. It loads a state only if the history IDs and the checksums of the logs do not prove that.
func checkIsRelated(
	ctx context.Context, h *archive.History, file io.ReadSeeker, header Header, newState func() (*replay.State, error),
) error {
	historyIDs, backupIDs := []wire.HistoryID{h.ID}, []wire.HistoryID{header.HistoryID}
	isConnected := func() bool {
		historyIDs = addRelatedIDs(historyIDs, h.Listing.GetHistories())
		return slices.ContainsFunc(historyIDs, func(id wire.HistoryID) bool {
			return slices.ContainsFunc(backupIDs, func(other wire.HistoryID) bool { return isSameOrFork(id, other) })
		})
	}
	if isConnected() {
		return nil
	}
	related := slices.DeleteFunc(slices.Clone(h.Listing.GetHistories()), func(other *archive.History) bool {
		return !slices.Contains(historyIDs, other.ID)
	})
	if isContinued, err := isBackupContinued(file, related); isContinued || err != nil {
		return err
	}
	var loadErr error
	for _, history := range slices.Backward(related) {
		state, err := history.LoadBaseBefore(history.GetLastOp()+1, newState)
		if loadErr = errors.Join(loadErr, err); err != nil {
			continue
		}
		historyIDs = append(historyIDs, getEarlierHistoryIDs(state)...)
		if state.Close(); isConnected() {
			return nil
		}
	}
	state, err := newState()
	if err == nil {
		defer state.Close()
		if _, err = loadCheckpoint(ctx, state, file); err == nil {
			backupIDs = append(backupIDs, getEarlierHistoryIDs(state)...)
		}
	}
	if isConnected() {
		return nil
	}
	return errors.Join(fmt.Errorf("the backup is of history %s, --history is %s, and %w; use a backup of that "+
		"history, or add the archives of the histories between them", header.HistoryID, h.ID, errUnrelatedHistory),
		loadErr, err)
}

// errAbandonedBackup means that a history is related to a backup, but does not continue it.
var errAbandonedBackup = errors.New("does not contain the backup's last op")

// omitsOpsOf reports whether the files prove that the log of h does not contain head, which is of another history.
func omitsOpsOf(h *archive.History, head wire.PrepareHeader) bool {
	for ; h != nil && head.Op > 0; h = h.FindParent() {
		h = h.AddPredecessorFiles()
		if checksum, exists := h.ReadChecksum(head.Op); exists || h.GetLastOp() < head.Op {
			return checksum != head.Checksum
		}
	}
	return false
}

// FindForeignHistories returns those of histories that another cluster than clusterID has written, and that no history
// of clusterID continues. A failure sets archive.Listing.GetReadError.
func FindForeignHistories(
	ctx context.Context, histories []*archive.History, clusterID wire.ClusterID,
) (foreign []*archive.History) {
	isContinued := map[wire.HistoryID]bool{}
	for _, history := range histories {
		if id := readClusterID(history); id != clusterID && id != (wire.ClusterID{}) {
			foreign = append(foreign, history)
			continue
		}
		for _, ended := range history.ReadEndedHistories(ctx) {
			isContinued[ended.ID] = true
		}
		for _, earlier := range deriveLineage(history) { // The catalog lacks the restores of version 0.4.
			for _, predecessor := range archive.FindHistoryWithPredecessors(histories, earlier.ID) {
				isContinued[predecessor.ID] = true
			}
		}
	}
	return slices.DeleteFunc(foreign, func(history *archive.History) bool { return isContinued[history.ID] })
}

func isSameOrFork(id, other wire.HistoryID) bool {
	return id == other || id.IsSuccessorOf(other) || other.IsSuccessorOf(id)
}

// addRelatedIDs appends those of histories that a chain of restores and forced quorums connects with one of ids.
func addRelatedIDs(ids []wire.HistoryID, histories []*archive.History) []wire.HistoryID {
	for index := 0; index < len(ids); index++ {
		history := archive.FindHistory(histories, ids[index])
		for _, other := range histories {
			if !slices.Contains(ids, other.ID) && (isSameOrFork(ids[index], other.ID) ||
				history != nil && (isRestoreOf(history, other) || isRestoreOf(other, history))) {
				ids = append(ids, other.ID)
			}
		}
	}
	return ids
}

func isRestoreOf(h *archive.History, parent *archive.History) bool {
	_, isRestored := h.FindRestoredOp(parent)
	return isRestored
}

// isBackupContinued reports whether one of histories continues an op of the backup in file.
func isBackupContinued(file io.ReadSeeker, histories []*archive.History) (isContinued bool, err error) {
	var firstHeaders []wire.PrepareHeader
	for _, history := range histories {
		first, _ := history.ReadHeader(history.Files[0].FirstOp)
		firstHeaders = append(firstHeaders, first)
	}
	isRestoredOp := func(head wire.PrepareHeader) bool {
		return slices.ContainsFunc(firstHeaders, func(first wire.PrepareHeader) bool {
			return first.Op == head.Op+2 && slices.Contains(replay.ComputeRestoreChecksums(head), first.Parent)
		})
	}
	summary, err := readBackupFromStart(file, visitor{visitPrepare: func(prepare *wire.Prepare) error {
		isContinued = isContinued || isRestoredOp(prepare.PrepareHeader)
		return nil
	}})
	if err != nil {
		return false, err
	}
	// Every cluster has op 0, so a restore to it continues only a backup without ops.
	isCheckpointRestored := isRestoredOp(summary.Checkpoint) && (summary.Checkpoint.Op > 0 || summary.Head.Op == 0)
	return isContinued || isCheckpointRestored || slices.ContainsFunc(histories, func(history *archive.History) bool {
		return isForkAfter(history, summary) ||
			slices.ContainsFunc(replay.ComputeRestoreChecksums(summary.Head), history.HasOrigin)
	}), nil
}

func getEarlierHistoryIDs(state *replay.State) (ids []wire.HistoryID) {
	for _, earlier := range state.Executor.GetSystemState().GetCatalog().Histories {
		ids = append(ids, earlier.ID)
	}
	for _, earlier := range state.Executor.GetLineage() {
		ids = append(ids, earlier.ID)
	}
	return ids
}
