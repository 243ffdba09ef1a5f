package changefeed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// findUnarchivedBases returns the checkpoints of the data directory without which some ops of this replica's archive
// could not be replayed: after a restore, a gap, the addition of the archive, the deletion of old files, or the
// corruption of a checkpoint. The peers' archives do not count, since they may be lost. It does not block.
func (a *feedArchive) findUnarchivedBases() (manifests []*storage.Manifest) {
	for index := range a.options.Archives {
		manifests = append(manifests, a.findMissingBases(a.getOwnStore(index))...)
	}
	return manifests
}

func (a *feedArchive) getOwnStore(index int) ownStore {
	if own := a.getListing().own; own != nil {
		return own[index]
	}
	return ownStore{}
}

// findMissingBases is findUnarchivedBases for one store.
func (a *feedArchive) findMissingBases(own ownStore) (manifests []*storage.Manifest) {
	checkpoints := a.options.Source.Storage.Checkpoints
	if committed, isCurrent := a.options.Source.Storage.Log.GetCatalog(); isCurrent { // It may be a copy's marker.
		own.startOp = min(own.startOp, committed.GetMaxPrunedOp())
	}
	own.bases = slices.DeleteFunc(slices.Clone(own.bases), func(base replayBase) bool {
		return base.archived != nil && a.damaged.hasObject(storedObject{base: *base.archived})
	})
	if own.ranges == nil { // An unlisted store may hold any op and no base.
		own.ranges = []catalog.OpRange{newOpenRange(1)}
	}
	for _, manifest := range append(checkpoints.GetRetained(), checkpoints.GetLatest()) {
		if manifest == nil || manifest.Head.Op < own.startOp || len(own.findBases(manifest.Head.Op+1)) > 0 {
			continue
		}
		extended := own.join(coverage{bases: []replayBase{{op: manifest.Head.Op}}})
		if len(extended.findBases(manifest.Head.Op+1)) > 0 {
			manifests, own.coverage = append(manifests, manifest), extended
		}
	}
	return manifests
}

func (a *feedArchive) archiveBases(ctx context.Context, latest *storage.Manifest) (err error) {
	for index, store := range a.options.Source.Storage.Log.GetArchiveStores() {
		if !store.ID.IsZero() && a.getOwnStore(index).ranges != nil {
			err = errors.Join(err, a.uploadBases(ctx, index, latest, store.IsUploader), a.markPrunedStart(index))
		}
	}
	return err
}

// markPrunedStart gives a store that began after a prune, or missed it, the marker of its base. The catalog of an
// earlier backup lacks that prune, so only the marker explains the absent ops to its readers. An earlier history gets
// none, since its cluster may still run and require those ops.
func (a *feedArchive) markPrunedStart(storeIndex int) error {
	listing, store := a.getListing(), a.options.Archives[storeIndex]
	bases := listing.own[storeIndex].stored.findBases(listing.committed.GetFirstOp())
	if len(bases) == 0 || bases[0].archived == nil || bases[0].archived.HistoryID != listing.historyID {
		return nil
	}
	marker := storage.StartMarker{HistoryID: bases[0].archived.HistoryID, Op: bases[0].op}
	isPresent := listing.objects.GetHistory(marker.HistoryID).SelectStore(store.String()).StartOp >= marker.Op
	isComplete := func(ops catalog.OpRange) bool { return ops.FirstOp == 1 && ops.LastOp >= marker.Op }
	if isPresent || slices.ContainsFunc(listing.own[storeIndex].stored.ranges, isComplete) {
		return nil
	}
	own := a.options.Source.Storage.Log.GetArchiveStores()[storeIndex]
	err := storage.CheckStore(store, catalog.Store{Location: own.Location, ID: own.ID})
	if err == nil {
		err = marker.CreateFile(store)
	}
	if err == nil {
		_, err = a.list()
	}
	return err
}

// uploadBases uploads the result of findMissingBases. Otherwise the store's uploader uploads latest if a replay up to
// it would be long, or if the retention needs it.
func (a *feedArchive) uploadBases(
	ctx context.Context, storeIndex int, latest *storage.Manifest, isUploader bool,
) error {
	store, manifests := a.options.Source.Storage, a.findMissingBases(a.getOwnStore(storeIndex))
	if len(manifests) == 0 && isUploader && a.isFarFromBase(storeIndex, latest) {
		manifests = append(manifests, latest)
	}
	// A restored checkpoint that no op follows yet may not be the one from which the history begins.
	log := store.Log.GetStatus()
	manifests = slices.DeleteFunc(manifests, func(manifest *storage.Manifest) bool {
		return log.OldestOp > manifest.Head.Op && log.HeadOp <= manifest.Head.Op
	})
	for _, manifest := range manifests {
		// Before wire.RulesVersion4 a stored checkpoint can have results that no majority has computed.
		if manifest.Head.Op > a.getLimitOp() || !store.Checkpoints.Pin(manifest) {
			continue
		}
		base := archive.Base{ArchivedCheckpoint: store.NameCheckpoint(manifest), Store: a.options.Archives[storeIndex]}
		for a.damaged.hasObject(storedObject{base: base}) {
			base.ReplicaIndex++
		}
		err := store.ArchiveCheckpointAs(ctx, manifest, base.ArchivedCheckpoint, base.Store,
			a.options.ArchiveBytesPerSecond)
		store.Checkpoints.Unpin(manifest)
		if errors.Is(err, storage.ErrCorrupt) { // The next call takes a later one.
			err = errors.Join(err, store.Checkpoints.Release(manifest))
		}
		if err != nil {
			return fmt.Errorf("archive the checkpoint at op %d: %w", manifest.Head.Op, err)
		}
		if _, err := a.list(); err != nil {
			return err
		}
	}
	return nil
}

// isFarFromBase reports whether archivedCheckpointSpacing, or the interval of Options.isBaseDue, lies between latest
// and the last base of a store.
func (a *feedArchive) isFarFromBase(storeIndex int, latest *storage.Manifest) bool {
	bases := a.getOwnStore(storeIndex).findBases(latest.Head.Op + 1)
	if len(bases) == 0 {
		return false
	}
	var baseOffset uint64
	var baseHead wire.PrepareHeader
	if archived := bases[len(bases)-1].archived; archived != nil {
		if baseOffset = archived.LogOffset; a.options.ArchiveRetention > 0 {
			baseHead, _ = a.retention.readBaseHead(*archived) // An unreadable base needs a successor too.
		}
	}
	if latest.Head.Op > bases[len(bases)-1].op && a.options.isBaseDue(baseHead, latest.Head) {
		return true
	}
	_, storedSize := latest.SumChunkSizes()
	return latest.Head.Offset > baseOffset+archivedCheckpointSpacing*uint64(storedSize)
}

// archiveBasesAtClose gives the ops that the log archives at its close their base.
func (a *feedArchive) archiveBasesAtClose() error {
	if a.listing.Load() == nil || len(a.findUnarchivedBases()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), objectstore.CloseTimeout)
	defer cancel()
	return a.maintain(ctx, false)
}
