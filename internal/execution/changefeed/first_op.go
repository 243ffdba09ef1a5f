package changefeed

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// lossRecordPrefix and the result of Log.GetLastLostOp name an empty file in the data directory. It says that a
// storage.FirstOpMarkerName beside it was created after that loss.
const lossRecordPrefix = "ops-lost-up-to-"

// An event log keeps every op, so changes that start after op 1 may indicate an archive that the replica does not know.
// Its first op counts as confirmed once it has seen that the earlier ones were given up. From then on, and until
// archive_directory changes, earlierArchiveSet reports a missing directory, and only the operator deletes files.

// IsFirstOpConfirmed reports whether the operator has given up each op before the first that the replica can replay.
func (f *Feed) IsFirstOpConfirmed() bool {
	return !f.options.Source.Storage.Log.KeepsUnarchivedOps() || f.hasFirstOpMarker.Load() || f.checkFirstOp()
}

// checkFirstOp reports whether isGivenUpBefore holds, or has held at an earlier call. It does not block.
func (f *Feed) checkFirstOp() bool {
	if firstOp, prunedOp := f.findFirstOp(); firstOp > 0 && f.isGivenUpBefore(firstOp, prunedOp) {
		f.isFirstOpMarkerDue.Store(true)
	}
	return f.isFirstOpMarkerDue.Load()
}

// findFirstOp returns the first op that can be replayed, which a gap may follow, and the result of findPrunedOp.
// firstOp is 0 while a state transfer or the next listing may change either. It does not block.
func (f *Feed) findFirstOp() (firstOp, prunedOp uint64) {
	store, listing := f.options.Source.Storage, f.archive.getListing()
	latest := store.Checkpoints.GetLatest()
	if f.options.Archive != nil {
		latest = listing.latest
	}
	if latest == nil || store.Log.GetHead().Op < latest.Head.Op {
		return 0, 0
	}
	if f.options.Archive != nil &&
		(listing.readErr != nil || listing.historyID != store.GetHistoryID() || !f.archive.isLineageListed()) {
		return 0, 0
	}
	stored := f.getLocalCoverage().join(listing.coverage)
	firstOp = stored.getOldestOp()
	for _, earlier := range slices.Backward(stored.ranges[:len(stored.ranges)-1]) {
		if listing.lineage.IsRestoreOp(earlier.lastOp) { // FindEarlierRanges omits the ranges up to this one.
			break
		}
		if bases := stored.findBases(earlier.lastOp); len(bases) > 0 {
			firstOp = bases[0].op + 1
		}
	}
	// The lineage is empty until the state is loaded, so findPrunedOp may return the op that a restore has added.
	prunedOp, head := listing.findPrunedOp(listing.lineage), listing.firstHead
	if head.Op == prunedOp && head.View == 0 && head.Size == wire.PrepareHeaderSize {
		return firstOp, 0
	}
	return firstOp, prunedOp
}

// isGivenUpBefore takes the results of findFirstOp.
func (f *Feed) isGivenUpBefore(firstOp, prunedOp uint64) bool {
	log := f.options.Source.Storage.Log
	// Without an archive, a log recycles only under release 0.3 or with delete_unarchived_events.
	isRecycled := f.options.Archive == nil && log.GetSpace().HasRecycled
	return !log.KeepsUnarchivedOps() || isRecycled || firstOp <= max(prunedOp+1, f.options.GetPeerFirstOp())
}

// confirmFirstOp creates storage.FirstOpMarkerName once that is justified, and notices one of the operator.
func (f *Feed) confirmFirstOp() error {
	if f.hasFirstOpMarker.Load() || !f.options.KeepsDataInLog && !f.options.Source.Storage.Log.KeepsUnarchivedOps() {
		return nil
	}
	if err := f.loadFirstOpMarker(); err != nil || f.hasFirstOpMarker.Load() {
		return err
	}
	if !f.checkFirstOp() {
		return nil
	}
	f.hasFirstOpMarker.Store(true) // After a failed write, the next start repeats the check.
	return storage.CreateEmptyFile(f.options.FileSystem, storage.FirstOpMarkerName)
}

// confirmFirstOpOfUpgrade accepts the first op of release 0.3, whose prunes leave no storage.StartMarker.
func (f *Feed) confirmFirstOpOfUpgrade() {
	if !f.options.KeepsDataInLog || !f.options.Source.Storage.Log.IsUpgraded() {
		return
	}
	f.hasFirstOpMarker.Store(true)
	// A replica with a full disk must still start.
	if err := storage.CreateEmptyFile(f.options.FileSystem, storage.FirstOpMarkerName); err != nil {
		f.options.Logger.Warn("confirming the first op failed", "error", err)
	}
}

// revokeFirstOpAfterLoss removes a storage.FirstOpMarkerName that precedes the loss of a log file.
func (f *Feed) revokeFirstOpAfterLoss() error {
	log, fileSystem := f.options.Source.Storage.Log, f.options.FileSystem
	if !log.KeepsUnarchivedOps() {
		return nil
	}
	names, err := fileSystem.List()
	if err != nil {
		return err
	}
	lastLostOp := log.GetLastLostOp()
	recordName := fmt.Sprint(lossRecordPrefix, lastLostOp)
	for _, name := range names {
		if strings.HasPrefix(name, lossRecordPrefix) && name != recordName {
			if err := fileSystem.Remove(name); err != nil {
				return err
			}
		}
	}
	if lastLostOp == 0 || slices.Contains(names, recordName) {
		return nil
	}
	f.hasFirstOpMarker.Store(false)
	if err := removeFirstOpMarker(fileSystem); err != nil {
		return err
	}
	// A replica with a full disk must still start. Without the record, the next start repeats the removal.
	if err := storage.CreateEmptyFile(fileSystem, recordName); err != nil {
		f.options.Logger.Warn("recording the loss of a log file failed", "error", err)
	}
	return nil
}

// HasConfirmedPeer reports whether a peer has reported a changestream.FeedStatus.ConfirmedFirstOp.
func (f *Feed) HasConfirmedPeer() bool { return f.options.GetPeerFirstOp() > 0 }

func (f *Feed) loadFirstOpMarker() error {
	names, err := f.options.FileSystem.List()
	f.hasFirstOpMarker.Store(slices.Contains(names, storage.FirstOpMarkerName))
	return err
}

func removeFirstOpMarker(fileSystem vfs.FileSystem) error {
	if err := fileSystem.Remove(storage.FirstOpMarkerName); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fileSystem.SyncDirectory()
}

// describeFirstOp sets ConfirmedFirstOp or UnconfirmedFirstOp of status, if findFirstOp has a result.
func (f *Feed) describeFirstOp(status *changestream.FeedStatus) {
	if !f.options.Source.Storage.Log.KeepsUnarchivedOps() && !f.hasFirstOpMarker.Load() {
		return
	}
	if firstOp, _ := f.findFirstOp(); f.IsFirstOpConfirmed() {
		status.ConfirmedFirstOp = firstOp
	} else {
		status.UnconfirmedFirstOp = firstOp
	}
}

// findOldestStart returns the op at which changestream.FromOldest starts.
func (f *Feed) findOldestStart() (uint64, error) {
	oldestOp := f.GetOldestOp()
	if oldestOp > 1 && !f.IsFirstOpConfirmed() {
		return 0, fmt.Errorf("this replica starts at op %d, but %s", oldestOp, changestream.UnconfirmedFirstOpAdvice)
	}
	return oldestOp, nil
}
