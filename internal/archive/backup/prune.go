package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// PrunePlan is the result of PlanPrune.
type PrunePlan struct {
	Files []archive.Object
	// AllowsEarlierHistory allows the prune of a history that the cluster has ended.
	AllowsEarlierHistory bool
	// commitStart precedes the deletion of the ops up to startOp.
	commitStart func(startOp uint64) error
	backupPath  string
	checkpoint  wire.PrepareHeader
	history     *archive.History
	// ignoredPinID is the cluster for which the operator prunes. Its pins protect nothing from that prune.
	ignoredPinID wire.ClusterID
	// presentID is the history of the running cluster, or zero for a prune without it.
	presentID wire.HistoryID
	// startOp is that of the marker which DeleteFiles has recorded, or 0.
	startOp uint64
}

// replicaDirectoryPattern matches the subdirectories that replicas write. Any other may be a snapshot or a copy.
var replicaDirectoryPattern = regexp.MustCompile(`^replica-[0-9]+$`)

// PlanPrune verifies a backup and selects the files of its history, in archiveDirectory and its replicas'
// subdirectories, that neither it nor a later backup needs.
func PlanPrune(backupPath, archiveDirectory string) (*PrunePlan, error) {
	report, err := verifyBackupFile(backupPath)
	if err != nil {
		return nil, err
	}
	if report.backup == nil {
		return nil, fmt.Errorf("%s is corrupt: %s", backupPath, report.Problems[0])
	}
	if report.backup.IsContested {
		return nil, fmt.Errorf("%s was taken during a state hash mismatch, so its checkpoint must not replace the "+
			"archived log; prune with another backup", backupPath)
	}
	histories, err := archive.ListDirectories([]string{archiveDirectory}, replicaDirectoryPattern.MatchString)
	if err != nil {
		return nil, err
	}
	history, keptOp := archive.FindHistory(histories, report.backup.HistoryID), report.backup.Checkpoint.Op
	if history == nil || history.GetLastOp() < keptOp {
		return nil, fmt.Errorf("no file in %s or its replica-N reaches op %d of history %s, the backup's checkpoint; "+
			"to retire a store that the cluster has left, prune its present stores",
			archiveDirectory, keptOp, report.backup.HistoryID)
	}
	return &PrunePlan{
		Files: history.FindObjectsBefore(keptOp), commitStart: func(uint64) error { return nil },
		backupPath: backupPath, checkpoint: report.backup.Checkpoint, history: history,
		ignoredPinID: report.backup.ClusterID,
	}, nil
}

// DeleteFiles first gives the kept ops a base, which may reduce Files. It then records the new start, so that a
// lagging replica does not archive the deleted ops.
func (p *PrunePlan) DeleteFiles() error {
	history := p.history
	firstOp, nextOp := history.Files[0].FirstOp, p.checkpoint.Op+1
	if len(p.Files) == 0 && (firstOp > nextOp || len(history.FindBases(firstOp, nextOp)) > 0) {
		return nil
	}
	latest := findLatestFork(history)
	if latest != history && p.presentID.IsZero() && !p.AllowsEarlierHistory {
		return fmt.Errorf("the backup has history %s, which a forced quorum has replaced by %s; pass "+
			"--earlier-history if no cluster still writes it", history.ID, latest.ID)
	}
	if !p.isCheckpointOfLatestFork(latest) {
		p.ignoredPinID = wire.ClusterID{}
	}
	if err := cmp.Or(history.CheckIsUnpinned(p.ignoredPinID), history.Listing.GetReadError()); err != nil {
		return err
	}
	if err := createOriginMarkers(history); err != nil {
		return err
	}
	startOp, err := p.provideBase()
	if err == nil {
		err = p.commitStart(startOp)
	}
	if err != nil {
		return err
	}
	markers, err := history.RecordStart(startOp, p.ignoredPinID)
	if err != nil {
		return err
	}
	p.startOp = startOp
	return archive.DeleteObjects(slices.Concat(p.Files, markers))
}

// EraseVersions follows DeleteFiles. It removes what a versioned bucket keeps from this and earlier prunes.
func (p *PrunePlan) EraseVersions(ctx context.Context) (err error) {
	marker := storage.StartMarker{HistoryID: p.history.ID, Op: max(p.startOp, p.history.StartOp)}
	for _, store := range p.history.Stores {
		var storeErr error
		for erasure := archive.NewErasure(marker); marker.Op > 0 && !erasure.IsDone && storeErr == nil; {
			storeErr = cmp.Or(objectstore.EraseVersions(store, erasure), ctx.Err())
		}
		err = errors.Join(err, storeErr)
	}
	return err
}

// findLatestFork returns latest if no listed history is its successor.
func findLatestFork(latest *archive.History) *archive.History {
	for _, other := range latest.Listing.GetHistories() {
		if other.ID.IsSuccessorOf(latest.ID) {
			latest = other
		}
	}
	return latest
}

// isCheckpointOfLatestFork reports whether the latest history of the backup's cluster is known to accept the prune. A
// fork has the cluster ID of its parent, so that ID does not tell it from the replaced region that took the backup.
func (p *PrunePlan) isCheckpointOfLatestFork(latest *archive.History) bool {
	if len(p.history.Pins) == 0 || !p.presentID.IsZero() && !latest.ID.IsSuccessorOf(p.presentID) {
		return true // checkHistory has decided.
	}
	fork, isAncestor := latest.ReadAncestry(context.Background()).FindFork(p.history.ID)
	return isAncestor && fork.LastOp >= p.checkpoint.Op
}

// provideBase returns the op of the backup's checkpoint, which it archives, or on a full volume that of an earlier
// base. If there is none, it frees the space first: the backup holds the base meanwhile.
func (p *PrunePlan) provideBase() (op uint64, err error) {
	if err := p.archiveCheckpoint(); !errors.Is(err, vfs.ErrNoSpace) {
		return p.checkpoint.Op, err
	}
	op = findCommonBaseOp(p.history, p.checkpoint.Op)
	if files := p.history.FindObjectsBefore(op); len(files) > 0 {
		p.Files = files
		return op, nil
	}
	if err := p.commitStart(p.checkpoint.Op); err != nil {
		return 0, err
	}
	if _, err := p.history.RecordStart(0, p.ignoredPinID); err != nil { // It only checks the pins.
		return 0, err
	}
	if err := errors.Join(archive.DeleteObjects(p.Files), p.archiveCheckpoint()); err != nil {
		return 0, fmt.Errorf("%w; keep the backup, free space and repeat the prune, which makes the changes after "+
			"op %d readable again", err, p.checkpoint.Op)
	}
	return p.checkpoint.Op, nil
}

// archiveCheckpoint gives each store a copy of the backup's checkpoint, so that its files need no other store.
func (p *PrunePlan) archiveCheckpoint() error {
	for _, store := range p.history.Stores {
		part := p.history.SelectStore(store.String())
		bases := part.FindBases(p.checkpoint.Op+1, p.checkpoint.Op+1)
		var readErr error
		isIntact := func(base archive.Base) bool {
			err := p.history.VerifyBase(base)
			if archive.IsReadFailure(err) {
				readErr = err
			}
			return err == nil
		}
		if len(part.Files) == 0 || slices.ContainsFunc(bases, isIntact) {
			continue
		} else if readErr != nil { // After an interrupted prune it may be the only base.
			return fmt.Errorf("verify the checkpoint of op %d in %s: %w", p.checkpoint.Op, store, readErr)
		}
		base := p.history.FindUnusedName(store, storage.ArchivedCheckpoint{
			HistoryID: p.history.ID, Op: p.checkpoint.Op, LogOffset: p.checkpoint.Offset,
			ReplicaIndex: part.Files[len(part.Files)-1].ReplicaIndex,
		})
		err := store.CreateObject(base.GetName(), p.copyCheckpoint)
		if err == nil || errors.Is(err, fs.ErrExist) { // A replica or an earlier call has stored it since the listing.
			if err = p.history.VerifyBase(base); err != nil && !archive.IsReadFailure(err) {
				_ = store.DeleteObject(base.GetName())
			}
		}
		if err == nil {
			err = p.history.DeleteOtherCopies(base)
		}
		if err != nil {
			return fmt.Errorf("copy the backup's checkpoint to %s: %w", store, err)
		}
	}
	return nil
}

func (p *PrunePlan) copyCheckpoint(writer io.Writer) (writeErr error) {
	file, err := objectstore.OpenFile(p.backupPath)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readBackup(file, visitor{visitStored: func(data []byte) {
		if writeErr == nil {
			_, writeErr = writer.Write(data)
		}
	}})
	return cmp.Or(writeErr, err)
}

// findCommonBaseOp returns the highest op from which each replica keeps its newest intact base that leads to op, or 0.
func findCommonBaseOp(h *archive.History, op uint64) uint64 {
	bases, commonOp := h.FindBases(archive.FindRange(h.Files, op).FirstOp, op+1), op
	slices.Reverse(bases)
	for _, store := range h.Stores {
		if h.SelectStore(store.String()).GetLastOp() < op {
			continue
		}
		index := slices.IndexFunc(bases, func(base archive.Base) bool {
			return (base.Store == nil || base.Store.String() == store.String()) && h.VerifyBase(base) == nil
		})
		if index < 0 {
			return 0
		}
		commonOp = min(commonOp, bases[index].Op)
	}
	return commonOp
}
