package packlognode_test

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCopiedCheckpointOutvotesNoReplica(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 1)
	f.compareStateHashes()
	restartReplicas := func(errorFactor int) {
		for _, node := range f.replicas {
			require.NoError(t, node.stop())
		}
		for index := range f.replicas {
			f.startReplica(index, newApplication(sumMachine{stateError: uint8(errorFactor * (index + 1))}))
		}
		f.waitUntilAllVote()
	}
	// The restart ends the first segment, and the next checkpoint lets each replica recycle it.
	restartReplicas(0)
	f.compareStateHashes()
	f.waitForAllReplicas("no log has op 1", func(status *replica.Status) bool { return status.OldestOp > 1 })
	restartReplicas(1)
	f.submitAmount(client, 1)
	f.waitUntilStatusMatches(disagreementPattern)

	// Replica 2 gets the confirmed checkpoint, so its hash confirms neither peer, also after its restart.
	require.NoError(t, f.replicas[2].stop())
	require.NoError(t, os.RemoveAll(f.cluster.GetDataDirectory(2)))
	for range 2 {
		f.startReplica(2, f.application)
		f.waitForAllReplicas("each replica votes and reports the disagreement", func(status *replica.Status) bool {
			return status.DisagreementOp != 0 && status.State == wire.StatusNormal.String()
		})
		require.NoError(t, f.replicas[2].stop())
	}
	require.NoError(t, errors.Join(f.replicas[0].stop(), f.replicas[1].stop()))
}

// waitForAllReplicas fails the test if a replica exits before isSatisfied is true of all.
func (f *fixture) waitForAllReplicas(description string, isSatisfied func(*replica.Status) bool) {
	f.t.Helper()
	waitUntil(f.t, description, func() bool {
		for index, node := range f.replicas {
			select {
			case <-node.done:
				f.t.Fatalf("replica %d has exited: %v", index, node.err)
			default:
			}
		}
		output, _ := f.runCommand("status", "--json") // The error is the health.
		var status admin.ClusterStatus
		require.NoError(f.t, json.Unmarshal([]byte(output), &status))
		return !slices.ContainsFunc(status.Replicas, func(node admin.NodeReport) bool {
			return node.Status == nil || node.Status.Replica == nil || !isSatisfied(node.Status.Replica)
		})
	})
}
