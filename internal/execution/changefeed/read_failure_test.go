package changefeed

import (
	"errors"
	"io/fs"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// unreadableFileSystem fails its listings with listErr, and the reads of the files with namePrefix with readErr.
type unreadableFileSystem struct {
	vfs.FileSystem
	namePrefix       string
	listErr, readErr error
}

type unreadableFile struct {
	vfs.File
	fileSystem *unreadableFileSystem
}

func (s *unreadableFileSystem) List() ([]string, error) {
	if s.listErr != nil {
		return nil, s.listErr
	}
	return s.FileSystem.List()
}

func (s *unreadableFileSystem) Open(name string, create bool) (vfs.File, error) {
	file, err := s.FileSystem.Open(name, create)
	if err != nil || !strings.HasPrefix(name, s.namePrefix) {
		return file, err
	}
	return unreadableFile{file, s}, nil
}

func (f unreadableFile) Read(buffer []byte, offset int64) (int, error) {
	if f.fileSystem.readErr != nil {
		return 0, f.fileSystem.readErr
	}
	return f.File.Read(buffer, offset)
}

// requireOffsetSurvives reads from the oldest op while *fault is err, and again afterwards.
func (f *fixture) requireOffsetSurvives(fault *error, err error) {
	f.t.Helper()
	oldestOp := f.feed.GetOldestOp()
	*fault = err
	if _, err := f.ReadToEnd(strconv.FormatUint(oldestOp, 10)); err == nil || errors.Is(err, storage.ErrNotRetained) {
		f.t.Errorf("the error is %v, expected a temporary one", err)
	}
	if op := f.feed.GetOldestOp(); op != oldestOp {
		f.t.Errorf("the oldest op during %v is %d, expected %d", err, op, oldestOp)
	}
	*fault = nil
	f.RequireStream(oldestOp)
}

func TestUnreadableArchiveLosesNoOffset(t *testing.T) {
	archive := &unreadableFileSystem{FileSystem: vfs.NewMemoryFileSystem(512, 1)}
	f := newArchivingFixture(t, 1, 64<<10, archive.FileSystem)
	f.CommitCheckpoints(20)
	f.feed.options.Archives = storetest.NewStores(archive)
	f.requireOffsetSurvives(&archive.listErr, syscall.EIO)
	f.requireOffsetSurvives(&archive.listErr, fs.ErrNotExist)
	f.requireOffsetSurvives(&archive.readErr, syscall.EIO)

	f.feed.options.Archives = storetest.NewStores(vfs.NewMemoryFileSystem(512, 2))
	f.feed.options.PeerArchives = storetest.NewStores(archive)
	f.requireOffsetSurvives(&archive.listErr, syscall.ESTALE)
}

func TestUnreadableLogLosesNoOffset(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitPrepares(30)
	disk := &unreadableFileSystem{FileSystem: f.FileSystem.Clone()}
	var err error
	f.Source.Storage, err = storage.Open(disk, replay.GetIdentity(f.Cluster, 0),
		storage.Options{SegmentSize: 8 << 10, RetentionBytes: 1 << 30})
	require.NoError(t, err)
	f.requireOffsetSurvives(&disk.readErr, syscall.EIO)
}

func TestUnreadableRecordingLosesNoOffset(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.feed.RegisterConsumer()
	for f.Source.Storage.Log.GetOldestOp() == 1 {
		f.CommitPrepares(10)
		f.FlushAndCheckpoint()
	}
	f.RestartAfterPowerLoss()
	disk := &unreadableFileSystem{FileSystem: f.FileSystem, namePrefix: "changes-"}
	f.feed.files.fileSystem = disk
	f.requireOffsetSurvives(&disk.readErr, syscall.EIO)
}
