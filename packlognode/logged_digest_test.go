package packlognode_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A power loss discards the unsynced content of results-digest on every replica, and the next build changes a rule.
func TestReplicasCheckTheDigestInTheirLogsAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	f, changed := newFixture(t, newApplication(sumMachine{})), newApplication(sumMachine{resultError: 1})
	client := f.bootstrapAndConnect()
	f.waitUntilAllVote()
	f.submitAmount(client, 1)
	change, err := f.receiveFirstChange("oldest", waitTimeout)
	require.NoError(t, err)
	f.submitAmount(client, 1) // Its prepare has the digest of the first result.
	f.waitForAllReplicas("both events are executed", func(status *replica.Status) bool {
		return status.AppliedOp > change.Offset.Op
	})
	images := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for index, image := range images { // A graceful stop would write a checkpoint.
		require.NoError(t, os.CopyFS(image, os.DirFS(f.cluster.GetDataDirectory(index))))
		require.NoError(t, os.Truncate(filepath.Join(image, "results-digest"), 0))
	}
	for index, process := range f.replicas {
		directory := f.cluster.GetDataDirectory(index)
		require.NoError(t, errors.Join(process.stop(), server.DeleteWatermark(f.cluster, index),
			os.RemoveAll(directory), os.Rename(images[index], directory)))
	}
	for index := range f.replicas {
		f.startReplica(index, changed)
	}
	// The image of a lagging replica may lack the second event.
	waitUntil(t, "a majority has refused the changed results", func() bool {
		exitCount := 0
		for _, process := range f.replicas {
			select {
			case <-process.done:
				requireErrorText(t, process.err, changedResultsText)
				exitCount++
			default:
			}
		}
		return exitCount >= 2
	})
}
