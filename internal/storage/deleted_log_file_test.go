package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// appendAsynchronously uses Append if the file system or the kernel supports no other way.
func appendAsynchronously(t *testing.T, log *Log, prepares []*wire.Prepare) (err error) {
	write := log.BeginWrite(prepares)
	if write == nil {
		return log.Append(prepares)
	}
	eventFD, err := unix.Eventfd(0, 0)
	require.NoError(t, err)
	defer unix.Close(eventFD)
	appender, err := NewAsyncAppender(eventFD)
	if err != nil {
		return write.Run()
	}
	defer appender.Close()
	if !appender.TryStart(write) {
		return write.Run()
	}
	waitUntil(t, "the write completes", func() (isComplete bool) {
		isComplete, err = appender.Poll()
		return isComplete
	})
	return err
}

func TestAppendFailsOnceThePathOfTheLogFileIsLost(t *testing.T) {
	for name, injectFault := range map[string]func(path string) error{
		"deleted file": os.Remove,
		"moved directory": func(path string) error {
			return os.Rename(filepath.Dir(path), filepath.Dir(path)+".moved")
		},
		"replaced file": func(path string) error {
			return errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600))
		},
	} {
		for _, isAsynchronous := range []bool{false, true} {
			fileSystem, err := vfs.NewOSFileSystem(filepath.Join(t.TempDir(), "replica"))
			require.NoError(t, err)
			log := openStorage(t, fileSystem, Options{}).Log
			prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
			require.NoError(t, log.Append(prepares[:1]))
			log.writtenSize = int64(log.options.SegmentSize) // As in a preallocated file.
			path := filepath.Join(fileSystem.String(), getSegmentName(log.getNewestDescriptor().fileNumber))
			if require.NoError(t, injectFault(path)); isAsynchronous {
				err = appendAsynchronously(t, log, prepares[1:])
			} else {
				err = log.Append(prepares[1:])
			}
			if err == nil || log.GetHead().Op != 1 {
				t.Fatalf("%s, asynchronous: %t: op 2 counts as synced", name, isAsynchronous)
			}
			require.ErrorText(t, err, "while it was in use")
		}
	}
}
