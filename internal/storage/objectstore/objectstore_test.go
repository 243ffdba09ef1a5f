package objectstore_test

import (
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestStoresKeepTheContract(t *testing.T) {
	for name, store := range map[string]objectstore.Store{
		"missing directory": objectstore.Open(filepath.Join(t.TempDir(), "a", "b")),
		"memory":            objectstore.NewDirectory(vfs.NewMemoryFileSystem(512, 1)),
		"timeouts":          objectstore.WithTimeouts(t.Context(), objectstore.Open(t.TempDir())),
	} {
		t.Run(name, func(t *testing.T) { storetest.CheckContract(t, store) })
	}
}

func TestOneOfSeveralCreatorsSucceeds(t *testing.T) {
	const creatorCount = 8
	store := objectstore.Open(t.TempDir())
	var successCount atomic.Int32
	var writing, done sync.WaitGroup
	writing.Add(creatorCount)
	for range creatorCount {
		done.Go(func() {
			err := store.CreateObject("name", func(io.Writer) error {
				writing.Done()
				writing.Wait()
				return nil
			})
			if err == nil {
				successCount.Add(1)
			}
		})
	}
	if done.Wait(); successCount.Load() != 1 {
		t.Fatalf("%d creators have succeeded, expected 1", successCount.Load())
	}
}

type stalledFileSystem struct {
	vfs.FileSystem
	resume chan struct{}
}

func (s stalledFileSystem) Open(name string, create bool) (vfs.File, error) {
	<-s.resume
	return s.FileSystem.Open(name, create)
}

func TestStalledCreationTimesOutAndLeavesNoObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := stalledFileSystem{vfs.NewMemoryFileSystem(512, 1), make(chan struct{})}
		store := objectstore.WithTimeouts(t.Context(), objectstore.NewDirectory(fileSystem))
		require.ErrorIs(t, objectstore.CreateIfMissing(store, "name", []byte("content")), objectstore.ErrStalled, "")
		_, err := store.ListObjects()
		require.ErrorIs(t, err, objectstore.ErrStalled, "")
		close(fileSystem.resume)
		synctest.Wait()
		if names, err := store.ListObjects(); len(names) > 0 || err != nil {
			t.Fatalf("the objects are %q with error %v, expected neither", names, err)
		}
	})
}

func TestOnlyAnOldTemporaryFileIsAnAbandonedUpload(t *testing.T) {
	for name, expected := range map[string]bool{
		"upload-1-0000000000000001.partial": true, "upload-1-1.partial": false, "other.partial": false,
		fmt.Sprintf("upload-%d-0000000000000001.partial", time.Now().Unix()): false,
	} {
		if actual := objectstore.IsAbandonedUpload(name); actual != expected {
			t.Errorf("IsAbandonedUpload(%q) is %t, expected %t", name, actual, expected)
		}
	}
}
