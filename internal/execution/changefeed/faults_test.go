package changefeed

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// stalledFileSystem blocks each listing until resume is closed.
type stalledFileSystem struct {
	vfs.FileSystem
	resume chan struct{}
}

func (s stalledFileSystem) List() ([]string, error) {
	<-s.resume
	return s.FileSystem.List()
}

// startWithStalledArchive returns a restarted replica of which only the archive has op 1.
func startWithStalledArchive(t *testing.T) (f *fixture, resume chan struct{}) {
	f = newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
	f.commitCheckpoints(20)
	f.commitPrepares(1)
	resume = make(chan struct{})
	f.archive = stalledFileSystem{f.archive, resume}
	f.restartAfterPowerLoss()
	f.feed.Start()
	synctest.Wait()
	return f, resume
}

func TestStalledArchiveDoesNotBlockClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, resume := startWithStalledArchive(t)
		defer close(resume)
		startTime := time.Now()
		f.feed.Close()
		if duration := time.Since(startTime); duration > time.Second {
			t.Errorf("Close took %v of simulated time, expected at most 1 s", duration)
		}
	})
}

func TestStalledArchiveDelaysOnlyArchivedOpsAndLosesNoOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, resume := startWithStalledArchive(t)
		defer f.feed.Close()
		for range 2 {
			startTime := time.Now()
			if oldestOp := f.feed.GetOldestOp(); oldestOp != 1 {
				t.Errorf("the oldest op is %d, so a new consumer would skip the archived ops", oldestOp)
			}
			f.requireStream(uint64(len(f.expected)))
			if duration := time.Since(startTime); duration > time.Second {
				t.Errorf("the latest op took %v of simulated time", duration)
			}
			if _, err := f.readToEnd("1"); err == nil || errors.Is(err, storage.ErrNotRetained) {
				t.Errorf("the error for an archived op is %v, expected a temporary one", err)
			}
			time.Sleep(time.Minute)
		}
		if f.feed.GetStatus().Error == "" {
			t.Error("the status has no error")
		}
		close(resume)
		synctest.Wait()
		f.requireStream(1)
	})
}

// failingChangeFiles fails to open the files of the recording while isFailing is set.
type failingChangeFiles struct {
	vfs.FileSystem
	isFailing atomic.Bool
}

func (s *failingChangeFiles) Open(name string, create bool) (vfs.File, error) {
	if s.isFailing.Load() && strings.HasPrefix(name, "changes-") {
		return nil, syscall.EIO
	}
	return s.FileSystem.Open(name, create)
}

func TestFailingChangeFilesStopNeitherTheStartNorCheckpoints(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.feed.RegisterConsumer()
	f.commitPrepares(5)
	f.writeCheckpoint()
	options, fileSystem := f.feed.options, &failingChangeFiles{FileSystem: f.FileSystem}
	options.FileSystem = fileSystem
	fileSystem.isFailing.Store(true)
	var err error
	f.feed, err = Open(options)
	require.NoError(t, err)
	f.feed.RegisterConsumer()
	f.commitPrepares(5)
	if err := f.feed.FlushChanges(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the first error is %v, expected %v", err, syscall.EIO)
	}
	f.writeCheckpoint()
	if f.feed.GetStatus().Error == "" {
		t.Error("the status has no error")
	}
	f.requireStream(1)
	fileSystem.isFailing.Store(false)
	f.feed.Maintain()
	if text := f.feed.GetStatus().Error; text != "" {
		t.Errorf("the status keeps the error %q", text)
	}
}

func TestChangesAreWrittenAgainAfterAFailedSync(t *testing.T) {
	for _, syncedCount := range []int{0, 5} {
		f := newFixture(t, 1, 1<<30)
		f.feed.RegisterConsumer()
		f.commitPrepares(syncedCount)
		f.flushChanges()
		f.commitPrepares(5)
		f.FileSystem.FailNextSync()
		f.feed.Maintain()
		if f.feed.GetStatus().Error == "" {
			t.Fatal("the status has no error")
		}
		f.writeCheckpoint()
		f.restartAfterPowerLoss()
		for op := uint64(1); op <= uint64(len(f.expected)); op++ {
			if recorded, _ := f.feed.files.readFrom(op); len(recorded.data) == 0 {
				t.Fatalf("the files lack op %d after a flush that succeeded", op)
			}
		}
	}
}
