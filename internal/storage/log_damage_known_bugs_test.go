package storage

import (
	"errors"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// badSectorDisk fails each read of the file name that includes offset.
type badSectorDisk struct {
	vfs.FileSystem
	name   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (d badSectorDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil || name != d.name {
		return file, err
	}
	return badSectorFile{file, d.offset}, nil
}

func (f badSectorFile) Read(buffer []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.Read(buffer, offset)
}

func TestKnownBugUnreadableSectorPreventsTheStart(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 100)
	name := getSegmentName(storage.Log.findSegment(50).fileNumber)
	disk := badSectorDisk{fileSystem, name, int64(storage.Log.findEntry(50).offset)}
	require.NoError(t, storage.Close())
	_, err := Open(disk, testIdentity, testOptions)
	if !errors.Is(err, syscall.EIO) {
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, err)
}
