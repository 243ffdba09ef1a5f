package packlognode_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/statestore"
)

func moveCheckpoints(t *testing.T, sourceDirectory, targetDirectory string) {
	paths, err := filepath.Glob(filepath.Join(sourceDirectory, "checkpoint-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(targetDirectory, filepath.Base(path))))
	}
}

// cutPower stops the replicas, and replaces each data directory with an earlier image that editImage may change.
func (f *fixture) cutPower(editImage func(index int, image string)) {
	t := f.t
	images := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for index, image := range images { // A graceful stop would write a checkpoint.
		waitUntil(t, "no file is renamed during the copy", func() bool {
			err := errors.Join(os.RemoveAll(image), os.CopyFS(image, os.DirFS(f.cluster.GetDataDirectory(index))))
			if !errors.Is(err, os.ErrNotExist) {
				require.NoError(t, err)
			}
			return err == nil
		})
		moveCheckpoints(t, image, t.TempDir()) // A checkpoint after the first event would leave no digest to compare.
		require.NoError(t, os.Truncate(filepath.Join(image, "results-digest"), 0))
		editImage(index, image)
	}
	for index, process := range f.replicas {
		directory := f.cluster.GetDataDirectory(index)
		require.NoError(t, errors.Join(process.stop(), server.DeleteWatermark(f.cluster, index),
			os.RemoveAll(directory), os.Rename(images[index], directory)))
	}
}

// truncateLog removes the ops after lastOp from the image of a data directory.
func (f *fixture) truncateLog(index int, image string, lastOp uint64) {
	fileSystem, err := vfs.NewOSFileSystem(image)
	require.NoError(f.t, err)
	opened, err := storage.Open(fileSystem, replay.GetIdentity(f.cluster, index), storage.Options{})
	require.NoError(f.t, err)
	prepares, err := opened.Log.Read(lastOp, lastOp, 1<<20)
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(opened.Log.Append(prepares), opened.Close()))
}

// opReportingMachine raises lastOp to each op that it executes.
type opReportingMachine struct {
	*sumMachine
	lastOp *atomic.Uint64 `statestore:",derived"`
}

func (m *opReportingMachine) BeginPrepare(prepare packlog.PrepareInfo) {
	m.sumMachine.BeginPrepare(prepare)
	raiseOp(m.lastOp, prepare.Op)
}

func raiseOp(target *atomic.Uint64, minOp uint64) {
	for op := target.Load(); op < minOp && !target.CompareAndSwap(op, minOp); {
		op = target.Load()
	}
}

func newOpReportingBuild(lastOp *atomic.Uint64, resultError uint8) *packlog.Application {
	return wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		base.resultError = resultError
		return &opReportingMachine{base, lastOp}
	})
}

// The power fails at the reply, so the logs keep only the ops that a replica had executed by then.
func TestChangedBuildIsRefusedAfterAPowerLossAtAReply(t *testing.T) {
	t.Parallel()
	var lastOp atomic.Uint64
	f := newFixture(t, newOpReportingBuild(&lastOp, 0))
	client := f.bootstrapAndConnect()
	f.waitUntilAllVote()
	f.submitAmount(client, 1)
	opAtReply := lastOp.Load()
	f.compareStateHashes() // Every log then has that op on its disk.
	f.cutPower(func(index int, image string) { f.truncateLog(index, image, opAtReply) })
	require.NoError(t, f.checkChangedBuildIsRefused(client, newOpReportingBuild(&lastOp, 1), 1))
}

// checkChangedBuildIsRefused starts the stopped replicas with changed, and returns an error if they serve.
func (f *fixture) checkChangedBuildIsRefused(client *logclient.Client, changed *packlog.Application, sum uint8) error {
	t := f.t
	for index := range f.replicas {
		f.startReplica(index, changed)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var exitCount atomic.Int32
	for _, process := range f.replicas {
		go func() {
			if <-process.done; exitCount.Add(1) == 2 {
				cancel()
			}
		}()
	}
	if results, err := client.Submit(ctx, logclient.Event{1}); err == nil {
		requireEqual(t, "the sum", results[0][sumOffset], sum+1)
		return errors.New("the cluster serves after it has replayed an acknowledged event to another result")
	} else if ctx.Err() == nil {
		t.Fatal(err)
	}
	for _, process := range f.replicas {
		select {
		case <-process.done:
			requireErrorText(t, process.err, changedResultsText)
		default:
		}
	}
	return nil
}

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
	f.cutPower(func(int, string) {})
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

// A start accepts changed results only without the file, so an interrupted replay must not create it.
func TestDeletedResultsFileStaysAbsentUntilTheReplayEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	client := f.bootstrapAndConnect()
	f.waitUntilAllVote()
	f.submitAmount(client, 1)
	f.compareStateHashes()
	// The replay will start at these checkpoints, whose digest must not become the first record.
	savedDirectories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for index, process := range f.replicas {
		require.NoError(t, process.stop())
		require.NoError(t, os.CopyFS(savedDirectories[index], os.DirFS(f.cluster.GetDataDirectory(index))))
	}
	for index := range f.replicas {
		f.startReplica(index, f.application)
	}
	for range 3 {
		f.submitAmount(client, 1)
	}
	f.compareStateHashes()
	for index, process := range f.replicas {
		directory := f.cluster.GetDataDirectory(index)
		require.NoError(t, errors.Join(process.stop(), os.Remove(filepath.Join(directory, "results-digest"))))
		moveCheckpoints(t, directory, t.TempDir())
		moveCheckpoints(t, savedDirectories[index], directory)
	}
	f.startReplica(0, f.application)
	waitUntil(t, "replica 0 has started", func() bool {
		output, _ := f.runCommand("status", "--json") // The error is the health.
		var status admin.ClusterStatus
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		return status.Replicas[0].Status != nil && status.Replicas[0].Status.Replica != nil
	})
	require.NoError(t, f.replicas[0].stop())
	path := filepath.Join(f.cluster.GetDataDirectory(0), "results-digest")
	_, err := os.Stat(path)
	require.ErrorIs(t, err, os.ErrNotExist, "")

	for index := range f.replicas {
		f.startReplica(index, f.application)
	}
	waitUntil(t, "replica 0 has recorded the results", func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	})
}

// lastEventMachine raises eventOp to each op with an event. If isChanged, it gives other results from that op on.
type lastEventMachine struct {
	*opReportingMachine
	eventOp   *atomic.Uint64 `statestore:",derived"`
	op        uint64         `statestore:",derived"`
	isChanged bool           `statestore:",derived"`
}

func (m *lastEventMachine) BeginPrepare(prepare packlog.PrepareInfo) {
	m.opReportingMachine.BeginPrepare(prepare)
	if m.op = prepare.Op; m.isChanged && m.op >= m.eventOp.Load() {
		m.resultError = 1
	}
}

func (m *lastEventMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	if !m.isChanged {
		raiseOp(m.eventOp, m.op)
	}
	m.sumMachine.ApplyBatch(batch, results)
}

// The name selects the digest of ticketing, which replies before the log has it.
func TestKnownBugChangedTicketingBuildReplaysTheLastOpBeforeAPowerLoss(t *testing.T) {
	t.Parallel()
	var lastOp, eventOp atomic.Uint64
	newBuild := func(isChanged bool) *packlog.Application {
		application := wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
			return &lastEventMachine{&opReportingMachine{base, &lastOp}, &eventOp, 0, isChanged}
		})
		application.Name, application.DefaultLimits = wire.DefaultApplication, packlog.Limits{"max_seat_count": 1000}
		return application
	}
	f := newFixture(t, newBuild(false))
	client := f.bootstrapAndConnect()
	f.waitUntilStatusMatches(`(?s)(replica-\d +\S+ +\S+ +\S+ +6 +6\s+){3}`)
	var sum uint8
	var opAtReply uint64
	for range 10 { // An unrelated op can follow the event before its reply.
		sum = f.submitAmount(client, 1)[sumOffset]
		if opAtReply = lastOp.Load(); opAtReply == eventOp.Load() {
			break
		}
	}
	f.compareStateHashes() // Every log then has that op on its disk.
	f.cutPower(func(index int, image string) { f.truncateLog(index, image, opAtReply) })
	knownbug.ExpectFailure(t, f.checkChangedBuildIsRefused(client, newBuild(true), sum))
}
