package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestKnownBugAppendToADeletedLogFileSucceeds(t *testing.T) {
	directory := t.TempDir()
	fileSystem, err := vfs.NewOSFileSystem(directory)
	require.NoError(t, err)
	log, prepares := openStorage(t, fileSystem, Options{}).Log, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
	require.NoError(t, log.Append(prepares[:1]))
	paths, err := filepath.Glob(filepath.Join(directory, "log-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	require.ErrorText(t, fileSystem.CheckPaths(), "was deleted")
	var violation error
	if log.Append(prepares[1:]) == nil {
		violation = errors.New("op 2 counts as synced in a deleted file")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugFullDiskRecyclesUnarchivedOps(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	archive := unreadableArchive{vfs.NewMemoryFileSystem(testBlockSize, 2)}
	log := openStorage(t, disk, Options{SegmentSize: 4096, Archives: storetest.NewStores(archive)}).Log
	for _, prepare := range buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000) {
		if log.Append([]*wire.Prepare{prepare}) != nil {
			break
		}
		log.SetReclaimableOp(prepare.Op)
	}
	var violation error
	if oldestOp := log.GetOldestOp(); oldestOp > 1 {
		violation = fmt.Errorf("neither the log nor the archive has the ops before %d", oldestOp)
	}
	knownbug.ExpectFailure(t, violation)
}
