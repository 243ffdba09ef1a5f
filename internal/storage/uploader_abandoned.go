package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// ConfirmCommit records that the committed ops are those of a primary that serves now. Without it, an object that
// contradicts the log is no evidence against the object, because this replica may be the one that has diverged.
func (l *Log) ConfirmCommit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.archiver.confirmedOp = l.committedOp
	l.archiver.confirmationCount++
}

func (l *Log) getConfirmedOp() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(l.archiver.confirmedOp, l.committedOp)
}

// resolveContradiction follows a listing. Its error keeps the ops of this log out of the store.
func (u *uploader) resolveContradiction() error {
	if !u.hasTwoBranches {
		u.requiredConfirmationCount = 0
		return nil
	}
	return u.excludeAbandonedFiles()
}

// checkConfirmationAfterContradiction fails until a ConfirmCommit after its first call for the contradiction. An
// earlier one may be that of a lost log. It needs no further op, since only an upload adds one to an idle log.
func (u *uploader) checkConfirmationAfterContradiction() error {
	u.log.mutex.Lock()
	defer u.log.mutex.Unlock()
	count := u.log.archiver.confirmationCount
	if u.requiredConfirmationCount == 0 {
		u.requiredConfirmationCount = count + 1
	}
	if count < u.requiredConfirmationCount {
		return fmt.Errorf("%s contradicts the log, which no serving primary has confirmed since that listing", u.store)
	}
	return nil
}

// excludeAbandonedFiles renames the objects from the first op on that contradicts the log, after a majority of the
// disks was rolled back. That op must be confirmed. In a shared store it also waits for a confirmed commit after the
// listing, which shows that this log is still the cluster's.
func (u *uploader) excludeAbandonedFiles() error {
	committed, _ := u.log.GetCatalog()
	confirmedOp, branch := u.log.getConfirmedOp(), u.log.GetCommittedBranch()
	if confirmedOp == 0 {
		return fmt.Errorf("%s contradicts the log, which no serving primary has confirmed since the start", u.store)
	}
	if committed.IsStoreShared(u.storeID, u.log.identity.ReplicaIndex) && confirmedOp <= u.comparedOp {
		return u.checkConfirmationAfterContradiction()
	}
	selection := BranchSelector{}.SelectFiles(branch, u.files, branch.committedOp)
	if selection.ConflictOp == 0 {
		return u.listFiles()
	}
	if selection.ConflictOp > confirmedOp {
		return nil
	}
	if err := u.excludeAbandonedCheckpoints(branch, selection); err != nil {
		return err
	}
	// The oldest file is the last, so that a restart finds the contradiction again.
	for _, file := range slices.Backward(sortLongestFirst(selection.AbandonedFiles)) {
		prepares, err := file.ReadPrepares()
		if len(prepares) > 0 {
			err = u.uploadFiles(prepares)
		}
		if err == nil || errors.Is(err, ErrCorrupt) {
			err = u.renameAbandonedObject(file.GetName())
		}
		if err != nil {
			return err
		}
	}
	return u.listFiles()
}

func (u *uploader) excludeAbandonedCheckpoints(branch *Branch, selection BranchSelection) error {
	checkpoints, err := ListArchivedCheckpoints(u.store)
	for _, file := range checkpoints {
		if err == nil && file.HistoryID == u.historyID && selection.IsAbandoned(branch, file, u.store) {
			err = u.renameAbandonedObject(file.GetName())
		}
	}
	return err
}

// renameAbandonedObject removes the extension, because a restore refuses a renamed archive file.
func (u *uploader) renameAbandonedObject(name string) error {
	err := objectstore.CopyObject(u.store, name, u.store, strings.ReplaceAll(name, ".", "-")+".abandoned")
	if err == nil || errors.Is(err, fs.ErrExist) {
		err = u.store.DeleteObject(name)
	}
	if err != nil {
		return fmt.Errorf("%s holds ops that the cluster has abandoned; move it away: %w", name, err)
	}
	return nil
}
