package replica

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// Replicas 0 and 1 are correct, and one needs the other's unagreed checkpoint of op 5. Replica 2 has committed op 5,
// but its execution has stalled. Each case also checks that the wait ends when replica 2 stops.
func TestKnownBugUnagreedCheckpointWaitsForAStalledReplica(t *testing.T) {
	isStalledReplicaLive := true
	getPeerState := func(index int) (*wire.ReplicaState, bool) {
		state := &wire.ReplicaState{Status: wire.StatusNormal, Commit: 5, Head: wire.Position{Op: 5}}
		return state, index != 2 || isStalledReplicaLive
	}
	expectWait := func(t *testing.T, isWaiting func() bool, description string) {
		var violation error
		if isStalledReplicaLive = true; isWaiting() {
			violation = errors.New(description)
		}
		if isStalledReplicaLive = false; isWaiting() {
			t.Fatal("the wait continues after the stop of replica 2")
		}
		knownbug.ExpectFailure(t, violation)
	}
	t.Run("source", func(t *testing.T) {
		identity := storage.Identity{ClusterID: wire.ClusterID{1}, ReplicaCount: 3}
		store, err := storage.Open(vfs.NewMemoryFileSystem(512, 1), identity, storage.Options{RetentionBytes: 1 << 20})
		require.NoError(t, err)
		defer store.Close()
		writer, err := store.Checkpoints.Begin(wire.NewPrepare(wire.PrepareHeader{Op: 5}, nil).PrepareHeader)
		require.NoError(t, err)
		writer.HasUnagreedResults = true
		_, err = writer.Commit()
		require.NoError(t, err)
		publisher := &resultPublisher{hasDigest: true, comparison: newStateComparison(0, 3)}
		publisher.agreement.coreContext = publisher.comparison.coreContext
		publisher.agreement.getPeerState = getPeerState
		publisher.comparison.reportHashes(5, "a??")
		source := stateTransferSource{publisher: publisher}
		expectWait(t, func() bool { return source.isWithheld(store.Checkpoints.GetLatest(), 1) },
			"replica 1 does not get the checkpoint, although no replica has other results")
	})
	t.Run("copy", func(t *testing.T) {
		a := newResultAgreement(3, -1)
		a.isOwnStateCopied, a.getPeerState = true, getPeerState
		a.addOp(&wire.PrepareHeader{Op: 5, RulesVersion: wire.RulesVersion3}, 5)
		a.addReport(1, wire.ResultsReport{Op: 5, Digest: 5})
		expectWait(t, func() bool {
			a.advanceAgreement()
			return a.agreed.last.Op < 5
		}, "op 5 is not agreed, although two replicas have its results and none has others")
	})
}
