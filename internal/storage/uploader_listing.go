package storage

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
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
	files            []LocatedFile
	// startOp is that of the highest StartMarker.
	startOp  uint64
	selector BranchSelector
	// comparedOp is the last committed op when files was compared with the log, and listedOp the last op of files.
	comparedOp, listedOp uint64
	// hasTwoBranches says that some of files contradict the log.
	hasTwoBranches bool
}

// openStore checks the identity of the store. It lists it before the first upload, after a failure, and if it has
// lost its newest object, as after the rollback to a snapshot.
func (u *uploader) openStore() error {
	l := u.log
	storeID, err := l.identifyStore(u.store)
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
	if err != nil {
		return err
	}
	u.storeListing, u.compaction = storeListing{listedPassCount: u.passCount}, compaction{}
	if err := u.listFiles(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	u.isListed, u.storeID = true, storeID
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
	if u.passCount >= u.listedPassCount+cmp.Or(u.log.options.ArchiveListingPassCount, defaultListingPassCount) {
		u.listedPassCount = u.passCount
		err := u.listFiles()
		if err == nil && !u.hasTwoBranches {
			u.planCompaction()
		}
		return err
	}
	if u.comparedOp < u.listedOp && u.archivedOp < u.listedOp {
		return u.acceptListedFiles(slices.Clone(u.ranges))
	}
	return nil
}

// listFiles replaces ranges.
func (u *uploader) listFiles() error {
	names, err := u.store.ListObjects()
	if err != nil {
		return err
	}
	u.files, u.startOp = nil, 0
	for _, name := range names {
		if file, isValid := ParseArchiveName(name); isValid && file.HistoryID == u.historyID {
			u.files = append(u.files, LocatedFile{file, u.store, file.LastOp})
		} else if marker, isValid := ParseStartMarkerName(name); isValid && marker.HistoryID == u.historyID {
			u.startOp = max(u.startOp, marker.Op)
		} else if objectstore.IsAbandonedUpload(name) {
			_ = u.store.DeleteObject(name) // A failure only wastes space.
		}
	}
	if slices.Contains(names, StoreIDFileName) { // The refusal makes the objects of a crashed uploader durable.
		err := u.store.CreateObject(StoreIDFileName, func(io.Writer) error { return ErrWrongStore })
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return u.acceptListedFiles(nil)
}

// acceptListedFiles sets ranges to known and the listed ops that the log has committed, unless it contradicts them.
func (u *uploader) acceptListedFiles(known []catalog.OpRange) error {
	branch := u.log.GetCommittedBranch()
	u.selector = u.selector.StartListing()
	selection := u.selector.SelectFiles(branch, u.files, branch.committedOp)
	if err := branch.GetReadError(); err != nil {
		return err
	}
	u.comparedOp, u.listedOp, u.hasTwoBranches = branch.committedOp, 0, selection.ConflictOp > 0
	archivedOp := u.startOp
	if u.isListed {
		archivedOp = max(archivedOp, u.archivedOp)
	}
	maxOp := max(archivedOp, u.comparedOp)
	for _, file := range selection.Files {
		if u.listedOp = max(u.listedOp, file.LastKeptOp); file.FirstOp <= maxOp {
			ops := catalog.OpRange{FirstOp: file.FirstOp, LastOp: min(file.LastKeptOp, maxOp)}
			known, archivedOp = append(known, ops), max(archivedOp, ops.LastOp)
		}
	}
	if u.startOp > 0 {
		known = append(known, catalog.OpRange{FirstOp: 1, LastOp: u.startOp})
	}
	u.setRanges(known, archivedOp)
	return nil
}
