package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// forkAndRecycleLog returns the ID of the ended history.
func (f *catalogFixture) forkAndRecycleLog() (parentID wire.HistoryID) {
	store, head := f.Source.Storage, f.State.Head.GetPosition()
	parentID = store.GetHistoryID()
	metadata := storage.Metadata{WasVerified: true, HistoryID: wire.NewForkHistoryID(1, parentID, 0)}
	metadata.ForkRecord.AddFork(wire.Fork{ParentID: parentID, Head: head, Common: head})
	require.NoError(f.t, store.WriteMetadata(metadata))
	f.RecycleOp(head.Op+20, true)
	return parentID
}

// renameFilesToPresentHistory makes it look as if the fork had archived the files that begin by lastOp.
func (f *catalogFixture) renameFilesToPresentHistory(lastOp uint64) {
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(f.t, err)
	for _, file := range files {
		prepares := f.Prepares[file.FirstOp-1 : file.LastOp]
		if renamed := storage.NewArchiveFile(f.Source.Storage.GetHistoryID(), prepares); file.FirstOp <= lastOp {
			require.NoError(f.t, f.Archive.Remove(file.GetName()))
			require.NoError(f.t, renamed.Upload(f.GetStore(), storage.ArchiveOrigin{}, prepares, nil))
		}
	}
}

func TestStoreNeedsNoOtherOneToFindItsFirstCheckpoint(t *testing.T) {
	f := newCatalogFixture(t)
	op := f.pruneFiles()
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
	f.forkAndRecycleLog()
	peerPath := f.copyStore()
	f.renameFilesToPresentHistory(catalog.MaxOp)
	f.manager.options.PeerArchives = []objectstore.Store{objectstore.Open(peerPath)}
	f.commitDueEdits()
	if status := f.Feed.GetStatus().Stores[0]; len(status.MissingRanges) == 0 {
		t.Fatalf("the status is %+v, although only another store has a file of the first checkpoint's history", status)
	}
	f.refillFromPeers()
	require.NoError(t, os.RemoveAll(peerPath))
	f.restartReplica()
	f.requireWholeLog(op + 1)
}

func TestPruneOfAForkHidesNoOpThatOnlyItsParentHasArchived(t *testing.T) {
	f := newCatalogFixture(t)
	op := f.pruneFiles()
	f.RecycleOp(f.State.Head.Op, true)
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
	parentID := f.forkAndRecycleLog()
	f.renameFilesToPresentHistory(op + 1)
	marker := storage.StartMarker{HistoryID: f.Source.Storage.GetHistoryID(), Op: op}
	require.NoError(t, marker.CreateFile(f.GetStore()))
	if paths, _ := filepath.Glob(filepath.Join(f.Archive.String(), parentID.String()+"*.archive")); len(paths) == 0 {
		t.Fatalf("the store has no file of history %s", parentID)
	}
	f.restartReplica()
	f.requireWholeLog(op + 1)
}
