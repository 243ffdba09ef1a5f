package archive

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
	own, err := f.manager.ListArchivedLog()
	if require.NoError(t, err); own.FirstOp != oldestOp {
		t.Fatalf("the index starts at op %d, expected %d", own.FirstOp, oldestOp)
	}
	peer := &indexPeer{index: own}
	f.manager.options.ConnectPeers = func() ([]Peer, func()) { return []Peer{peer}, func() {} }
	for peerOp, expectedOp := range map[uint64]uint64{0: 0, 1: 1, 2: 2, oldestOp + 1: oldestOp} {
		peer.index.FirstOp = peerOp // It is 0 until the peer has caught up.
		f.requireArchiveStart(expectedOp)
	}
	peer.index.FirstOp, peer.index.Stores = 0, nil // A peer without an archive.
	f.requireArchiveStart(oldestOp)
	peer.index.HasRecycled = false // It may have every op, and get its store next.
	f.requireArchiveStart(0)
}

func TestFirstStoreGivesUpNoOpUntilASilentPeerAnswers(t *testing.T) {
	for name, peerOp := range map[string]uint64{"whole log": 1, "longer log": 2, "shorter log": catalog.MaxOp} {
		t.Run(name, func(t *testing.T) {
			f, oldestOp := newFixtureWithLateArchive(t)
			log, committed := f.Source.Storage.Log, &catalog.Catalog{}
			log.SetCatalog(committed, true)
			log.FlushArchive()
			index, err := f.manager.ListArchivedLog()
			require.NoError(t, err)
			index.FirstOp = peerOp
			peer := &indexPeer{index: index, err: os.ErrDeadlineExceeded}
			f.manager.options.ConnectPeers = func() ([]Peer, func()) { return []Peer{peer}, func() {} }
			requireFirstRequiredOp := func(expectedOp uint64) {
				t.Helper()
				for range 3 {
					edit, err := f.manager.editor.findExtentEdit()
					if require.NoError(t, err); edit != nil {
						edited := committed.Clone()
						require.NoError(t, edited.Apply(*edit, log.GetHead().Op+1))
						committed = &edited
						log.SetCatalog(committed, true)
					}
					f.manager.RefillStores(f.manager.options.ConnectPeers)
				}
				if len(committed.Stores) != 1 || committed.GetRequiredRanges()[0].FirstOp != expectedOp {
					t.Fatalf("the catalog is %+v, expected one store and the ops from %d", committed, expectedOp)
				}
			}
			requireFirstRequiredOp(1) // The store is recorded at once.
			peer.err = nil
			requireFirstRequiredOp(min(peerOp, oldestOp))
		})
	}
}

func (f *fixture) requireArchiveStart(expectedOp uint64) {
	f.t.Helper()
	edit, err := f.manager.editor.findExtentEdit()
	if require.NoError(f.t, err); edit.AddStore.FirstOp != expectedOp {
		f.t.Errorf("the store starts at op %d, expected %d", edit.AddStore.FirstOp, expectedOp)
	}
}

func TestFirstStoreOfAShortLogGivesUpNoOpBesideASilentPeer(t *testing.T) {
	f := newArchivingFixture(t, 1, 2<<20, vfs.NewMemoryFileSystem(512, 1))
	f.CommitCheckpoints(1)
	f.Source.Storage.Log.FlushArchive() // These ops become a stale part of the store.
	f.CommitPrepares(5)
	log := f.Source.Storage.Log
	head := f.WriteCheckpoint().Head
	require.NoError(t, log.Reset(head))
	f.CommitPrepares(1)
	log.SetCatalog(&catalog.Catalog{}, true)
	log.FlushArchive()
	own, err := f.manager.ListArchivedLog()
	if require.NoError(t, err); own.HasRecycled || own.FirstOp != head.Op+1 {
		t.Fatalf("the index is %+v, expected a log from op %d that has not recycled", own, head.Op+1)
	}
	silent, answering := &indexPeer{err: os.ErrDeadlineExceeded}, &indexPeer{index: own}
	f.manager.options.ConnectPeers = func() ([]Peer, func()) { return []Peer{silent, answering}, func() {} }
	f.requireArchiveStart(0)
	if op := f.manager.editor.deferredStart.maxOp.Load(); op != 0 {
		t.Errorf("the ops before op %d may be given up later, although no retention has dropped them", op)
	}
	requireDeferredStart := func() {
		t.Helper()
		f.requireArchiveStart(0)
		if op := f.manager.editor.deferredStart.maxOp.Load(); op != own.FirstOp {
			t.Errorf("the deferred start is op %d, expected %d", op, own.FirstOp)
		}
	}
	answering.index.HasRecycled = true
	requireDeferredStart()
	// Every disk has been replaced since the last recycling, and one replica has yet to get its store.
	answering.index.HasRecycled = false
	silent.index, silent.err = changestream.ArchiveIndex{HistoryID: own.HistoryID}, nil
	requireDeferredStart()
}

// A returning replica has uploaded its stale log, and the catalog has given up the ops through the hole after it.
func TestOldestFollowsAHoleOfOpsThatAreGivenUp(t *testing.T) {
	late, oldestOp := newFixtureWithLateArchive(t)
	f, stale := &catalogFixture{fixture: late}, late.Prepares[:1]
	file := storage.NewArchiveFile(f.Source.Storage.GetHistoryID(), stale)
	require.NoError(t, file.Upload(f.GetStore(), storage.ArchiveOrigin{}, stale, nil))
	f.commitDueEdits()
	status := f.DescribeOldest()
	if status.OldestOp != oldestOp || !slices.Equal(status.EarlierRanges, [][2]uint64{{1, 1}}) {
		t.Fatalf("the status is %+v, expected op 1 and, without a link to it, the ops from %d", status, oldestOp)
	}
}

func TestKnownBugRestartForgetsTheDeferredStartOfAFirstStore(t *testing.T) {
	for name, isRestarted := range map[string]bool{"control": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			late, oldestOp := newFixtureWithLateArchive(t)
			f := &catalogFixture{fixture: late}
			f.Source.Storage.Log.SetCatalog(&catalog.Catalog{}, true)
			f.Source.Storage.Log.FlushArchive()
			index, err := f.manager.ListArchivedLog()
			require.NoError(t, err)
			peer := &indexPeer{index: index, err: os.ErrDeadlineExceeded}
			connectPeers := func() ([]Peer, func()) { return []Peer{peer}, func() {} }
			commitEdits := func() {
				f.manager.options.ConnectPeers = connectPeers
				for range 3 {
					f.commitDueEdits()
					f.manager.RefillStores(connectPeers)
				}
			}
			commitEdits()
			if isRestarted {
				f.RestartAfterPowerLoss()
			}
			peer.err = nil
			commitEdits()
			var violation error
			if op := f.catalog.GetRequiredRanges()[0].FirstOp; op != oldestOp {
				violation = fmt.Errorf("the catalog requires the ops from %d, expected from %d", op, oldestOp)
			}
			if isRestarted {
				knownbug.ExpectFailure(t, violation)
			} else {
				require.NoError(t, violation)
			}
		})
	}
}
