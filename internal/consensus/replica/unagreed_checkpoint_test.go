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

	// Replica 1 requests the checkpoint. The other fields describe replica 2.
	for _, test := range []struct {
		agreedOp, peerHeadOp, matchingOp                 uint64
		hashes                                           string
		isDown, isRecovering, hasOtherDigest, isWithheld bool
	}{
		{agreedOp: 4, hashes: "a??", peerHeadOp: 5, isWithheld: true},
		{agreedOp: 5, hashes: "a??", peerHeadOp: 5},
		{agreedOp: 4, hashes: "ab?", peerHeadOp: 5},
		{agreedOp: 4, hashes: "a?-", peerHeadOp: 5, isDown: true},
		{agreedOp: 4, hashes: "a?-", peerHeadOp: 5, isDown: true, hasOtherDigest: true, isWithheld: true},
		{agreedOp: 4, hashes: "a??", peerHeadOp: 5, isRecovering: true},
		{agreedOp: 4, hashes: "a??", peerHeadOp: 5, matchingOp: 5},
		{agreedOp: 4, hashes: "a??", peerHeadOp: 4},
	} {
		publisher := &resultPublisher{hasDigest: true, comparison: newStateComparison(0, 3)}
		publisher.agreement.coreContext = publisher.comparison.coreContext
		publisher.agreement.getPeerState = func(index int) (*wire.ReplicaState, bool) {
			state := wire.ReplicaState{Status: wire.StatusNormal, Commit: 5, Head: wire.Position{Op: 5}}
			if index != 2 {
				return &state, true
			}
			if state.Head.Op = test.peerHeadOp; test.isRecovering {
				state.Status = wire.StatusRecovering
			}
			return &state, !test.isDown
		}
		publisher.agreement.peers[2].matchingOp = test.matchingOp
		if test.hasOtherDigest {
			publisher.agreement.mismatchMask = 1 << 2
		}
		publisher.agreement.agreed.last.Op = test.agreedOp
		publisher.comparison.reportHashes(5, test.hashes)
		source := stateTransferSource{publisher: publisher}
		if source.isWithheld(store.Checkpoints.GetLatest(), 1) != test.isWithheld {
			t.Errorf("%+v: isWithheld is %t", test, !test.isWithheld)
		}
	}
}
