package changefeed

import (
	"context"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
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
	peer := &indexPeer{index: own, err: os.ErrDeadlineExceeded}
	f.feed.options.ConnectPeers = func() ([]ArchivePeer, func()) { return []ArchivePeer{peer}, func() {} }
	_, err = f.feed.findExtentEdit()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "replica-1")

	peer.err = nil
	for peerOp, expectedOp := range map[uint64]uint64{0: oldestOp, 1: 1, 2: 2, oldestOp + 1: oldestOp} {
		peer.index.FirstOp = peerOp
		edit, err := f.feed.findExtentEdit()
		if require.NoError(t, err); edit.AddStore.FirstOp != expectedOp {
			t.Errorf("beside a peer from op %d the store starts at op %d, expected %d", peerOp, edit.AddStore.FirstOp,
				expectedOp)
		}
	}
}
