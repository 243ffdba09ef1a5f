package changefeed

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// indexPeer answers only ListArchivedLog.
type indexPeer struct {
	directoryPeer
	index changestream.ArchiveIndex
	err   error
}

func (p *indexPeer) ListArchivedLog(context.Context) (changestream.ArchiveIndex, error) {
	return p.index, p.err
}

func (*indexPeer) String() string { return "replica-1" }

func TestFirstStoreGivesUpNoOpThatAPeerCanArchive(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.Source.Storage.Log.SetCatalog(&catalog.Catalog{}, true)
	f.Source.Storage.Log.FlushArchive()
	own, err := f.feed.ListArchivedLog()
	if require.NoError(t, err); own.FirstOp != oldestOp {
		t.Fatalf("the index starts at op %d, expected %d", own.FirstOp, oldestOp)
	}
	peer := &indexPeer{index: own}
	f.feed.options.ConnectPeers = func() ([]ArchivePeer, func()) { return []ArchivePeer{peer}, func() {} }
	for peerOp, expectedOp := range map[uint64]uint64{0: oldestOp, 1: 1, 2: 2, oldestOp + 1: oldestOp} {
		peer.index.FirstOp = peerOp
		f.requireArchiveStart(expectedOp)
	}
}

// Waiting for the peer would leave the store unrecorded, and giving nothing up would report recycled ops as missing.
func TestKnownBugFirstStoreGivesUpTheOpsOfASilentLongerLog(t *testing.T) {
	f, _ := newFixtureWithLateArchive(t)
	f.Source.Storage.Log.SetCatalog(&catalog.Catalog{}, true)
	f.Source.Storage.Log.FlushArchive()
	peer := &indexPeer{index: changestream.ArchiveIndex{FirstOp: 1}, err: os.ErrDeadlineExceeded}
	f.feed.options.ConnectPeers = func() ([]ArchivePeer, func()) { return []ArchivePeer{peer}, func() {} }
	edit, err := f.feed.findExtentEdit()
	require.NoError(t, err) // The store is recorded at once.
	var violation error
	if edit.AddStore.FirstOp > peer.index.FirstOp {
		violation = fmt.Errorf("the ops before op %d are given up", edit.AddStore.FirstOp)
	}
	knownbug.ExpectFailure(t, violation)
}

func (f *fixture) requireArchiveStart(expectedOp uint64) {
	f.t.Helper()
	edit, err := f.feed.findExtentEdit()
	if require.NoError(f.t, err); edit.AddStore.FirstOp != expectedOp {
		f.t.Errorf("the store starts at op %d, expected %d", edit.AddStore.FirstOp, expectedOp)
	}
}

func TestFirstStoreOfAShortLogGivesUpNoOpBesideASilentPeer(t *testing.T) {
	f := newArchivingFixture(t, 1, 2<<20, vfs.NewMemoryFileSystem(512, 1))
	f.commitCheckpoints(1)
	f.Source.Storage.Log.FlushArchive() // These ops become a stale part of the store.
	f.commitPrepares(5)
	log := f.Source.Storage.Log
	head := f.WriteCheckpoint().Head
	require.NoError(t, log.Reset(head))
	f.commitPrepares(1)
	log.SetCatalog(&catalog.Catalog{}, true)
	log.FlushArchive()
	own, err := f.feed.ListArchivedLog()
	if require.NoError(t, err); own.HasRecycled || own.FirstOp != head.Op+1 {
		t.Fatalf("the index is %+v, expected a log from op %d that has not recycled", own, head.Op+1)
	}
	silent, answering := &indexPeer{err: os.ErrDeadlineExceeded}, &indexPeer{index: own}
	f.feed.options.ConnectPeers = func() ([]ArchivePeer, func()) { return []ArchivePeer{silent, answering}, func() {} }
	f.requireArchiveStart(0)
	answering.index.HasRecycled = true
	f.requireArchiveStart(own.FirstOp)
}

// A returning replica has uploaded its stale log, and the catalog has given up the ops through the hole after it.
func TestOldestFollowsAHoleOfOpsThatAreGivenUp(t *testing.T) {
	late, oldestOp := newFixtureWithLateArchive(t)
	f, stale := &catalogFixture{fixture: late}, late.Prepares[:1]
	file := storage.NewArchiveFile(f.Source.Storage.GetHistoryID(), stale)
	require.NoError(t, file.Upload(f.getStore(), storage.ArchiveOrigin{}, stale, nil))
	f.commitDueEdits()
	status := f.describeOldest()
	if status.OldestOp != oldestOp || !slices.Equal(status.EarlierRanges, [][2]uint64{{1, 1}}) {
		t.Fatalf("the status is %+v, expected op 1 and, without a link to it, the ops from %d", status, oldestOp)
	}
}
