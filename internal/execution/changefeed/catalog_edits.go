package changefeed

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// catalogEditInterval is how soon the catalog gets a new archive.
	catalogEditInterval = 100 * time.Millisecond
	// catalogEditTimeout outlasts a view change.
	catalogEditTimeout = 10 * time.Second
	// maxArchivedRangeCount keeps a catalog.RecordArchivedOps within the size of a system op.
	maxArchivedRangeCount = 32
)

func (f *Feed) runCatalogEditor() {
	// editedCatalog has yet to include the last edit, while this replica lags behind the primary.
	var editedCatalog *catalog.Catalog
	for f.options.ProposeEdit != nil && f.ctx.Err() == nil {
		delay := catalogEditInterval
		if committed, _ := f.options.Source.Storage.Log.GetCatalog(); committed != editedCatalog {
			hasEdited, err := f.proposeDueEdit()
			if f.catalogError.set(err) != nil {
				delay = maintenanceInterval
			} else if hasEdited {
				editedCatalog = committed
			}
		}
		select {
		case <-f.ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (f *Feed) proposeDueEdit() (hasEdited bool, err error) {
	edit, err := f.FindDueEdit()
	if edit == nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(f.ctx, catalogEditTimeout)
	defer cancel()
	return true, f.options.ProposeEdit(ctx, edit)
}

// FindDueEdit returns the next fact that this replica knows and the catalog lacks, or nil. One goroutine calls it.
func (f *Feed) FindDueEdit() (*catalog.Edit, error) {
	edit, err := f.findExtentEdit()
	// The two kinds alternate, so that a rejected edit of the extent delays no upload.
	uploads := f.options.Source.Storage.Log.FindUnloggedUploads()
	if f.hasProposedUploads = len(uploads) > 0 && (edit == nil || !f.hasProposedUploads); f.hasProposedUploads {
		return &catalog.Edit{RecordUploads: &catalog.RecordUploads{Uploads: uploads}}, nil
	}
	return edit, err
}

// findUnrecordedStores returns this replica's stores that are not current in committed. If committed has a current one
// that the replica has left, it returns all, since the addition of any records that.
func (f *Feed) findUnrecordedStores(committed *catalog.Catalog) []storage.ArchiveStore {
	log, urls := f.options.Source.Storage.Log, f.options.getArchiveURLs()
	hasLeftStore := slices.ContainsFunc(committed.Stores, func(store catalog.Store) bool {
		return store.IsCurrent() && store.Location == log.GetLocation(store.URL) && !slices.Contains(urls, store.URL)
	})
	return slices.DeleteFunc(log.GetArchiveStores(), func(store storage.ArchiveStore) bool {
		return !slices.Contains(urls, store.URL) || committed.HasCurrentStore(store.Location) && !hasLeftStore
	})
}

func (f *Feed) findExtentEdit() (*catalog.Edit, error) {
	log := f.options.Source.Storage.Log
	committed, isCurrent := log.GetCatalog()
	if !isCurrent || !committed.HasStarted() {
		return nil, nil
	}
	if len(f.findUnrecordedStores(committed)) > 0 || !f.hasRemovedLegacyMarkers {
		if edit, isComplete, err := f.findStoreEdit(committed); !isComplete {
			return edit, err
		}
		f.removeLegacyMarkers()
	}
	if edit := f.findStartGapEdit(committed, f.deferredStart.decidedOp.Load()); edit != nil {
		return edit, nil
	}
	restoreOp, prunableOp := f.findRestoreOp(), f.archive.retention.prunableOp.Load()
	switch _, isBinding := f.getExtent(); {
	case restoreOp >= committed.GetFirstOp() && isBinding && restoreOp <= f.getCompletedOp():
		return &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: restoreOp + 1}}, nil
	case prunableOp >= committed.GetFirstOp():
		return &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: prunableOp + 1}}, nil
	case !f.options.KeepsDataInLog && !isBinding && mayHaveUnrecordedOps(committed):
		return f.findRecycledOpsEdit(committed), nil
	case !f.options.KeepsDataInLog:
		return nil, nil
	case isBinding:
		return f.findArchivedOpsEdit(committed), nil
	default:
		return f.findRecycledOpsEdit(committed), nil
	}
}

// findStoreEdit reports isComplete once committed has each archive of this replica.
func (f *Feed) findStoreEdit(committed *catalog.Catalog) (_ *catalog.Edit, isComplete bool, _ error) {
	log := f.options.Source.Storage.Log
	hasID := func(store storage.ArchiveStore) bool { return !store.ID.IsZero() }
	unrecorded := f.findUnrecordedStores(committed)
	index := slices.IndexFunc(unrecorded, hasID)
	if len(unrecorded) > 0 && index < 0 {
		return nil, false, nil // The log's status has the reason.
	}
	legacyStores, err := f.archive.findLegacyStores(committed)
	if err != nil {
		return nil, false, err
	}
	if len(legacyStores) > 0 {
		added := &catalog.AddStore{Location: legacyStores[0].Location, IsEarlier: true}
		return &catalog.Edit{AddStore: added}, false, nil
	}
	if index < 0 {
		return nil, true, nil
	}
	added := &catalog.AddStore{Location: unrecorded[index].Location, ID: unrecorded[index].ID}
	urls := f.options.getArchiveURLs()
	storeIndex := slices.Index(urls, added.URL)
	added.OtherURLs = slices.Concat(urls[:storeIndex], urls[storeIndex+1:])
	// added.ID is that of the last archive pass, which may precede a change of the volume and the removal of its store.
	if id, err := storage.ReadStoreID(f.options.Archives[storeIndex]); id != added.ID || err != nil {
		return nil, false, err
	}
	listing, err := f.archive.list()
	if err != nil {
		return nil, false, err
	}
	if listing.prunedOp != 0 {
		return &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: listing.prunedOp + 1}}, false, nil
	}
	if !log.KeepsUnarchivedOps() && len(committed.Stores) == 0 {
		added.FirstOp = f.findArchiveStart(committed, listing)
	}
	isUpgraded := committed.UncataloguedOp >= committed.GetFirstOp() // catalog.AddStore then omits the gap.
	if edit := f.findStartGapEdit(committed, added.FirstOp); edit != nil && isUpgraded {
		return edit, false, nil
	}
	return &catalog.Edit{AddStore: added}, false, nil
}

// mayHaveUnrecordedOps reports whether the first op precedes the catalog, and no replica has recorded that it has
// recycled that op without an archive.
func mayHaveUnrecordedOps(committed *catalog.Catalog) bool {
	return committed.UncataloguedOp >= committed.GetFirstOp() && committed.RequiresOp(committed.GetFirstOp())
}

// findStartGapEdit returns the gap before the first store, which starts at firstOp, unless committed has it. In an
// upgraded log that needs a proof that the log has recycled ops without a store.
func (f *Feed) findStartGapEdit(committed *catalog.Catalog, firstOp uint64) *catalog.Edit {
	if firstOp <= 1 || len(committed.FindMissingRanges(nil, firstOp-1)) == 0 {
		return nil
	}
	log := f.options.Source.Storage.Log
	hasRecycledCataloguedOp := log.GetSpace().HasRecycled && firstOp-1 > committed.UncataloguedOp
	if mayHaveUnrecordedOps(committed) && !hasRecycledCataloguedOp {
		return nil
	}
	return &catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: catalog.OpRange{FirstOp: 1, LastOp: firstOp - 1}}}
}

// findArchivedOpsEdit lets a state transfer skip the archived ops, also from a replica that cannot read their store.
// A transfer starts at a checkpoint, so there is at most one edit per checkpoint.
func (f *Feed) findArchivedOpsEdit(committed *catalog.Catalog) *catalog.Edit {
	store := f.options.Source.Storage
	recordedOp := committed.FindArchivedOp(nil)
	base := store.Checkpoints.FindOldest(recordedOp + 1)
	stores := slices.DeleteFunc(store.Log.GetArchiveStores(), func(own storage.ArchiveStore) bool {
		recorded, isRecorded := committed.FindStore(own.Location)
		return !isRecorded || recorded.ID != own.ID
	})
	if len(stores) == 0 || base == nil {
		return nil
	}
	listing := f.archive.getListing()
	if !listing.isOfCatalog(committed) {
		return nil
	}
	archived := catalog.SubtractOpRanges(listing.written.findReplayableRanges(), []catalog.OpRange{
		{FirstOp: 1, LastOp: recordedOp}, newOpenRange(f.getCompletedOp() + 1),
	})
	archived = archived[:min(len(archived), maxArchivedRangeCount)]
	if committed.FindArchivedOp(archived) < base.Head.Op {
		return nil
	}
	return &catalog.Edit{RecordArchivedOps: &catalog.RecordArchivedOps{StoreID: stores[0].ID, Ranges: archived}}
}

// findRecycledOpsEdit lets a state transfer skip the ops that the retention has deleted.
func (f *Feed) findRecycledOpsEdit(committed *catalog.Catalog) *catalog.Edit {
	recycled := catalog.OpRange{FirstOp: 1, LastOp: f.getLocalCoverage().getOldestOp() - 1}
	if !f.options.Source.Storage.Log.GetSpace().HasRecycled || recycled.LastOp <= committed.FindArchivedOp(nil) {
		return nil
	}
	return &catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: recycled}}
}
