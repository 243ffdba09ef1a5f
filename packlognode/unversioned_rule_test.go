package packlognode_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/statestore"
)

// receiveFirstChange returns the first change from start. timeout is logclient.SubscribeConfig.Timeout.
func (f *fixture) receiveFirstChange(start string, timeout time.Duration) (change logclient.Change, err error) {
	settings := f.loadAccess().Subscription
	settings.Timeout = timeout
	require.NoError(f.t, settings.SetStart(start, ""))
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	subscription, err := logclient.Subscribe(ctx, settings)
	if err != nil {
		return change, err
	}
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(ctx)
		if err != nil {
			return change, err
		}
		if len(batch.Changes) > 0 {
			return batch.Changes[0], nil
		}
	}
}

func TestFeedRefusesAReplayWithAnUnversionedRule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}), "--set", "retention_bytes=256MiB") // It keeps op 1.
	acknowledged := f.submitAmount(f.bootstrapAndConnect(), 1)
	f.restartAtCheckpoint(newApplication(sumMachine{resultError: 1}))
	_, err := f.receiveFirstChange("oldest", 10*time.Second)
	requireErrorText(t, err, changedResultsText)

	f.restartAtCheckpoint(f.application)
	change, err := f.receiveFirstChange("oldest", waitTimeout)
	require.NoError(t, err)
	requireEqual(t, "the result in the feed", change.Result, acknowledged)
}

// findOpWithLoggedDigest returns the first op from minOp on whose digest an archived prepare has, or 0. That is minOp
// unless another op was prepared before a majority had agreed on minOp.
func findOpWithLoggedDigest(archiveDirectory string, minOp uint64) uint64 {
	histories, _ := archive.ListHistories([]string{archiveDirectory}) // The caller repeats the listing.
	for _, history := range histories {
		var loggedOps []uint64
		for _, file := range history.Files {
			prepares, _ := file.ReadPrepares()
			for _, prepare := range prepares {
				if op := prepare.Op - uint64(prepare.Results.Distance); op >= minOp && op < prepare.Op {
					loggedOps = append(loggedOps, op)
				}
			}
		}
		if len(loggedOps) > 0 {
			return slices.Min(loggedOps)
		}
	}
	return 0
}

func TestRestoreRefusesArchivedOpsWithOtherResults(t *testing.T) {
	t.Parallel()
	archiveDirectory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	f := newFixture(t, newApplication(sumMachine{}), "--set", "archive_directory="+archiveDirectory)
	client := f.bootstrapAndConnect()
	_, err := f.runCommand("backup", backupPath)
	require.NoError(t, err)
	f.submitAmount(client, 1)
	change, err := f.receiveFirstChange("oldest", waitTimeout)
	require.NoError(t, err)
	var loggedOp uint64
	waitUntil(t, "the archive has a digest that includes the event", func() bool {
		loggedOp = findOpWithLoggedDigest(archiveDirectory, change.Offset.Op)
		return loggedOp > 0
	})
	f.waitForAllReplicas("an op after the event is archived", func(status *replica.Status) bool {
		return status.ArchivedOp > loggedOp
	})
	arguments := []string{"restore", backupPath, "--archive", archiveDirectory}
	expectedEnd := fmt.Sprintf("--expect-through=%x-%d-0", change.Offset.Cluster, loggedOp)
	_, err = newFixture(t, f.application).runCommand(append(arguments, expectedEnd)...)
	require.NoError(t, err)

	restored := newFixture(t, newApplication(sumMachine{resultError: 1}))
	_, err = restored.runCommand(append(arguments, expectedEnd)...)
	requireErrorText(t, err, changedResultsText)
	_, err = restored.runCommand(append(arguments, fmt.Sprint("--to-op=", change.Offset))...)
	requireErrorText(t, err, changedResultsText)
	_, err = restored.runCommand(append(arguments, expectedEnd, "--allow-changed-results")...)
	require.NoError(t, err)
}

// sumLister lists its sum as one record.
type sumLister struct{ *sumMachine }

func (m sumLister) ListState(_ packlog.PrepareInfo, visit func(record []byte)) {
	visit((&logclient.Event{uint8(m.sum.Get(0))})[:])
}

func TestSnapshotPassesItsTrialReplayUnderLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return sumLister{base}
	}), "--set", "retention_bytes=256MiB")
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 7)
	var load sync.WaitGroup
	defer load.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	load.Go(func() {
		for ctx.Err() == nil {
			_, _ = client.Submit(ctx, logclient.Event{}) // It changes only the digest.
		}
	})
	change, err := f.receiveFirstChange("snapshot", waitTimeout)
	require.NoError(t, err)
	requireEqual(t, "the sum in the snapshot", change.Record[0], 7)
}
