package packlognode_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

func TestKnownBugStateThatIsWronglyTaggedAsDerivedIsLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return &unstoredMachine{sumMachine: base}
	}))
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 5)
	f.restartAtCheckpoint(f.application)
	knownbug.ExpectFailure(t, describeDifference("the sum", f.submitAmount(client, 1)[sumOffset], 6))
}

func TestKnownBugEmptyReplicaCannotJoinAfterAcceptedResults(t *testing.T) {
	t.Parallel()
	original, changed := newApplication(sumMachine{}), newApplication(sumMachine{resultError: 1})
	original.KeepsDataInLog, changed.KeepsDataInLog = true, true
	f := newFixture(t, original)
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 1)
	f.compareStateHashes()
	for index, replica := range f.replicas {
		require.NoError(t, replica.stop())
		require.NoError(t, os.Remove(filepath.Join(f.cluster.GetDataDirectory(index), "results-digest")))
	}
	for index := range f.replicas {
		f.startReplica(index, changed)
	}
	f.submitAmount(client, 1)
	f.compareStateHashes()

	require.NoError(t, f.replicas[2].stop())
	require.NoError(t, errors.Join(os.RemoveAll(f.cluster.GetDataDirectory(2)), server.DeleteWatermark(f.cluster, 2)))
	f.startReplica(2, changed)
	var violation error
	waitUntil(t, "replica 2 exits or stores the state of its peers", func() bool {
		select {
		case <-f.replicas[2].done:
			violation = f.replicas[2].err
			if violation == nil || !strings.Contains(violation.Error(), changedResultsText) {
				requireErrorText(t, violation, "diverged")
			}
			return true
		default:
			return f.tryCompareStateHashes() == nil
		}
	})
	knownbug.ExpectFailure(t, violation)
}

// tryCompareStateHashes is compareStateHashes with a timeout of 2 s.
func (f *fixture) tryCompareStateHashes() error {
	_, credential, err := commands.NewAccessFlags(f.configPath, "").LoadAccess()
	require.NoError(f.t, err)
	client := admin.NewClient(f.cluster, credential)
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
	defer cancel()
	_, err = client.CompareStateHashes(ctx, []int{0, 1, 2})
	return err
}
