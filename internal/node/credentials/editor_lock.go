package credentials

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"
)

// The existence of the lock file excludes other commands, also those of version 0.5. Its owner holds a kernel lock on
// it, and says so in its content. Only a file with that content and without a kernel lock is stale.

const lockTimeout = 10 * time.Second

func (e *Editor) getLockPath() string { return GetRegistryPath(e.directory) + ".lock" }

func (e *Editor) lockDirectory() (err error) {
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if e.lock, err = acquireLockFile(e.getLockPath()); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return fmt.Errorf("another command is changing the registry; if none is running, delete %s", e.getLockPath())
}

// unlockDirectory removes the file before it releases the kernel lock, so that no command takes it for stale.
func (e *Editor) unlockDirectory() error {
	err := os.Remove(e.getLockPath())
	return errors.Join(err, e.lock.Close())
}

// acquireLockFile creates the file at path, or takes over a stale one. It returns fs.ErrExist for any other.
func acquireLockFile(path string) (*os.File, error) {
	hostName, hostErr := os.Hostname()
	content := "flock on " + hostName + "\n" // A network file system may keep its locks on each host.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, secretFileMode)
	if err == nil && hostErr == nil && lockFile(file, true) == nil {
		_, _ = file.WriteString(content) // The file excludes other commands without it too.
	}
	if !errors.Is(err, fs.ErrExist) || hostErr != nil {
		return file, err
	}
	if existing, openErr := os.OpenFile(path, os.O_RDWR, 0); openErr == nil {
		if lockFile(existing, false) == nil && isStaleLockFile(existing, content) {
			return existing, nil
		}
		_ = existing.Close()
	}
	return nil, err
}

// isStaleLockFile requires the kernel lock on file. Its owner may have removed it since it was opened.
func isStaleLockFile(file *os.File, expectedContent string) bool {
	content, readErr := io.ReadAll(io.LimitReader(file, int64(len(expectedContent))+1))
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(file.Name())
	return errors.Join(readErr, openedErr, currentErr) == nil && string(content) == expectedContent &&
		os.SameFile(opened, current)
}
