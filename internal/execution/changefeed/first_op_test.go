package changefeed

import (
	"errors"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// readOldestAfterListing returns the error of a stream from the oldest op.
func (f *fixture) readOldestAfterListing() error {
	_, err := f.feed.archive.list()
	require.NoError(f.t, err)
	f.feed.Maintain()
	_, err = f.readToEnd(changestream.FromOldest)
	return err
}

func TestStreamFromOldestFailsUntilTheEarlierOpsAreGivenUp(t *testing.T) {
	createStartMarker := func(f *fixture, directory vfs.FileSystem, op uint64) {
		marker := storage.StartMarker{HistoryID: f.Source.Storage.GetHistoryID(), Op: op}
		require.NoError(f.t, marker.CreateFile(directory))
	}
	// Each function gives up the ops before op.
	for name, giveUpOps := range map[string]func(f *fixture, op uint64){
		"prune": func(f *fixture, op uint64) { createStartMarker(f, f.archive, op-1) },
		"prune in the directory of a peer": func(f *fixture, op uint64) {
			f.feed.options.PeerArchives = []vfs.FileSystem{vfs.NewArchiveFileSystem(f.t.TempDir())}
			createStartMarker(f, f.feed.options.PeerArchives[0], op-1)
		},
		"report of a peer": func(f *fixture, op uint64) { f.feed.options.GetPeerFirstOp = func() uint64 { return op } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureWithUnknownArchive(t)
			f.reopenKeepingUnarchivedOps()
			require.ErrorText(t, f.readOldestAfterListing(), storage.FirstOpMarkerName)
			firstOp := f.feed.GetStatus().UnconfirmedFirstOp
			f.requireStream(firstOp)
			giveUpOps(f, firstOp-1)
			require.ErrorText(t, f.readOldestAfterListing(), storage.FirstOpMarkerName)
			giveUpOps(f, firstOp)
			require.NoError(t, f.readOldestAfterListing())
			f.reopenKeepingUnarchivedOps()
			require.NoError(t, f.readOldestAfterListing())
			if actual := f.feed.GetStatus().ConfirmedFirstOp; actual != firstOp {
				t.Errorf("the confirmed first op is %d, expected %d", actual, firstOp)
			}
		})
	}
}

func TestMarkerOfTheOperatorAppliesUntilTheArchiveMoves(t *testing.T) {
	f, _ := newFixtureWithUnknownArchive(t)
	f.reopenKeepingUnarchivedOps()
	require.NoError(t, storage.CreateEmptyFile(f.FileSystem, storage.FirstOpMarkerName))
	require.NoError(t, f.readOldestAfterListing())
	f.archive = vfs.NewArchiveFileSystem(t.TempDir())
	f.reopenKeepingUnarchivedOps()
	require.ErrorText(t, f.readOldestAfterListing(), storage.FirstOpMarkerName)
}

func TestOperatorMayDeleteTheFilesThatAReplicaHasListed(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(1, true)
	f.reopenKeepingUnarchivedOps()
	require.NoError(t, f.readOldestAfterListing())
	files, err := storage.ListArchive(f.archive)
	require.NoError(t, errors.Join(err, f.archive.Remove(files[0].GetName())))
	f.reopenKeepingUnarchivedOps()
	require.NoError(t, f.readOldestAfterListing())
	if oldestOp := f.feed.GetOldestOp(); oldestOp == 1 {
		t.Fatal("the oldest op is 1 after the deletion of its file")
	}
}

func TestFirstOpIsConfirmedBeforeTheNextMaintenance(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(1, true)
	f.reopenKeepingUnarchivedOps()
	_, err := f.feed.archive.list()
	require.NoError(t, err)
	if !f.feed.IsFirstOpConfirmed() {
		t.Fatal("the first op is unconfirmed after a listing that has op 1")
	}
}

func TestPruneOfAPredecessorConfirmsTheFirstOp(t *testing.T) {
	f, _ := newFixtureWithUnknownArchive(t)
	store := f.Source.Storage
	marker := storage.StartMarker{HistoryID: store.GetHistoryID(), Op: f.feed.GetOldestOp() - 1}
	require.NoError(t, marker.CreateFile(f.archive))
	successorID := wire.NewHistoryID(1, marker.HistoryID, f.State.Head.Checksum)
	require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
	f.reopenKeepingUnarchivedOps()
	require.NoError(t, f.readOldestAfterListing())
}

// A restore copies the files of the earlier history, with its start marker, only to the directory of one replica.
func TestPruneInTheDirectoryOfAPeerMakesAnEarlierArchiveUnnecessary(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	require.NoError(t, os.RemoveAll(earlierPath))
	f.removeArchiveRecords()
	f.restartAfterPowerLoss()
	require.ErrorText(t, f.readOldestAfterListing(), earlierPath)
	peerArchive := vfs.NewArchiveFileSystem(t.TempDir())
	marker := storage.StartMarker{HistoryID: f.Source.Storage.GetHistoryID(), Op: f.State.Head.Op}
	require.NoError(t, marker.CreateFile(peerArchive))
	f.feed.options.PeerArchives = []vfs.FileSystem{peerArchive}
	require.NoError(t, f.readOldestAfterListing())
}
