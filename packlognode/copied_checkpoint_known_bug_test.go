package packlognode_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugCopiedCheckpointCountsAsAgreement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 1)
	f.compareStateHashes()
	// The restart ends the first segment, and the next checkpoint lets each replica recycle it.
	for _, replica := range f.replicas {
		require.NoError(t, replica.stop())
	}
	for index := range f.replicas {
		f.startReplica(index, newApplication(sumMachine{stateError: uint8(index + 1)}))
	}
	f.waitUntilAllVote()
	f.submitAmount(client, 1)
	f.waitUntilStatusMatches(disagreementPattern)
	waitUntil(t, "no log has op 1", func() bool {
		output, _ := f.runCommand("status", "--json") // The error is the health.
		var status admin.ClusterStatus
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		return !slices.ContainsFunc(status.Replicas, func(node admin.NodeReport) bool {
			return node.Status == nil || node.Status.Replica.OldestOp <= 1
		})
	})

	// Replica 2 executes no event again, so its hash confirms neither peer.
	require.NoError(t, f.replicas[2].stop())
	require.NoError(t, os.RemoveAll(f.cluster.GetDataDirectory(2)))
	f.startReplica(2, f.application)
	var violation error
	select {
	case <-f.replicas[0].done:
		violation = fmt.Errorf("replica 0: %w", f.replicas[0].err)
	case <-f.replicas[1].done:
		violation = fmt.Errorf("replica 1: %w", f.replicas[1].err)
	case <-f.replicas[2].done:
		t.Fatalf("replica 2 exited with %v, expected a state transfer", f.replicas[2].err)
	case <-time.After(waitTimeout):
	}
	if violation != nil {
		requireErrorText(t, violation, "a majority of the replicas has another state hash")
	}
	knownbug.ExpectFailure(t, violation)
}
