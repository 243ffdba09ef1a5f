package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A pruned store replays its first ops from one checkpoint. If that is corrupt or deleted, and no other store has
// supplied it, the log may still have the pruned ops before it. See journal/10121-rebuilt-base.md.

// rebuildBase computes that checkpoint again, and stores it only if it has the state hash that the log has confirmed.
func (f *refiller) rebuildBase(storeIndex int) error {
	if _, isLost := f.findLostBase(storeIndex); !isLost {
		return nil
	}
	listing, err := f.manager.list() // The last listing may have overlapped a prune.
	lost, isLost := f.findLostBase(storeIndex)
	if err != nil || !isLost {
		return err
	}
	expectedHash, err := f.findConfirmedHash(lost.Op)
	if err != nil {
		return err
	}
	err = f.manager.execution.ReplayState(lost.Op, func(state *replay.State) error {
		manifest, readStored := storage.EncodeState(f.options.Source.ClusterID, state.Head, listDirtyChunks(state),
			state.Store.GetChunk)
		if manifest.StateHash != expectedHash {
			return fmt.Errorf("the replay of op %d has state hash %s, expected %s", lost.Op, manifest.StateHash,
				expectedHash)
		}
		lost.LogOffset = state.Head.Offset
		base := listing.log.FindUnusedName(f.options.Archives[storeIndex], lost)
		own := f.options.Source.Storage.Log.GetArchiveStores()[storeIndex]
		if err := storage.CheckStore(base.Store, catalog.Store{Location: own.Location, ID: own.ID}); err != nil {
			return err
		}
		return base.Store.CreateObject(base.GetName(), func(writer io.Writer) error {
			return manifest.WriteArchived(f.manager.ctx, writer, readStored, f.options.ArchiveBytesPerSecond)
		})
	})
	if err == nil {
		f.options.Logger.Warn("rebuilt an archived checkpoint from the log", "store",
			f.options.Archives[storeIndex].String(), "op", lost.Op)
	} else if !errors.Is(err, fs.ErrExist) { // Otherwise another replica has rebuilt it.
		return err
	}
	_, err = f.manager.list()
	return err
}

// findLostBase returns the checkpoint at which a store was pruned, without its LogOffset, if the first op is replayable
// only from an earlier state of the data directory. It does not block.
func (f *refiller) findLostBase(storeIndex int) (lost storage.ArchivedCheckpoint, isLost bool) {
	listing := f.manager.getListing()
	gaps, isKnown := f.manager.findStoreGaps(storeIndex)
	extent, _ := f.manager.GetExtent()
	if !isKnown || listing != f.manager.getListing() ||
		len(listing.own[storeIndex].stored.FindBases(extent.FirstOp)) > 0 {
		return lost, false
	}
	lost = storage.ArchivedCheckpoint{HistoryID: listing.historyID, Op: listing.own[storeIndex].startOp}
	for _, object := range f.manager.damaged.findObjects(listing, f.options.Archives[storeIndex].String()) {
		if base := object.base; base.Store != nil && lost.Op <= base.Op && base.Op < extent.FirstOp {
			lost.HistoryID, lost.Op = base.HistoryID, base.Op // It may be that of a history before a fork.
		}
	}
	lost.ReplicaIndex = f.options.Source.Storage.Log.GetReplicaIndex()
	bases := gaps.present.FindBases(extent.FirstOp)
	return lost, lost.Op < extent.FirstOp && len(bases) > 0 && bases[len(bases)-1].Op < lost.Op
}

// findConfirmedHash reads the log after op up to the confirmation of that checkpoint.
func (f *refiller) findConfirmedHash(op uint64) (wire.Checksum, error) {
	source := f.options.Source
	_, committedOp, err := source.GetCommittedRange()
	for nextOp, confirmedOp := op+1, uint64(0); err == nil && nextOp <= committedOp && confirmedOp < op; {
		var prepares []*wire.Prepare
		prepares, err = source.ReadCommitted(f.manager.ctx, nextOp, committedOp)
		for _, prepare := range prepares {
			if nextOp++; !prepare.HasSystemOp() {
				continue
			}
			if logged, _ := system.ParseOp(prepare.GetSystemOp()); logged.ConfirmCheckpoint != nil {
				if confirmedOp = logged.ConfirmCheckpoint.Op; confirmedOp == op {
					return logged.ConfirmCheckpoint.StateHash, nil
				}
			}
		}
	}
	return wire.Checksum{}, cmp.Or(err, fmt.Errorf("the log has no confirmation of the checkpoint at op %d", op))
}

func listDirtyChunks(state *replay.State) (chunkIDs []uint64) {
	snapshot := state.Store.BeginSnapshot()
	defer snapshot.Finish(true)
	// Only a concurrent writer can abandon a snapshot, and the state hash covers an omitted chunk.
	_ = snapshot.ForEachDirtyChunk(func(id uint64, _ []byte) error {
		chunkIDs = append(chunkIDs, id)
		return nil
	})
	return chunkIDs
}
