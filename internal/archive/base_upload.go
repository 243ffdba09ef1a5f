package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// FindUnarchivedBases returns the checkpoints of the data directory without which some ops of this replica's archive
// could not be replayed: after a restore, a gap, the addition of the archive, the deletion of old files, or the
// corruption of a checkpoint. The peers' archives do not count, since they may be lost. It does not block.
func (m *Manager) FindUnarchivedBases() (manifests []*storage.Manifest) {
	for index := range m.options.Archives {
		manifests = append(manifests, m.findMissingBases(m.getOwnStore(index))...)
	}
	return manifests
}

func (m *Manager) getOwnStore(index int) ownStore {
	if own := m.getListing().own; own != nil {
		return own[index]
	}
	return ownStore{}
}

// findMissingBases is FindUnarchivedBases for one store.
func (m *Manager) findMissingBases(own ownStore) (manifests []*storage.Manifest) {
	checkpoints := m.options.Source.Storage.Checkpoints
	if committed, isCurrent := m.options.Source.Storage.Log.GetCatalog(); isCurrent { // It may be a copy's marker.
		own.startOp = min(own.startOp, committed.GetMaxPrunedOp())
	}
	own.Bases = slices.DeleteFunc(slices.Clone(own.Bases), func(base ReplayBase) bool {
		return base.Archived != nil && m.damaged.hasObject(storedObject{base: *base.Archived})
	})
	if own.Ranges == nil { // An unlisted store may hold any op and no base.
		own.Ranges = []catalog.OpRange{newOpenRange(1)}
	}
	for _, manifest := range append(checkpoints.GetRetained(), checkpoints.GetLatest()) {
		if manifest == nil || manifest.Head.Op < own.startOp || len(own.FindBases(manifest.Head.Op+1)) > 0 {
			continue
		}
		extended := own.Join(Coverage{Bases: []ReplayBase{{Op: manifest.Head.Op}}})
		if len(extended.FindBases(manifest.Head.Op+1)) > 0 {
			manifests, own.Coverage = append(manifests, manifest), extended
		}
	}
	return manifests
}

func (m *Manager) archiveBases(ctx context.Context, latest *storage.Manifest) (err error) {
	for index, store := range m.options.Source.Storage.Log.GetArchiveStores() {
		if !store.ID.IsZero() && m.getOwnStore(index).Ranges != nil {
			err = errors.Join(err, m.uploadBases(ctx, index, latest, store.IsUploader), m.markPrunedStart(index))
		}
	}
	return err
}

// markPrunedStart gives a store that began after a prune, or missed it, the marker of its base. The catalog of an
// earlier backup lacks that prune, so only the marker explains the absent ops to its readers. An earlier history gets
// none, since its cluster may still run and require those ops.
func (m *Manager) markPrunedStart(storeIndex int) error {
	listing, store := m.getListing(), m.options.Archives[storeIndex]
	bases := listing.own[storeIndex].stored.FindBases(listing.committed.GetFirstOp())
	if len(bases) == 0 || bases[0].Archived == nil || bases[0].Archived.HistoryID != listing.historyID {
		return nil
	}
	marker := storage.StartMarker{HistoryID: bases[0].Archived.HistoryID, Op: bases[0].Op}
	isPresent := listing.objects.GetHistory(marker.HistoryID).SelectStore(store.String()).StartOp >= marker.Op
	isComplete := func(ops catalog.OpRange) bool { return ops.FirstOp == 1 && ops.LastOp >= marker.Op }
	if isPresent || slices.ContainsFunc(listing.own[storeIndex].stored.Ranges, isComplete) {
		return nil
	}
	own := m.options.Source.Storage.Log.GetArchiveStores()[storeIndex]
	err := storage.CheckStore(store, catalog.Store{Location: own.Location, ID: own.ID})
	if err == nil {
		err = marker.CreateFile(store)
	}
	if err == nil {
		_, err = m.list()
	}
	return err
}

// uploadBases uploads the result of findMissingBases. Otherwise the store's uploader uploads latest if a replay up to
// it would be long, or if the retention needs it.
func (m *Manager) uploadBases(
	ctx context.Context, storeIndex int, latest *storage.Manifest, isUploader bool,
) error {
	store, manifests := m.options.Source.Storage, m.findMissingBases(m.getOwnStore(storeIndex))
	if len(manifests) == 0 && isUploader && m.isFarFromBase(storeIndex, latest) {
		manifests = append(manifests, latest)
	}
	// A restored checkpoint that no op follows yet may not be the one from which the history begins.
	log := store.Log.GetStatus()
	manifests = slices.DeleteFunc(manifests, func(manifest *storage.Manifest) bool {
		return log.OldestOp > manifest.Head.Op && log.HeadOp <= manifest.Head.Op
	})
	for _, manifest := range manifests {
		// Before wire.RulesVersion4 a stored checkpoint can have results that no majority has computed.
		if manifest.Head.Op > m.execution.GetLimitOp() || !store.Checkpoints.Pin(manifest) {
			continue
		}
		base := Base{ArchivedCheckpoint: store.NameCheckpoint(manifest), Store: m.options.Archives[storeIndex]}
		for m.damaged.hasObject(storedObject{base: base}) {
			base.ReplicaIndex++
		}
		err := store.ArchiveCheckpointAs(ctx, manifest, base.ArchivedCheckpoint, base.Store,
			m.options.ArchiveBytesPerSecond)
		store.Checkpoints.Unpin(manifest)
		if errors.Is(err, storage.ErrCorrupt) { // The next call takes a later one.
			err = errors.Join(err, store.Checkpoints.Release(manifest))
		}
		if err != nil {
			return fmt.Errorf("archive the checkpoint at op %d: %w", manifest.Head.Op, err)
		}
		if _, err := m.list(); err != nil {
			return err
		}
	}
	return nil
}

// isFarFromBase reports whether archivedCheckpointSpacing, or the interval of Options.isBaseDue, lies between latest
// and the last base of a store.
func (m *Manager) isFarFromBase(storeIndex int, latest *storage.Manifest) bool {
	bases := m.getOwnStore(storeIndex).FindBases(latest.Head.Op + 1)
	if len(bases) == 0 {
		return false
	}
	var baseOffset uint64
	var baseHead wire.PrepareHeader
	if archived := bases[len(bases)-1].Archived; archived != nil {
		if baseOffset = archived.LogOffset; m.options.ArchiveRetention > 0 {
			baseHead, _ = m.pruner.readBaseHead(*archived) // An unreadable base needs a successor too.
		}
	}
	if latest.Head.Op > bases[len(bases)-1].Op && m.options.isBaseDue(baseHead, latest.Head) {
		return true
	}
	_, storedSize := latest.SumChunkSizes()
	return latest.Head.Offset > baseOffset+archivedCheckpointSpacing*uint64(storedSize)
}

// archiveBasesAtClose gives the ops that the log archives at its close their base.
func (m *Manager) archiveBasesAtClose() error {
	if m.listing.Load() == nil || len(m.FindUnarchivedBases()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), objectstore.CloseTimeout)
	defer cancel()
	return m.maintainBases(ctx, false)
}
