package backup

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
	"github.com/palomar-seats/packlog/statestore"
)

// constantMachine starts the results of each request with its value.
type constantMachine uint8

func (constantMachine) BeginPrepare(packlog.PrepareInfo)             {}
func (m constantMachine) ApplyBatch(_ packlog.Batch, results []byte) { results[0] = uint8(m) }
func (constantMachine) GetNextDeadline() (time.Time, bool)           { return time.Time{}, false }
func (constantMachine) ReloadState()                                 {}

// A primary logs only the digest of op 2 if a majority agrees on ops 1 and 2 before it prepares op 3.
func TestRestoreToAnOpWithoutALoggedDigestRefusesOtherResults(t *testing.T) {
	replica := replaytest.NewReplica(t, 1, storage.Options{})
	replayLog := func(machine constantMachine, lastOp uint64) (digest uint64, err error) {
		state, err := replay.NewState(&packlog.Application{
			Name: "constant",
			NewStateMachine: func(*statestore.Store, packlog.Limits) (packlog.StateMachine, error) {
				return machine, nil
			},
		}, replica.Cluster.Limits)
		require.NoError(t, err)
		defer state.Close()
		readLog := func(visit func(*wire.Prepare) error) error {
			for _, prepare := range replica.Prepares {
				if err := visit(prepare); err != nil {
					return err
				}
			}
			return nil
		}
		err = StopPoint{LastOp: lastOp}.applyLog(t.Context(), state, readLog)
		if digest = state.Executor.GetResultsDigest(); err == nil {
			_, err = checkLastResults(t.Context(), state, readLog)
		}
		return digest, err
	}
	for range 3 {
		replica.LogPrepare()
	}
	firstDigest, err := replayLog(1, 1)
	require.NoError(t, err)
	secondDigest, err := replayLog(1, 2)
	require.NoError(t, err)
	replica.Prepares[2].Results = wire.LoggedResults{Digest: uint32(secondDigest), Distance: 1}
	_, err = replayLog(1, 2)
	require.NoError(t, err)
	_, err = replayLog(2, 2)
	require.ErrorText(t, err, executor.ErrResultsChanged.Error())

	digest, err := replayLog(2, 1)
	require.ErrorIs(t, err, executor.ErrResultsChanged, "")
	if digest == firstDigest {
		t.Fatalf("both machines have digest %x after op 1, expected different ones", digest)
	}
}

// changedMachine has other results from firstChangedOp on, and panics at panicOp. Zero disables each.
type changedMachine struct {
	constantMachine         `statestore:",derived"`
	firstChangedOp, panicOp uint64 `statestore:",derived"`
	lastOp                  *statestore.Array[uint64]
}

func (m *changedMachine) BeginPrepare(info packlog.PrepareInfo) {
	*m.lastOp.Mutate(0) = info.Op
	if m.panicOp > 0 && info.Op == m.panicOp {
		panic("panicOp was executed")
	}
	if m.constantMachine = 1; m.firstChangedOp > 0 && info.Op >= m.firstChangedOp {
		m.constantMachine = 2
	}
}

func newChangedApplication(machine changedMachine) *packlog.Application {
	return &packlog.Application{Name: "changed",
		NewStateMachine: func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
			instance := machine
			instance.lastOp = statestore.NewArray[uint64](store, 16, 1)
			return &instance, nil
		}}
}

// createSparseDigestArchive returns a backup up to op 7 and an archive up to op 16. Only ops 2, 5, 10 and 13 have a
// logged digest, each in the second prepare after it.
func createSparseDigestArchive(t *testing.T) RestoreOptions {
	root, cluster := t.TempDir(), replaytest.NewCluster(wire.ClusterID{1})
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	source := replaytest.NewReplica(t, 1, storage.Options{Archives: storetest.NewStores(archiveFiles)}).Source
	source.Application = newChangedApplication(changedMachine{})
	state, err := replay.NewState(source.Application, cluster.Limits)
	require.NoError(t, err)
	defer state.Close()
	options := RestoreOptions{BackupPath: filepath.Join(t.TempDir(), "backup"), ArchiveDirectories: []string{root}}
	digests := map[uint64]uint64{}
	for op := uint64(1); op <= 16; op++ {
		builder := multibatch.NewPackBuilder(wire.MaxPackSize)
		builder.TryAdd(multibatch.Batch{Kind: multibatch.KindQuery, Events: make([]byte, 128)})
		pack := builder.Finish(multibatch.PackID{Gateway: 1, Sequence: op}, true)
		header := wire.PrepareHeader{Parent: state.Head.Checksum, Op: op, Commit: op - 1,
			Timestamp: int64(op) * int64(time.Second),
			Offset:    state.Head.Offset + uint64(wire.PrepareHeaderSize+len(pack))}
		if slices.Contains([]uint64{2, 5, 10, 13}, op-2) {
			header.Results = wire.LoggedResults{Digest: uint32(digests[op-2]), Distance: 2}
		}
		prepare := wire.NewPrepare(header, [][]byte{pack})
		require.NoError(t, errors.Join(source.Storage.Log.Append([]*wire.Prepare{prepare}), state.Apply(prepare)))
		if digests[op] = state.Executor.GetResultsDigest(); op == 7 {
			var content bytes.Buffer
			require.NoError(t, Write(t.Context(), source, 0, &content))
			_, err = Save(&content, options.BackupPath, 0)
			require.NoError(t, err)
		}
	}
	source.Storage.Log.MarkCommitted(state.Head.GetPosition())
	source.Storage.Log.FlushArchive()
	return options
}

func TestRestoreChecksEachStopPointWithALaterDigest(t *testing.T) {
	base := createSparseDigestArchive(t)
	restore := func(machine changedMachine, stopPoint StopPoint, allowsChanges bool) (*RestoreResult, error) {
		options := base
		options.Application, options.StopPoint = newChangedApplication(machine), stopPoint
		options.Cluster, options.AllowsChangedResults = replaytest.NewCluster(wire.ClusterID{2}), allowsChanges
		options.Cluster.Application = "changed"
		return restoreNewCluster(t, options)
	}
	for _, op := range []uint64{3, 6, 7, 8, 10, 12, 14} {
		for _, stopPoint := range []StopPoint{{LastOp: op}, {LastTime: time.Unix(int64(op), 0)}} {
			expected, err := restore(changedMachine{}, stopPoint, true)
			require.NoError(t, err)
			actual, err := restore(changedMachine{panicOp: 15}, stopPoint, false)
			require.NoError(t, err)
			if actual.Head.Op != op || actual.CheckedOp != min(op, 13) || actual.StateHash != expected.StateHash {
				t.Errorf("the restore to %+v gives %+v, expected op %d, checked op %d and state hash %s",
					stopPoint, actual, op, min(op, 13), expected.StateHash)
			}
			if op <= 13 {
				_, err = restore(changedMachine{firstChangedOp: op}, stopPoint, false)
				require.ErrorIs(t, err, executor.ErrResultsChanged, "--allow-changed-results")
			}
		}
	}
	// A change in an excluded op is refused only if no digest separates that op from the stop point.
	_, err := restore(changedMachine{firstChangedOp: 12}, StopPoint{LastOp: 11}, false)
	require.ErrorIs(t, err, executor.ErrResultsChanged, "unchanged up to op 10,")
	_, err = restore(changedMachine{firstChangedOp: 12}, StopPoint{LastOp: 11}, true)
	require.NoError(t, err)
	_, err = restore(changedMachine{firstChangedOp: 11}, StopPoint{LastOp: 10}, false)
	require.NoError(t, err)
}

// The next digest after op 10 is that of op 13.
func TestRestoreStopsBeforeAPanicThatPrecedesTheNextDigest(t *testing.T) {
	options := createSparseDigestArchive(t)
	options.StopPoint = StopPoint{LastOp: 11}
	restore := func(machine changedMachine) *RestoreResult {
		options.Application, options.Cluster = newChangedApplication(machine), replaytest.NewCluster(wire.ClusterID{2})
		options.Cluster.Application = "changed"
		result, err := restoreNewCluster(t, options)
		require.NoError(t, err)
		return result
	}
	expected := restore(changedMachine{})
	for _, panicOp := range []uint64{12, 13} {
		actual := restore(changedMachine{panicOp: panicOp})
		if actual.Head.Op != 11 || actual.CheckedOp != 10 || actual.StateHash != expected.StateHash {
			t.Errorf("panicOp %d gives %+v, expected op 11, checked op 10 and state hash %s",
				panicOp, actual, expected.StateHash)
		}
	}
}
