package changefeed

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// The uploader of a store applies Options.ArchiveRetention in three steps: it verifies an expired base of that store,
// commits the op after it as the first op, and deletes the objects before it. So each store suffices for a restore at
// any time, and two replicas may prune one store at once. See journal/3100-archive-retention.md.
//
// It deletes only objects of the present history. An earlier one may belong to a cluster that still runs. It waits
// while the present history has an archive.Pin.

const (
	// basesPerRetention is the number of checkpoints that are archived per Options.ArchiveRetention, at least.
	basesPerRetention = 8
	// maxPrunedObjectCount bounds the deletions in one store between two listings or uploads of a checkpoint.
	maxPrunedObjectCount = 1024
)

// archiveRetention belongs to the goroutine that calls MaintainArchive, except for prunableOp.
type archiveRetention struct {
	// prunes has an element for each of Options.Archives.
	prunes []storePrune
	// baseHeads caches the heads of archived checkpoints. That of a corrupt one is zero.
	baseHeads map[archive.Base]wire.PrepareHeader
	// pinnedListing is the last one for which each store has had its pins.
	pinnedListing *archiveListing
	// prunableOp is the highest op of the bases of prunes.
	prunableOp atomic.Uint64
	lastError  sharedError
}

// storePrune is the progress of the prune of one store.
type storePrune struct {
	// base and searchErr are the result of findExpiredBase for searchedListing.
	base            archive.Base
	searchErr       error
	searchedListing *archiveListing
	// committedOp is 0 until the catalog has the prune. It is then that op or a later one.
	committedOp uint64
	// obsolete is nil until the store has the start marker.
	obsolete []archive.Object
}

// computeAge uses logged time, so that a step of the calendar neither advances nor delays a prune.
func computeAge(earlier, later wire.PrepareHeader) time.Duration {
	return time.Duration(later.Timestamp - earlier.Timestamp)
}

// isBaseDue reports whether the retention needs a checkpoint at later, after the one at earlier.
func (o *Options) isBaseDue(earlier, later wire.PrepareHeader) bool {
	return o.ArchiveRetention > 0 && computeAge(earlier, later) >= o.ArchiveRetention/basesPerRetention
}

// readBaseHead returns zero if base is corrupt or missing.
func (r *archiveRetention) readBaseHead(base archive.Base) (wire.PrepareHeader, error) {
	head, isCached := r.baseHeads[base]
	if isCached {
		return head, nil
	}
	manifest, err := base.ReadManifest(base.Store)
	if archive.IsReadFailure(err) {
		return head, err
	} else if err == nil {
		head, r.baseHeads[base] = manifest.Head, manifest.Head
	}
	return head, nil
}

// applyRetention follows feedArchive.maintain.
func (f *Feed) applyRetention() error {
	return f.archive.retention.lastError.set(errors.Join(f.maintainPins(), f.advancePrunes()))
}

func (f *Feed) advancePrunes() (err error) {
	store := f.options.Source.Storage
	committed, isCurrent := store.Log.GetCatalog()
	if f.options.ArchiveRetention == 0 || !isCurrent || !committed.HasStarted() ||
		f.archive.getListing().historyID != store.GetHistoryID() {
		return nil
	}
	if latest := store.Checkpoints.GetLatest(); latest == nil || f.options.isBaseDue(latest.Head, f.getCompleted()) {
		f.options.RequestCheckpoint()
	}
	retention := &f.archive.retention
	var prunableOp uint64
	for index, target := range store.Log.GetArchiveStores() {
		prune := &retention.prunes[index]
		if recorded, _ := committed.FindStore(target.Location); recorded.ID.IsZero() || !target.IsUploader {
			*prune = storePrune{}
		} else if pruneErr := f.advancePrune(index, target, committed); pruneErr != nil {
			err = errors.Join(err, fmt.Errorf("prune %s: %w", target.URL, pruneErr))
		}
		prunableOp = max(prunableOp, prune.base.Op)
	}
	retention.prunableOp.Store(prunableOp)
	return err
}

func (f *Feed) advancePrune(storeIndex int, target storage.ArchiveStore, committed *catalog.Catalog) error {
	prune := &f.archive.retention.prunes[storeIndex]
	listing := f.archive.getListing()
	if prune.base.HistoryID != listing.historyID && prune.searchedListing != listing {
		*prune = storePrune{searchedListing: listing}
		prune.base, prune.searchErr = f.findExpiredBase(storeIndex, target, committed)
	}
	if prune.base.Op == 0 || committed.GetFirstOp() <= prune.base.Op {
		return prune.searchErr
	}
	if prune.committedOp == 0 {
		prune.committedOp = max(f.getCompletedOp(), f.options.Source.Storage.Log.GetHead().Op)
	}
	// A cluster that is restored without the op of the prune would report the deleted ops as missing.
	if target.ArchivedOp < prune.committedOp && !target.IsFull {
		return nil
	}
	recorded, _ := committed.FindStore(target.Location)
	if err := storage.CheckStore(prune.base.Store, recorded); err != nil {
		return err
	}
	if _, err := prune.base.Store.ReadObject(prune.base.GetName(), 0, 0); archive.IsReadFailure(err) {
		return err
	} else if err != nil { // Another prune has passed the base, or the store was rolled back.
		delete(f.archive.retention.baseHeads, prune.base)
		*prune = storePrune{}
		return nil
	}
	return f.deleteObsoleteObjects(prune)
}

// findExpiredBase returns the newest intact base of a store that has reached the retention, and that the store's log
// continues without a gap. It returns zero if that makes no object obsolete.
func (f *Feed) findExpiredBase(
	storeIndex int, target storage.ArchiveStore, committed *catalog.Catalog,
) (archive.Base, error) {
	retention, listing := &f.archive.retention, f.archive.getListing()
	var expired archive.Base
	for _, base := range f.archive.getOwnStore(storeIndex).findBases(catalog.MaxOp) {
		// No majority has confirmed a checkpoint that precedes the catalog.
		if base.archived == nil || base.op <= committed.UncataloguedOp || base.op >= target.ArchivedOp {
			continue
		}
		head, err := retention.readBaseHead(*base.archived)
		if err != nil {
			return archive.Base{}, err
		} else if head.Op == 0 || storage.IsRestoreHeader(&head) { // A restore has its own start marker.
			continue
		} else if computeAge(head, f.getCompleted()) < f.options.ArchiveRetention {
			break
		}
		expired = *base.archived
	}
	history := listing.objects.GetHistory(listing.historyID).SelectStore(target.URL)
	if len(history.FindObjectsBefore(expired.Op)) == 0 {
		return archive.Base{}, nil
	}
	if err := history.CheckIsUnpinned(wire.ClusterID{}); err != nil {
		return archive.Base{}, err
	}
	err := history.VerifyBase(expired)
	if err == nil {
		err = objectstore.SyncObject(expired.Store, expired.GetName())
	}
	if err == nil {
		return expired, nil
	} else if errors.Is(err, storage.ErrCorrupt) {
		retention.baseHeads[expired] = wire.PrepareHeader{}
	} else if !archive.IsReadFailure(err) { // Another prune has deleted it.
		delete(retention.baseHeads, expired)
		err = nil
	}
	return archive.Base{}, err
}

func (f *Feed) deleteObsoleteObjects(prune *storePrune) error {
	base := prune.base
	if prune.obsolete == nil {
		history := f.archive.getListing().objects.GetHistory(base.HistoryID).SelectStore(base.Store.String())
		markers, err := history.RecordStart(base.Op, wire.ClusterID{})
		if err != nil {
			*prune = storePrune{searchedListing: f.archive.getListing(), searchErr: err}
			return err
		}
		prune.obsolete = append(history.FindObjectsBefore(base.Op), markers...)
		f.options.Logger.Info("pruning the archive", "store", base.Store.String(), "first_op", base.Op+1,
			"object_count", len(prune.obsolete))
	}
	for range min(len(prune.obsolete), maxPrunedObjectCount) {
		if err := errors.Join(archive.DeleteObjects(prune.obsolete[:1]), f.ctx.Err()); err != nil {
			return err
		}
		prune.obsolete = prune.obsolete[1:]
	}
	if len(prune.obsolete) > 0 {
		return nil
	}
	*prune = storePrune{}
	clear(f.archive.retention.baseHeads)
	_, err := f.archive.list()
	return err
}
