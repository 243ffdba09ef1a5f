package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// defaultListingPassCount is the number of passes after which an uploader notices deleted objects.
const defaultListingPassCount = 120

// storeListing is what an uploader has last listed of its history.
type storeListing struct {
	// isListed is false before the first listing, and after a failure.
	isListed        bool
	listedPassCount uint64
	// newestObjectName is that of the last upload since the store was opened, by any replica, or "".
	newestObjectName string
	storeScan
	// prunedOp is the result of findPrunedOp that uploader.ranges includes.
	prunedOp uint64
	// scanResult is nil unless a listing is in progress. addedRanges have been uploaded since it began.
	scanResult  chan scanResult
	addedRanges []catalog.OpRange
}

type scanResult struct {
	storeScan
	// groups is the result of groupCoveredFiles.
	groups []coveredFiles
	err    error
	// isPeriodic allows a compaction, and isForRecycling is archiver.isListingDue at the start.
	isPeriodic, isForRecycling bool
}

// openStore checks the identity of the store. It lists it before the first upload, after a failure, and if it has
// lost its newest object, as after the rollback to a snapshot.
func (u *uploader) openStore() error {
	l := u.log
	storeID, err := l.identifyStore(u.store, u.storeID)
	if err == nil && u.isListed && storeID == u.storeID {
		if u.newestObjectName == "" {
			return nil
		}
		if exists, err := u.hasObject(u.newestObjectName); exists || err != nil {
			return err
		}
		u.newestObjectName = ""
		return u.listFiles()
	}
	l.mutex.Lock()
	u.storeID, u.loggableFile = catalog.StoreID{}, ArchiveFile{}
	committed := l.view.catalog
	l.mutex.Unlock()
	isRecorded := func(store catalog.Store) bool { return store.ID == u.listedStoreID }
	if err != nil && committed.HasStarted() && !u.listedStoreID.IsZero() &&
		!slices.ContainsFunc(committed.Stores, isRecorded) { // The ops of a removed store are no longer archived.
		u.listedStoreID = catalog.StoreID{}
		u.setRanges(nil, 0)
	}
	if err != nil {
		return err
	}
	u.storeListing, u.compaction = storeListing{listedPassCount: u.passCount}, compaction{}
	if err := u.listFiles(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	u.isListed, u.storeID, u.listedStoreID = true, storeID, storeID
	u.followed = u.findLoggedUpload(committed)
	l.archiver.openCount++
	return nil
}

func (u *uploader) hasObject(name string) (bool, error) {
	_, err := u.store.ReadObject(name, 0, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// refreshListing lists the store when that is due, and accepts the listed ops that the log has committed since.
func (u *uploader) refreshListing() error {
	interval := cmp.Or(u.log.options.ArchiveListingPassCount, defaultListingPassCount)
	isPeriodic := u.passCount >= u.listedPassCount+interval
	if u.scanResult == nil && (isPeriodic || u.shouldListForRecycling()) {
		u.startScan(isPeriodic)
	}
	select {
	case result := <-u.scanResult:
		if u.scanResult = nil; result.isPeriodic {
			u.listedPassCount = u.passCount
		}
		if result.err != nil {
			return result.err
		}
		u.storeScan = result.storeScan
		if u.acceptListedRanges(u.addedRanges); result.isForRecycling {
			u.confirmListedRanges()
		}
		if result.isPeriodic && !u.hasTwoBranches {
			u.planCompaction(result.groups)
		}
	default:
		if u.findPrunedOp() < u.prunedOp {
			return u.listFiles()
		}
		if u.comparedOp < u.listedOp && u.archivedOp < u.listedOp {
			if err := u.compareWithLog(u.log); err != nil {
				return err
			}
			u.acceptListedRanges(u.ranges)
		}
	}
	return nil
}

// startScan does the work that grows with the number of objects beside the uploads.
func (u *uploader) startScan(isPeriodic bool) {
	results, result := make(chan scanResult, 1), scanResult{storeScan: storeScan{selector: u.selector}}
	u.scanResult, u.addedRanges = results, nil
	result.isPeriodic, result.isForRecycling = isPeriodic, u.log.isListingDue()
	historyID, archivedOp := u.historyID, u.archivedOp
	scan := func() {
		if result.err = result.scanStore(u.store, historyID, u.log); result.err == nil && isPeriodic {
			result.groups = result.groupCoveredFiles(max(archivedOp, result.comparedOp))
		}
		if results <- result; result.isForRecycling {
			u.requestPass()
		}
	}
	if u.log.options.UseGoroutines {
		u.scans.Go(scan)
	} else {
		scan()
	}
}

// listFiles replaces ranges, and discards the result of a listing in progress.
func (u *uploader) listFiles() error {
	u.scanResult = nil
	isForRecycling := u.log.isListingDue()
	if err := u.scanStore(u.store, u.historyID, u.log); err != nil {
		return err
	}
	if u.acceptListedRanges(nil); isForRecycling {
		u.confirmListedRanges()
	}
	return nil
}

// findPrunedOp returns the op up to which the listed marker stands in for files. A marker may have come with a pruned
// copy of the store, so it covers no required op of the log, unless the catalog may be too old to have its prune.
func (u *uploader) findPrunedOp() uint64 {
	l := u.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.view.isCurrent || l.committedOp < u.listedOp {
		return u.startOp
	}
	return min(u.startOp, max(l.view.catalog.GetMaxPrunedOp(), l.findOldestOp()-1))
}

// acceptListedRanges sets ranges to known and the listed ops that the log has committed.
func (u *uploader) acceptListedRanges(known []catalog.OpRange) {
	u.prunedOp = u.findPrunedOp()
	known, archivedOp := slices.Clone(known), u.prunedOp
	if u.isListed {
		archivedOp = max(archivedOp, u.archivedOp)
	}
	maxOp := max(archivedOp, u.comparedOp)
	for _, ops := range u.listedRanges {
		if ops.LastOp = min(ops.LastOp, maxOp); ops.FirstOp <= maxOp {
			known, archivedOp = append(known, ops), max(archivedOp, ops.LastOp)
		}
	}
	if u.prunedOp > 0 {
		known = append(known, catalog.OpRange{FirstOp: 1, LastOp: u.prunedOp})
	}
	u.log.mutex.Lock()
	u.baseOps = u.listedBaseOps
	u.log.mutex.Unlock()
	u.setRanges(known, archivedOp)
}
