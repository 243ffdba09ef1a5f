package storage

import (
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// slowListingStore returns the result of each listing after the first only when resume is closed.
type slowListingStore struct {
	objectstore.Store
	listingCount atomic.Int32
	resume       chan struct{}
}

func (s *slowListingStore) ListObjects() ([]string, error) {
	names, err := s.Store.ListObjects()
	if s.listingCount.Add(1) > 1 {
		<-s.resume
	}
	return names, err
}

func TestSlowListingDelaysNoUpload(t *testing.T) {
	t.Parallel()
	volume := vfs.NewMemoryFileSystem(testBlockSize, 1)
	store := &slowListingStore{Store: objectstore.NewDirectory(volume), resume: make(chan struct{})}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), Options{
		SegmentSize: 1 << 20, Archives: []objectstore.Store{store}, ArchiveListingPassCount: 1, UseGoroutines: true,
	})
	waitUntil(t, "a periodic listing has begun", func() bool { return store.listingCount.Load() == 2 })
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3)
	commitAndArchive(t, storage, prepares)
	waitUntil(t, "op 3 is archived", func() bool { return storage.Log.GetStatus().ArchivedOp == 3 })
	close(store.resume)
	waitUntil(t, "the next listing has begun", func() bool {
		storage.Log.mutex.Lock()
		defer storage.Log.mutex.Unlock()
		if gaps := storage.Log.archiver.uploaders[0].findGaps(); len(gaps) > 0 {
			t.Errorf("the gaps are %v, expected none", gaps)
		}
		return store.listingCount.Load() > 2
	})
	require.NoError(t, storage.Close())
}
