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
	"github.com/palomar-seats/packlog/internal/testsupport/feedtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startWithStalledArchive returns a restarted replica of which only the archive has op 1.
func startWithStalledArchive(t *testing.T) (f *fixture, resume chan struct{}) {
	f = newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
	f.CommitCheckpoints(20)
	f.CommitPrepares(1)
	resume = make(chan struct{})
	f.Archive = feedtest.StalledFileSystem{FileSystem: f.Archive, Resume: resume}
	f.RestartAfterPowerLoss()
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
			f.RequireStream(uint64(len(f.Expected)))
			if duration := time.Since(startTime); duration > time.Second {
				t.Errorf("the latest op took %v of simulated time", duration)
			}
			if _, err := f.ReadToEnd("1"); err == nil || errors.Is(err, storage.ErrNotRetained) {
				t.Errorf("the error for an archived op is %v, expected a temporary one", err)
			}
			time.Sleep(time.Minute)
		}
		if f.feed.GetStatus().Error == "" {
			t.Error("the status has no error")
		}
		close(resume)
		synctest.Wait()
		f.RequireStream(1)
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
	f.CommitPrepares(5)
	f.FlushAndCheckpoint()
	options, fileSystem := f.feed.options, &failingChangeFiles{FileSystem: f.FileSystem}
	options.FileSystem = fileSystem
	fileSystem.isFailing.Store(true)
	var err error
	f.feed, err = Open(options)
	require.NoError(t, err)
	f.Feed = f.feed
	f.feed.RegisterConsumer()
	f.CommitPrepares(5)
	if err := f.feed.FlushChanges(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the first error is %v, expected %v", err, syscall.EIO)
	}
	f.FlushAndCheckpoint()
	if f.feed.GetStatus().Error == "" {
		t.Error("the status has no error")
	}
	f.RequireStream(1)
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
		f.CommitPrepares(syncedCount)
		f.FlushChanges()
		f.CommitPrepares(5)
		f.FileSystem.FailNextSync()
		f.feed.Maintain()
		if f.feed.GetStatus().Error == "" {
			t.Fatal("the status has no error")
		}
		f.FlushAndCheckpoint()
		f.RestartAfterPowerLoss()
		for op := uint64(1); op <= uint64(len(f.Expected)); op++ {
			if recorded, _ := f.feed.files.readFrom(op); len(recorded.data) == 0 {
				t.Fatalf("the files lack op %d after a flush that succeeded", op)
			}
		}
	}
}
