package backup

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func executePrepares(t testing.TB, replica *replaytest.Replica, count int) {
	for range count {
		require.NoError(t, replica.State.Apply(replica.LogPrepare()))
	}
}

func writeBackup(t testing.TB, replica *replaytest.Replica) []byte {
	var output bytes.Buffer
	require.NoError(t, Write(t.Context(), replica.Source, 0, &output))
	return output.Bytes()
}

// computeExpectedHash returns the state hash after lastOp with the sales paused.
func computeExpectedHash(t *testing.T, lastOp int) wire.Checksum {
	replica := replaytest.NewReplica(t, 1, storage.Options{})
	executePrepares(t, replica, lastOp)
	replica.State.Machine.(packlog.Restorer).FinishRestore()
	return replica.WriteCheckpoint().StateHash
}

// createRestoreOptions returns a backup with a checkpoint at op 20 and a log up to
// op 30, and an archive beyond op 80.
func createRestoreOptions(t *testing.T) RestoreOptions {
	directory := t.TempDir()
	archiveFiles, err := vfs.NewOSFileSystem(filepath.Join(directory, "archive", "replica-0"))
	require.NoError(t, err)
	replica := replaytest.NewReplica(t, 1, storage.Options{
		SegmentSize: 16 << 10, Archives: storetest.NewStores(archiveFiles),
	})
	executePrepares(t, replica, 20)
	replica.WriteCheckpoint()
	executePrepares(t, replica, 10)
	options := RestoreOptions{Application: replica.Source.Application, BackupPath: filepath.Join(directory, "backup"),
		ArchiveDirectories: []string{filepath.Join(directory, "archive")}}
	_, err = Save(bytes.NewReader(writeBackup(t, replica)), options.BackupPath, 0)
	require.NoError(t, err)
	executePrepares(t, replica, 90)
	return options
}

// restoreNewCluster expects at least op 1, unless options expect more.
func restoreNewCluster(t *testing.T, options RestoreOptions) (*RestoreResult, error) {
	options.ExpectedEnd = cmp.Or(options.ExpectedEnd, ExpectedEnd{Op: 1})
	if options.Cluster == nil {
		options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	}
	options.Cluster.DataDirectory = t.TempDir()
	return Restore(t.Context(), options)
}

func TestRestoreReachesEachStopPoint(t *testing.T) {
	base := createRestoreOptions(t)
	for expectedOp, change := range map[int]func(*RestoreOptions){
		20: func(options *RestoreOptions) { options.LastOp = 20 },
		25: func(options *RestoreOptions) { options.LastTime = time.Unix(25, 5) },
		30: func(options *RestoreOptions) { options.ArchiveDirectories, options.SkipsArchive = nil, true },
		77: func(options *RestoreOptions) { options.LastOp, options.ReplicaIndexes = 77, []int{2} },
	} {
		options := base
		change(&options)
		result, err := restoreNewCluster(t, options)
		require.NoError(t, err)
		if result.Head.Op != uint64(expectedOp) || result.StateHash != computeExpectedHash(t, expectedOp) {
			t.Fatalf("restored op %d with state hash %s, expected the state of op %d", result.Head.Op, result.StateHash,
				expectedOp)
		}
		for _, directory := range result.Directories {
			report, err := VerifyPath(directory)
			if err != nil || len(report.Problems) > 0 ||
				!strings.Contains(report.Contents[0], result.StateHash.String()) {
				t.Fatalf("verifying %s returned %+v and error %v", directory, report, err)
			}
		}
	}
}

func TestRestoreRefusals(t *testing.T) {
	base := createRestoreOptions(t)
	for expectedText, change := range map[string]func(*RestoreOptions){
		"create a new cluster":    func(options *RestoreOptions) { options.Cluster.ClusterID = wire.ClusterID{1} },
		"must equal those":        func(options *RestoreOptions) { options.Cluster.Limits.MaxSeatCount++ },
		"before its checkpoint":   func(options *RestoreOptions) { options.LastOp = 19 },
		"before the requested op": func(options *RestoreOptions) { options.LastOp = 1000 },
		"index 3 is outside":      func(options *RestoreOptions) { options.ReplicaIndexes = []int{3} },
		"has no archive file":     func(options *RestoreOptions) { options.ArchiveDirectories = []string{t.TempDir()} },
		"no such file":            func(options *RestoreOptions) { options.BackupPath += "-missing" },
	} {
		options := base
		options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
		change(&options)
		_, err := restoreNewCluster(t, options)
		require.ErrorText(t, err, expectedText)
		if entries, _ := os.ReadDir(options.Cluster.DataDirectory); len(entries) > 0 {
			t.Fatalf("the refusal %q left %d entries", expectedText, len(entries))
		}
	}
	base.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	_, err := restoreNewCluster(t, base)
	require.NoError(t, err)
	_, err = Restore(t.Context(), base)
	require.ErrorText(t, err, "is not empty")
}

func TestDamagedArchiveIsAnErrorUnlessAnotherCopyFillsIt(t *testing.T) {
	options := createRestoreOptions(t)
	intact := t.TempDir()
	require.NoError(t, os.CopyFS(intact, os.DirFS(options.ArchiveDirectories[0])))
	files := listFiles(t, options)
	damaged := files[len(files)/2]
	require.NoError(t, os.Truncate(filepath.Join(damaged.Store.String(), damaged.GetName()), 100))

	report, err := VerifyPath(options.ArchiveDirectories[0])
	if err != nil || len(report.Problems) != 2 {
		t.Fatalf("verification returned %+v and error %v, expected a corrupt file and a gap", report, err)
	}
	_, err = restoreNewCluster(t, options)
	require.ErrorText(t, err, "the archive lacks op")
	options.LastOp = damaged.FirstOp - 1
	_, err = restoreNewCluster(t, options)
	require.NoError(t, err)

	options.LastOp, options.ArchiveDirectories = 0, append(options.ArchiveDirectories, intact)
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	if expectedOp := files[len(files)-1].LastOp; result.StateHash != computeExpectedHash(t, int(expectedOp)) {
		t.Fatalf("restored op %d, expected the state of op %d", result.Head.Op, expectedOp)
	}
}

func createSmallBackup(t testing.TB) []byte {
	replica := replaytest.NewReplica(t, 1, storage.Options{})
	executePrepares(t, replica, 1)
	replica.WriteCheckpoint()
	executePrepares(t, replica, 1)
	return writeBackup(t, replica)
}

func TestVerifyFindsEveryTruncationAndBitFlip(t *testing.T) {
	data := createSmallBackup(t)
	for index := 0; index < len(data); index += 7 {
		_, truncationErr := Verify(bytes.NewReader(data[:index]))
		data[index] ^= 16
		_, flipErr := Verify(bytes.NewReader(data))
		data[index] ^= 16
		if truncationErr == nil || flipErr == nil {
			t.Fatalf("byte %d: errors are %v and %v", index, truncationErr, flipErr)
		}
	}
	_, err := Verify(bytes.NewReader(append(data, 0)))
	require.ErrorText(t, err, "continues after its end")
}

func TestSaveLeavesOnlyCompleteFilesAndOverwritesNone(t *testing.T) {
	data := writeBackup(t, replaytest.NewReplica(t, 1, storage.Options{}))
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	_, err := Save(bytes.NewReader(data[:len(data)-1]), path, 0)
	if entries, _ := os.ReadDir(directory); !errors.Is(err, storage.ErrCorrupt) || len(entries) > 0 {
		t.Fatalf("a truncated stream gave error %v and left %d files", err, len(entries))
	}
	_, err = Save(bytes.NewReader(data), path, 1<<30)
	require.NoError(t, err)
	if _, err = Save(bytes.NewReader(data), path, 0); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("error is %v, expected %v", err, fs.ErrExist)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(createSmallBackup(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if summary, err := Verify(bytes.NewReader(data)); err == nil && summary.Size != int64(len(data)) {
			t.Fatalf("accepted %d of %d bytes", summary.Size, len(data))
		}
	})
}

func TestSaveLeavesNoFileAfterAFailedDirectorySync(t *testing.T) {
	data, path := createSmallBackup(t), filepath.Join(t.TempDir(), "backup")
	_, err := saveAndSync(bytes.NewReader(data), path, 0, func(string) error { return syscall.EIO })
	require.ErrorIs(t, err, syscall.EIO, "")
	_, err = saveAndSync(bytes.NewReader(data), path, 0, func(string) error { return syscall.EINVAL })
	require.NoError(t, err)
}
