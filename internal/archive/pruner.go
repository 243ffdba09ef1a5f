package archive

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/lasterror"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// The uploader of a store applies Options.ArchiveRetention in three steps: it verifies an expired base of that store,
// commits the op after it as the first op, and deletes the objects before it. So each store suffices for a restore at
// any time, and two replicas may prune one store at once. See journal/3100-archive-p.md.
//
// It deletes only objects of the present history. An earlier one may belong to a cluster that still runs. It waits
// while the present history has an Pin.

const (
	// basesPerRetention is the number of checkpoints that are archived per Options.ArchiveRetention, at least.
	basesPerRetention = 8
	// maxPrunedObjectCount bounds the deletions in one store between two listings or uploads of a checkpoint.
	maxPrunedObjectCount = 1024
)

// pruner belongs to the goroutine that calls Manager.Maintain, except for prunableOp.
type pruner struct {
	manager *Manager
	options *Options
	// prunes has an element for each of Options.Archives.
	prunes []storePrune
	// erasures has an element for each of Options.Archives.
	erasures []storeErasure
	// baseHeads caches the heads of archived checkpoints. That of a corrupt one is zero.
	baseHeads map[Base]wire.PrepareHeader
	// pinnedListing is the last one for which each store has had its pins.
	pinnedListing *replicaListing
	// prunableOp is the highest op of the bases of prunes.
	prunableOp atomic.Uint64
	lastError  lasterror.Value
}

// storePrune is the progress of the prune of one store.
type storePrune struct {
	// base and searchErr are the result of findExpiredBase for searchedListing.
	base            Base
	searchErr       error
	searchedListing *replicaListing
	// committedOp is 0 until the catalog has the prune. It is then that op or a later one.
	committedOp uint64
	// obsolete is nil until the store has the start marker.
	obsolete []Object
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
func (p *pruner) readBaseHead(base Base) (wire.PrepareHeader, error) {
	head, isCached := p.baseHeads[base]
	if isCached {
		return head, nil
	}
	manifest, err := base.ReadManifest(base.Store)
	if IsReadFailure(err) {
		return head, err
	} else if err == nil {
		head, p.baseHeads[base] = manifest.Head, manifest.Head
	}
	return head, nil
}

// applyRetention follows Manager.maintainBases.
func (p *pruner) applyRetention() error {
	return p.lastError.Set(errors.Join(p.maintainPins(), p.advancePrunes()))
}

func (p *pruner) advancePrunes() (err error) {
	store := p.options.Source.Storage
	committed, isCurrent := store.Log.GetCatalog()
	if p.options.ArchiveRetention == 0 || !isCurrent || !committed.HasStarted() ||
		p.manager.getListing().historyID != store.GetHistoryID() {
		return nil
	}
	latest := store.Checkpoints.GetLatest()
	if latest == nil || p.options.isBaseDue(latest.Head, p.manager.execution.GetCompleted()) {
		p.options.RequestCheckpoint()
	}
	var prunableOp uint64
	for index, target := range store.Log.GetArchiveStores() {
		prune := &p.prunes[index]
		if recorded, _ := committed.FindStore(target.Location); recorded.ID.IsZero() || !target.IsUploader {
			*prune = storePrune{}
			continue
		}
		if pruneErr := cmp.Or(p.advancePrune(index, target, committed), p.advanceErasure(index)); pruneErr != nil {
			err = errors.Join(err, fmt.Errorf("prune %s: %w", target.URL, pruneErr))
		}
		prunableOp = max(prunableOp, prune.base.Op)
	}
	p.prunableOp.Store(prunableOp)
	return err
}

func (p *pruner) advancePrune(storeIndex int, target storage.ArchiveStore, committed *catalog.Catalog) error {
	prune := &p.prunes[storeIndex]
	listing := p.manager.getListing()
	if prune.base.HistoryID != listing.historyID && prune.searchedListing != listing {
		*prune = storePrune{searchedListing: listing}
		prune.base, prune.searchErr = p.findExpiredBase(storeIndex, target, committed)
	}
	if prune.base.Op == 0 || committed.GetFirstOp() <= prune.base.Op {
		return prune.searchErr
	}
	if prune.committedOp == 0 {
		prune.committedOp = max(p.manager.getCompletedOp(), p.options.Source.Storage.Log.GetHead().Op)
	}
	// A cluster that is restored without the op of the prune would report the deleted ops as missing.
	if target.ArchivedOp < prune.committedOp && !target.IsFull {
		return nil
	}
	recorded, _ := committed.FindStore(target.Location)
	if err := storage.CheckStore(prune.base.Store, recorded); err != nil {
		return err
	}
	if _, err := prune.base.Store.ReadObject(prune.base.GetName(), 0, 0); IsReadFailure(err) {
		return err
	} else if err != nil { // Another prune has passed the base, or the store was rolled back.
		delete(p.baseHeads, prune.base)
		*prune = storePrune{}
		return nil
	}
	return p.deleteObsoleteObjects(prune)
}

// findExpiredBase returns the newest intact base of a store that has reached the retention, and that the store's log
// continues without a gap. It returns zero if that makes no object obsolete.
func (p *pruner) findExpiredBase(
	storeIndex int, target storage.ArchiveStore, committed *catalog.Catalog,
) (Base, error) {
	listing := p.manager.getListing()
	var expired Base
	for _, base := range p.manager.getOwnStore(storeIndex).FindBases(catalog.MaxOp) {
		// No majority has confirmed a checkpoint that precedes the catalog.
		if base.Archived == nil || base.Op <= committed.UncataloguedOp || base.Op >= target.ArchivedOp {
			continue
		}
		head, err := p.readBaseHead(*base.Archived)
		if err != nil {
			return Base{}, err
		} else if head.Op == 0 || storage.IsRestoreHeader(&head) { // A restore has its own start marker.
			continue
		} else if computeAge(head, p.manager.execution.GetCompleted()) < p.options.ArchiveRetention {
			break
		}
		expired = *base.Archived
	}
	history := listing.objects.GetHistory(listing.historyID).SelectStore(target.URL)
	if len(history.FindObjectsBefore(expired.Op)) == 0 {
		return Base{}, nil
	}
	if err := history.CheckIsUnpinned(wire.ClusterID{}); err != nil {
		return Base{}, err
	}
	err := history.VerifyBase(expired)
	if err == nil {
		err = objectstore.SyncObject(expired.Store, expired.GetName())
	}
	if err == nil {
		return expired, nil
	} else if errors.Is(err, storage.ErrCorrupt) {
		p.baseHeads[expired] = wire.PrepareHeader{}
	} else if !IsReadFailure(err) { // Another prune has deleted it.
		delete(p.baseHeads, expired)
		err = nil
	}
	return Base{}, err
}

func (p *pruner) deleteObsoleteObjects(prune *storePrune) error {
	base := prune.base
	if prune.obsolete == nil {
		history := p.manager.getListing().objects.GetHistory(base.HistoryID).SelectStore(base.Store.String())
		markers, err := history.RecordStart(base.Op, wire.ClusterID{})
		if err != nil {
			*prune = storePrune{searchedListing: p.manager.getListing(), searchErr: err}
			return err
		}
		prune.obsolete = append(history.FindObjectsBefore(base.Op), markers...)
		p.options.Logger.Info("pruning the archive", "store", base.Store.String(), "first_op", base.Op+1,
			"object_count", len(prune.obsolete))
	}
	for range min(len(prune.obsolete), maxPrunedObjectCount) {
		if err := errors.Join(DeleteObjects(prune.obsolete[:1]), p.manager.ctx.Err()); err != nil {
			return err
		}
		prune.obsolete = prune.obsolete[1:]
	}
	if len(prune.obsolete) > 0 {
		return nil
	}
	*prune = storePrune{}
	clear(p.baseHeads)
	_, err := p.manager.list()
	return err
}
