package backup

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/statestore"
)

func findPaths(t *testing.T, root, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(root, "*", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	return paths
}

func TestMissingNewestFileIsDetected(t *testing.T) {
	options := createRestoreOptions(t)
	files, root := listFiles(t, options), options.ArchiveDirectories[0]
	last := files[len(files)-1]
	require.NoError(t, os.Remove(getPath(last)))
	options.ExpectedEnd = ExpectedEnd{Op: last.FirstOp}
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "ends before the expected op")
	report, err := VerifyPath(root)
	require.NoError(t, err)
	require.NoError(t,
		CheckContinuity(t.Context(), []*Report{report}, ContinuityOptions{ExpectedEnd: options.ExpectedEnd}))
	require.ErrorText(t, fmt.Errorf("%q", report.Problems), "ends before the expected op")
	options.ExpectedEnd, options.LastOp = ExpectedEnd{}, last.FirstOp-1
	requireRestoredOp(t, options, options.LastOp)
}

// createPrunableArchive returns an archive with checkpoints at ops 30 and 90, and a backup with one at op 60.
func createPrunableArchive(t *testing.T) RestoreOptions {
	root := t.TempDir()
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	replica := replaytest.NewReplica(t, 1, storage.Options{
		SegmentSize: 16 << 10, Archives: storetest.NewStores(archiveFiles),
	})
	options := RestoreOptions{Application: replica.Source.Application,
		BackupPath: filepath.Join(t.TempDir(), "backup"), ArchiveDirectories: []string{root}}
	for index := range 3 {
		executePrepares(t, replica, 30)
		if manifest := replica.WriteCheckpoint(); index != 1 {
			require.NoError(t, replica.Source.Storage.ArchiveCheckpoint(t.Context(), manifest,
				objectstore.NewDirectory(archiveFiles), 0))
			continue
		}
		_, err := Save(bytes.NewReader(writeBackup(t, replica)), options.BackupPath, 0)
		require.NoError(t, err)
	}
	executePrepares(t, replica, 30)
	return options
}

func readChangedOps(t *testing.T, options RestoreOptions, firstOp uint64) (ops []uint64, err error) {
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	err = ReadChanges(t.Context(), histories[0], options.newState, firstOp, 0,
		func(header *wire.PrepareHeader, _ executor.Changes) error {
			ops = append(ops, header.Op)
			return nil
		})
	return ops, err
}

func requireFirstChangedOp(t *testing.T, options RestoreOptions, firstOp, expectedOp uint64) {
	t.Helper()
	ops, err := readChangedOps(t, options, firstOp)
	require.NoError(t, err)
	if ops[0] != expectedOp {
		t.Fatalf("the changes start at op %d, expected %d", ops[0], expectedOp)
	}
}

func pruneArchive(t *testing.T, options RestoreOptions) {
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	require.NoError(t, plan.DeleteFiles())
}

func TestPruneKeepsTheBaseOfTheOpsAfterTheBackup(t *testing.T) {
	options := createPrunableArchive(t)
	root, firstPath := options.ArchiveDirectories[0], getPath(listFiles(t, options)[0])
	content, err := os.ReadFile(firstPath)
	require.NoError(t, err)
	pruneArchive(t, options)
	requireFirstChangedOp(t, options, 0, 61)

	// A replica of an earlier release archives pruned ops again.
	require.NoError(t, os.WriteFile(firstPath, content, 0o600))
	requireFirstChangedOp(t, options, 0, 61)
	if report, err := VerifyPath(root); err != nil || len(report.Problems) > 0 {
		t.Fatalf("verification returned %+v and error %v", report, err)
	}

	require.NoError(t, os.Remove(findPaths(t, root, "*.checkpoint")[0]))
	requireProblem(t, "start at op 91", root)
	_, err = readChangedOps(t, options, 0)
	require.ErrorIs(t, err, storage.ErrNotRetained, "start at op 91")
}

// fullStore has no space for a checkpoint.
type fullStore struct{ objectstore.Store }

func (s fullStore) CreateObject(name string, write func(io.Writer) error) error {
	if _, isCheckpoint := storage.ParseArchivedCheckpointName(name); isCheckpoint {
		return vfs.ErrNoSpace
	}
	return s.Store.CreateObject(name, write)
}

func TestPruneOfAFullVolumeKeepsAnEarlierBase(t *testing.T) {
	options := createPrunableArchive(t)
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	for index, store := range plan.history.Stores {
		plan.history.Stores[index] = fullStore{store}
	}
	require.NoError(t, plan.DeleteFiles())
	requireFirstChangedOp(t, options, 0, 31)
}

func TestCorruptArchivedCheckpointIsReportedAndBypassed(t *testing.T) {
	options := createPrunableArchive(t)
	path := findPaths(t, options.ArchiveDirectories[0], "*.checkpoint")[0]
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()/2))
	requireProblem(t, filepath.Base(path), options.ArchiveDirectories[0])
	requireFirstChangedOp(t, options, 61, 61)
}

func TestStopTimeMustSelectOneOp(t *testing.T) {
	options := createRestoreOptions(t)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	// The calendar times are 10, 1020, 30 and 40 s.
	readLog := func(visit func(*wire.Prepare) error) (err error) {
		var head wire.PrepareHeader
		for _, offset := range []wire.CalendarOffset{0, 1000, 0, 0} {
			prepare := wire.NewPrepare(wire.PrepareHeader{Parent: head.Checksum, Op: head.Op + 1,
				Timestamp:    head.Timestamp + int64(10*time.Second),
				PrepareClock: wire.PrepareClock{CalendarOffset: offset}}, nil)
			if head, err = prepare.PrepareHeader, visit(prepare); err != nil {
				return err
			}
		}
		return nil
	}
	for seconds, expectedText := range map[int64]string{5: "precedes the first op", 30: "and op 3 ("} {
		state, err := replay.NewState(options.Application, options.Cluster.Limits)
		require.NoError(t, err)
		err = StopPoint{LastTime: time.Unix(seconds, 0)}.applyLog(t.Context(), state, readLog)
		require.ErrorText(t, err, expectedText)
		state.Close()
	}
}

func TestRestoreAcceptsAnAddedLimitWithItsDefault(t *testing.T) {
	options := createRestoreOptions(t)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	header := Header{Limits: options.Cluster.Limits}
	options.Application.DefaultLimits = map[string]int64{"max_row_count": 5}
	options.Cluster.Limits.Application = map[string]int64{"max_row_count": 5}
	require.NoError(t, options.checkHeader(header))
	options.Cluster.Limits.Application["max_row_count"]++
	require.ErrorText(t, options.checkHeader(header), "must equal those")
}

func TestRestoreRefusesTwoBranchesOfOneHistory(t *testing.T) {
	options := createRestoreOptions(t)
	directory := filepath.Join(options.ArchiveDirectories[0], "replica-2")
	archiveFiles := vfs.NewArchiveFileSystem(directory)
	executePrepares(t, replaytest.NewReplica(t, 2, storage.Options{SegmentSize: 16 << 10,
		Archives: storetest.NewStores(archiveFiles)}), 30)
	files, err := storage.ListArchive(objectstore.NewDirectory(archiveFiles))
	require.NoError(t, err)
	for _, file := range files {
		name := file.GetName()
		file.ReplicaIndex = 2
		require.NoError(t, archiveFiles.Rename(name, file.GetName()))
	}
	_, err = restoreNewCluster(t, options)
	require.ErrorText(t, err, "abandoned branch")
}

func TestBackupOfTheFirstReleaseMayHaveAnArchive(t *testing.T) {
	options := RestoreOptions{Cluster: replaytest.NewCluster(wire.ClusterID{2})}
	_, err := options.findArchive(Header{FormatVersion: minFormatVersion})
	require.ErrorText(t, err, "--no-archive")
}

func TestVerifyFindsGapBetweenTwoArchives(t *testing.T) {
	options, laterDirectory := createRestoreOptions(t), t.TempDir()
	files := listFiles(t, options)
	last := files[len(files)-1]
	require.NoError(t, os.Remove(getPath(files[len(files)-2])))
	require.NoError(t, os.Rename(getPath(last), filepath.Join(laterDirectory, last.GetName())))
	requireProblem(t, "which follow this backup", options.BackupPath, options.ArchiveDirectories[0], laterDirectory)
}

func TestVerifyFindsDeletedCheckpointFilesBesideAWholeLog(t *testing.T) {
	root := t.TempDir()
	fileSystem, err := vfs.NewOSFileSystem(filepath.Join(root, "replica-0"))
	require.NoError(t, err)
	opened, err := storage.Open(fileSystem, storage.Identity{ReplicaCount: 3}, storage.Options{})
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	for _, path := range findPaths(t, root, "checkpoint-*") {
		require.NoError(t, os.Remove(path))
	}
	requireProblem(t, "is unreadable", fileSystem.String())
}

type recordingMachine struct {
	*inventory.Machine
	recordedOp *uint64
}

func (m recordingMachine) RecordEarlierHistory(_ [16]byte, lastOp uint64) { *m.recordedOp = lastOp }

func TestRestoreUnderEarlierRulesRecordsItsHistory(t *testing.T) {
	options := createRestoreOptions(t)
	var recordedOp uint64
	newStateMachine := options.Application.NewStateMachine
	options.Application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
		machine, err := newStateMachine(s, l)
		return recordingMachine{machine.(*inventory.Machine), &recordedOp}, err
	}
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	if recordedOp != result.Head.Op {
		t.Fatal("the restored state lacks the history of its ops, which the offsets of its keys need")
	}
}

func TestReadThatAPruneOvertakesNamesThePrune(t *testing.T) {
	options := createPrunableArchive(t)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	require.NoError(t, plan.DeleteFiles())
	err = ReadChanges(t.Context(), histories[0], options.newState, 0, 0,
		func(*wire.PrepareHeader, executor.Changes) error { return nil })
	require.ErrorText(t, err, "has deleted the ops before op 61 during this read")
}
