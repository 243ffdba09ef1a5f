package vfs

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// descriptorTimeout exceeds the timeouts after which a node closes the connections of silent peers.
	descriptorTimeout       = time.Minute
	descriptorRetryInterval = 5 * time.Millisecond
)

// openOSFile is os.OpenFile, but waits up to descriptorTimeout for a free descriptor. Their lack is no failure of the
// disk, so to the caller it is only a slow call.
func openOSFile(path string, flags int) (*os.File, error) {
	for deadline := time.Now().Add(descriptorTimeout); ; time.Sleep(descriptorRetryInterval) {
		file, err := os.OpenFile(path, flags, 0o600)
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) || time.Now().After(deadline) {
			return file, err
		}
	}
}
