package archive

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/lasterror"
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

// catalogEditor proposes the facts that this replica knows and the catalog lacks.
type catalogEditor struct {
	manager *Manager
	options *Options
	// catalogError is the last result of proposeDueEdit.
	catalogError lasterror.Value
	// deferredStart is shared with the refiller.
	deferredStart deferredStart
	// hasRemovedLegacyMarkers and hasProposedUploads belong to findDueEdit.
	hasRemovedLegacyMarkers, hasProposedUploads bool
}

func (e *catalogEditor) runCatalogEditor() {
	// editedCatalog has yet to include the last edit, while this replica lags behind the primary.
	var editedCatalog *catalog.Catalog
	for e.options.ProposeEdit != nil && e.manager.ctx.Err() == nil {
		delay := catalogEditInterval
		if committed, _ := e.options.Source.Storage.Log.GetCatalog(); committed != editedCatalog {
			hasEdited, err := e.proposeDueEdit()
			if e.catalogError.Set(err) != nil {
				delay = maintenanceInterval
			} else if hasEdited {
				editedCatalog = committed
			}
		}
		select {
		case <-e.manager.ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (e *catalogEditor) proposeDueEdit() (hasEdited bool, err error) {
	edit, err := e.findDueEdit()
	if edit == nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(e.manager.ctx, catalogEditTimeout)
	defer cancel()
	return true, e.options.ProposeEdit(ctx, edit)
}

func (e *catalogEditor) findDueEdit() (*catalog.Edit, error) {
	edit, err := e.findExtentEdit()
	// The two kinds alternate, so that a rejected edit of the extent delays no upload.
	uploads := e.options.Source.Storage.Log.FindUnloggedUploads()
	if e.hasProposedUploads = len(uploads) > 0 && (edit == nil || !e.hasProposedUploads); e.hasProposedUploads {
		return &catalog.Edit{RecordUploads: &catalog.RecordUploads{Uploads: uploads}}, nil
	}
	return edit, err
}

func (e *catalogEditor) findExtentEdit() (*catalog.Edit, error) {
	log := e.options.Source.Storage.Log
	committed, isCurrent := log.GetCatalog()
	if !isCurrent || !committed.HasStarted() {
		return nil, nil
	}
	if len(e.manager.findUnrecordedStores(committed)) > 0 || !e.hasRemovedLegacyMarkers {
		if edit, isComplete, err := e.findStoreEdit(committed); !isComplete {
			return edit, err
		}
		e.removeLegacyMarkers()
	}
	if edit := e.findStartGapEdit(committed, e.deferredStart.decidedOp.Load()); edit != nil {
		return edit, nil
	}
	restoreOp, prunableOp := e.manager.findRestoreOp(), e.manager.pruner.prunableOp.Load()
	switch _, isBinding := e.manager.GetExtent(); {
	case restoreOp >= committed.GetFirstOp() && isBinding && restoreOp <= e.manager.getCompletedOp():
		return &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: restoreOp + 1}}, nil
	case prunableOp >= committed.GetFirstOp():
		return &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: prunableOp + 1}}, nil
	case !e.options.KeepsDataInLog && !isBinding && mayHaveUnrecordedOps(committed):
		return e.findRecycledOpsEdit(committed), nil
	case !e.options.KeepsDataInLog:
		return nil, nil
	case isBinding:
		return e.findArchivedOpsEdit(committed), nil
	default:
		return e.findRecycledOpsEdit(committed), nil
	}
}

// findStoreEdit reports isComplete once committed has each archive of this replica.
func (e *catalogEditor) findStoreEdit(committed *catalog.Catalog) (_ *catalog.Edit, isComplete bool, _ error) {
	log := e.options.Source.Storage.Log
	hasID := func(store storage.ArchiveStore) bool { return !store.ID.IsZero() }
	unrecorded := e.manager.findUnrecordedStores(committed)
	index := slices.IndexFunc(unrecorded, hasID)
	if len(unrecorded) > 0 && index < 0 {
		return nil, false, nil // The log's status has the reason.
	}
	legacyStores, err := e.manager.findLegacyStores(committed)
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
	urls := e.options.getArchiveURLs()
	storeIndex := slices.Index(urls, added.URL)
	added.OtherURLs = slices.Concat(urls[:storeIndex], urls[storeIndex+1:])
	// added.ID is that of the last archive pass, which may precede a change of the volume and the removal of its store.
	if id, err := storage.ReadStoreID(e.options.Archives[storeIndex]); id != added.ID || err != nil {
		return nil, false, err
	}
	listing, err := e.manager.list()
	if err != nil {
		return nil, false, err
	}
	if listing.prunedOp != 0 {
		return &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: listing.prunedOp + 1}}, false, nil
	}
	if !log.KeepsUnarchivedOps() && len(committed.Stores) == 0 {
		added.FirstOp = e.findArchiveStart(committed, listing)
	}
	isUpgraded := committed.UncataloguedOp >= committed.GetFirstOp() // catalog.AddStore then omits the gap.
	if edit := e.findStartGapEdit(committed, added.FirstOp); edit != nil && isUpgraded {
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
func (e *catalogEditor) findStartGapEdit(committed *catalog.Catalog, firstOp uint64) *catalog.Edit {
	if firstOp <= 1 || len(committed.FindMissingRanges(nil, firstOp-1)) == 0 {
		return nil
	}
	log := e.options.Source.Storage.Log
	hasRecycledCataloguedOp := log.GetSpace().HasRecycled && firstOp-1 > committed.UncataloguedOp
	if mayHaveUnrecordedOps(committed) && !hasRecycledCataloguedOp {
		return nil
	}
	return &catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: catalog.OpRange{FirstOp: 1, LastOp: firstOp - 1}}}
}

// findArchivedOpsEdit lets a state transfer skip the archived ops, also from a replica that cannot read their store.
// A transfer starts at a checkpoint, so there is at most one edit per checkpoint.
func (e *catalogEditor) findArchivedOpsEdit(committed *catalog.Catalog) *catalog.Edit {
	store := e.options.Source.Storage
	recordedOp := committed.FindArchivedOp(nil)
	base := store.Checkpoints.FindOldest(recordedOp + 1)
	stores := slices.DeleteFunc(store.Log.GetArchiveStores(), func(own storage.ArchiveStore) bool {
		recorded, isRecorded := committed.FindStore(own.Location)
		return !isRecorded || recorded.ID != own.ID
	})
	if len(stores) == 0 || base == nil {
		return nil
	}
	listing := e.manager.getListing()
	if !listing.isOfCatalog(committed) {
		return nil
	}
	archived := catalog.SubtractOpRanges(listing.written.findReplayableRanges(), []catalog.OpRange{
		{FirstOp: 1, LastOp: recordedOp}, newOpenRange(e.manager.getCompletedOp() + 1),
	})
	archived = archived[:min(len(archived), maxArchivedRangeCount)]
	if committed.FindArchivedOp(archived) < base.Head.Op {
		return nil
	}
	return &catalog.Edit{RecordArchivedOps: &catalog.RecordArchivedOps{StoreID: stores[0].ID, Ranges: archived}}
}

// findRecycledOpsEdit lets a state transfer skip the ops that the retention has deleted.
func (e *catalogEditor) findRecycledOpsEdit(committed *catalog.Catalog) *catalog.Edit {
	recycled := catalog.OpRange{FirstOp: 1, LastOp: e.manager.GetLocalCoverage().GetOldestOp() - 1}
	if !e.options.Source.Storage.Log.GetSpace().HasRecycled || recycled.LastOp <= committed.FindArchivedOp(nil) {
		return nil
	}
	return &catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: recycled}}
}

// removeLegacyMarkers follows the last edit that findLegacyStores asks for.
func (e *catalogEditor) removeLegacyMarkers() {
	if !e.hasRemovedLegacyMarkers {
		e.hasRemovedLegacyMarkers = true // After an error, the next start tries again.
		err := storage.RemoveLegacyMarkers(e.options.FileSystem)
		e.manager.logFailure("removing the marker files of version 0.4", err)
	}
}
