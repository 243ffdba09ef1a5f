package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestUnagreedCheckpointIsWithheldFromPeersAfterARestart(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(512, 1)
	identity := storage.Identity{ClusterID: wire.ClusterID{1}, ReplicaCount: 3}
	options := storage.Options{RetentionBytes: 1 << 20}
	store, err := storage.Open(fileSystem, identity, options)
	require.NoError(t, err)
	writer, err := store.Checkpoints.Begin(wire.NewPrepare(wire.PrepareHeader{Op: 5}, nil).PrepareHeader)
	require.NoError(t, err)
	writer.HasUnagreedResults = true
	_, err = writer.Commit()
	require.NoError(t, err)
	require.NoError(t, store.Close())
	store, err = storage.Open(fileSystem, identity, options)
	require.NoError(t, err)
	defer store.Close()

	for _, test := range []struct {
		agreedOp   uint64
		hashes     string
		isWithheld bool
	}{{4, "a??", true}, {5, "a??", false}, {4, "ab?", false}} {
		publisher := &resultPublisher{hasDigest: true, comparison: newStateComparison(0, 3)}
		publisher.agreement.agreed.last.Op = test.agreedOp
		publisher.comparison.reportHashes(5, test.hashes)
		source := stateTransferSource{publisher: publisher}
		if source.isWithheld(store.Checkpoints.GetLatest()) != test.isWithheld {
			t.Errorf("%+v: isWithheld is %t", test, !test.isWithheld)
		}
	}
}
