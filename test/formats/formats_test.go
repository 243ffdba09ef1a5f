// Package formats_test opens files and frames that releases wrote. Every later release must pass these
// tests with those files unchanged, and adds a directory beside them.
package formats_test

import (
	"encoding/json"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
	"github.com/palomar-seats/packlog/ticketing"
)

const (
	fixtureDirectory       = "testdata/v1"       // Version 0.1.
	secondFixtureDirectory = "testdata/v2"       // Version 0.2.
	thirdFixtureDirectory  = "testdata/v3"       // Version 0.3.
	fourthFixtureDirectory = "testdata/v4"       // A build shortly before version 0.4.
	fourthFinalDirectory   = "testdata/v4-final" // Version 0.4.
	fifthFixtureDirectory  = "testdata/v5"       // A build shortly before version 0.5.
	fifthFinalDirectory    = "testdata/v5-final" // Version 0.5.
	sixthFixtureDirectory  = "testdata/v6"
	sixthFinalDirectory    = "testdata/v6-final" // Version 0.6.
)

func runWithEachFixture(t *testing.T, test func(t *testing.T, source string)) {
	for _, source := range []string{
		fixtureDirectory, secondFixtureDirectory, thirdFixtureDirectory, fourthFixtureDirectory, fourthFinalDirectory,
		fifthFixtureDirectory, fifthFinalDirectory, sixthFixtureDirectory, sixthFinalDirectory,
	} {
		t.Run(filepath.Base(source), func(t *testing.T) { test(t, source) })
	}
}

// expectedState is the content of expected.json.
type expectedState struct {
	Session uint64
	// HeadChecksum and StateHash are those at headOp.
	HeadChecksum, StateHash wire.Checksum
	// PausedStateHashes are those of a restore up to backupOp and up to the end of the archive.
	PausedStateHashes map[uint64]wire.Checksum
}

// copyFixture returns a writable copy of the fixture, its cluster file and its expected state.
func copyFixture(t *testing.T, source string) (directory string, cluster *config.Cluster, expected expectedState) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
	cluster, err := config.Load(filepath.Join(directory, config.FileName))
	require.NoError(t, err)
	data, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &expected))
	return directory, cluster, expected
}

func getApplication(cluster *config.Cluster) *packlog.Application {
	if cluster.Application == eventlog.ApplicationName {
		return eventlogapp.NewApplication()
	}
	return ticketing.NewApplication()
}

// getApplicationWithoutLineage restores the state hash of a release: its restore does not add the earlier history.
func getApplicationWithoutLineage(cluster *config.Cluster) *packlog.Application {
	application := getApplication(cluster)
	if newStateMachine := application.NewStateMachine; cluster.Application == eventlog.ApplicationName {
		application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
			machine, err := newStateMachine(s, l)
			return struct{ packlog.StateMachine }{machine}, err
		}
	}
	application.KeepsDataInLog = false // Nor does it record a gap.
	return application
}

// replica is an open data directory and the state at the head of its log.
type replica struct {
	*replay.Source
	t     *testing.T
	state *replay.State
}

func openReplica(t *testing.T, cluster *config.Cluster, options storage.Options) *replica {
	fileSystem, err := vfs.NewOSFileSystem(cluster.GetDataDirectory(0))
	require.NoError(t, err)
	options.RetentionBytes, options.SegmentSize = math.MaxInt64, 16<<10
	opened, err := storage.Open(fileSystem, replay.GetIdentity(cluster, 0), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	if damage := opened.Recovered.Damage; damage != nil {
		t.Fatalf("the data directory has damage %+v", damage)
	}
	r := &replica{t: t, Source: &replay.Source{
		ClusterID: cluster.ClusterID, Application: getApplication(cluster), Limits: cluster.Limits, Storage: opened,
	}}
	r.GetCommittedRange = func() (uint64, uint64, error) {
		return opened.Log.GetOldestOp(), opened.Log.GetHead().Op, nil
	}
	r.state = r.replayLogFrom(math.MaxUint64)
	return r
}

// replayLogFrom executes the rest of the log on the latest stored state that precedes op.
func (r *replica) replayLogFrom(op uint64) *replay.State {
	state, err := r.LoadStateBefore(op)
	require.NoError(r.t, err)
	r.t.Cleanup(state.Close)
	for state.Head.Op < r.Storage.Log.GetHead().Op {
		prepares, err := r.ReadCommitted(r.t.Context(), state.Head.Op+1, state.Head.Op+1)
		require.NoError(r.t, err)
		require.NoError(r.t, state.Apply(prepares[0]))
	}
	return state
}

// commitBatches logs and executes one prepare, a second after the previous one.
func (r *replica) commitBatches(batches ...multibatch.Batch) []multibatch.Reply {
	builder, head := multibatch.NewPackBuilder(wire.MaxPackSize), r.state.Head
	for _, batch := range batches {
		builder.TryAdd(batch)
	}
	header := wire.PrepareHeader{
		Parent: head.Checksum, View: head.View, Op: head.Op + 1, Commit: head.Op,
		Timestamp:    max(head.Timestamp, startTime) + 1e9,
		RulesVersion: head.RulesVersion,
		Offset:       head.Offset + uint64(wire.PrepareHeaderSize+builder.GetRawSize()),
	}
	prepare := wire.NewPrepare(header,
		[][]byte{builder.Finish(multibatch.PackID{Gateway: 1, Sequence: head.Op + 1}, head.Op%4 != 3)})
	require.NoError(r.t, r.Storage.Log.Append([]*wire.Prepare{prepare}))
	r.state.Head = prepare.PrepareHeader
	_, replies, err := new(multibatch.ResultDecoder).Decode(r.state.Executor.Execute(prepare, true)[0].Bytes)
	require.NoError(r.t, err)
	return replies
}

// writeCheckpoint returns the state hash.
func (r *replica) writeCheckpoint() wire.Checksum {
	writer, err := r.Storage.Checkpoints.Begin(r.state.Head)
	require.NoError(r.t, err)
	snapshot := r.state.Store.BeginSnapshot()
	require.NoError(r.t, snapshot.ForEachDirtyChunk(writer.WriteChunk))
	manifest, err := writer.Commit()
	require.NoError(r.t, err)
	snapshot.Finish(true)
	return manifest.StateHash
}

// verifySale checks the facts that writeFixture put into the checkpoint, through the executor.
func (r *replica) verifySale(session uint64) {
	label, err := reservation.NewSeatLabel("A", "1")
	require.NoError(r.t, err)
	replies := r.commitBatches(
		multibatch.NewOpenSessionBatch(session, sessionSecret), newSaleBatch(session), newKeyedHoldBatch(),
		newQueryBatch(
			reservation.NewLookup(saleShow, 0, 1), reservation.NewLookup(saleShow, 0, 9),
			reservation.NewLookupAvailability(saleShow, 1), reservation.NewResolveSeatLabel(saleShow, 0, label),
		))
	for index, expected := range []multibatch.Status{multibatch.StatusApplied, multibatch.StatusDuplicate,
		multibatch.StatusDuplicate, multibatch.StatusApplied} {
		if replies[index].Status != expected {
			r.t.Fatalf("batch %d has status %v, expected %v", index, replies[index].Status, expected)
		}
	}
	results := eventview.ViewResults(replies[3].Results)
	if results[0].State != reservation.SeatSold || results[0].ReservationID != soldID ||
		results[1].State != reservation.SeatBlocked ||
		results[2].GetAvailability().Held != 3 || results[3].Status != reservation.StatusOK || results[3].Seat != 4 {
		r.t.Fatalf("the lookups have results %+v", results)
	}
}

func TestEveryFileIsIntact(t *testing.T) { runWithEachFixture(t, testEveryFileIsIntact) }

func testEveryFileIsIntact(t *testing.T, source string) {
	directory, cluster, _ := copyFixture(t, source)
	for _, path := range []string{cluster.GetDataDirectory(0), cluster.GetArchiveRoots()[0],
		filepath.Join(directory, backupName)} {
		if report, err := backup.VerifyPath(path); err != nil || len(report.Problems) > 0 {
			t.Errorf("%s has report %+v and error %v", path, report, err)
		}
	}
}

func TestDataDirectoryOpensWhole(t *testing.T) { runWithEachFixture(t, testDataDirectoryOpensWhole) }

func testDataDirectoryOpensWhole(t *testing.T, source string) {
	_, cluster, expected := copyFixture(t, source)
	r := openReplica(t, cluster, storage.Options{})
	recovered := r.Storage.Recovered
	if recovered.Metadata != fixtureMetadata || recovered.Checkpoint.Head.Op != checkpointOp ||
		r.state.Head.Op != headOp || r.state.Head.Checksum != expected.HeadChecksum {
		t.Fatalf("recovered metadata %+v, checkpoint op %d and head %+v", recovered.Metadata,
			recovered.Checkpoint.Head.Op, r.state.Head)
	}
	if stateHash := r.writeCheckpoint(); stateHash != expected.StateHash {
		t.Fatalf("state hash is %s, expected %s", stateHash, expected.StateHash)
	}
	r.verifySale(expected.Session)
	r.state.Head.RulesVersion = wire.LatestRulesVersion
	r.verifySale(expected.Session)
}

// A replica that replays an old log must reach the state of a peer that loads an old checkpoint.
func TestLogExecutesAsItDid(t *testing.T) { runWithEachFixture(t, testLogExecutesAsItDid) }

func testLogExecutesAsItDid(t *testing.T, source string) {
	_, cluster, expected := copyFixture(t, source)
	r := openReplica(t, cluster, storage.Options{})
	r.state = r.replayLogFrom(1)
	if stateHash := r.writeCheckpoint(); stateHash != expected.StateHash {
		t.Fatalf("state hash is %s, expected %s", stateHash, expected.StateHash)
	}
}

func restoreFixture(
	t *testing.T, application *packlog.Application, directory string, cluster *config.Cluster,
	archiveDirectories ...string,
) (*config.Cluster, *backup.RestoreResult) {
	restored := *cluster
	restored.ClusterID, restored.DataDirectory = wire.ClusterID{2}, t.TempDir()
	result, err := backup.Restore(t.Context(), backup.RestoreOptions{
		Application: application,
		Cluster:     &restored, ReplicaIndexes: []int{0}, BackupPath: filepath.Join(directory, backupName),
		ArchiveDirectories: archiveDirectories,
		ExpectedEnd:        backup.ExpectedEnd{Op: 1},
		SkipsArchive:       len(archiveDirectories) == 0,
	})
	require.NoError(t, err)
	return &restored, result
}

func TestBackupAndArchiveRestoreWhole(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, source string) {
		verifyRestores(t, source, func(r *replica, session, _ uint64) { r.verifySale(session) })
	})
}

func verifyRestores(t *testing.T, source string, verifyState func(r *replica, session, lastOp uint64)) {
	directory, cluster, expected := copyFixture(t, source)
	archiveOp := slices.Max(slices.Collect(maps.Keys(expected.PausedStateHashes)))
	for expectedOp, archiveDirectories := range map[uint64][]string{backupOp: nil,
		archiveOp: {cluster.ArchiveDirectory}} {
		_, result := restoreFixture(t, getApplicationWithoutLineage(cluster), directory, cluster, archiveDirectories...)
		if result.Head.Op != expectedOp || result.StateHash != expected.PausedStateHashes[expectedOp] {
			t.Fatalf("restored op %d with state hash %s, expected op %d with %s", result.Head.Op, result.StateHash,
				expectedOp, expected.PausedStateHashes[expectedOp])
		}
		restored, _ := restoreFixture(t, getApplication(cluster), directory, cluster, archiveDirectories...)
		verifyState(openReplica(t, restored, storage.Options{}), expected.Session, expectedOp)
	}
}
