package changefeed

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archiveCallTimeout bounds a call without data. Each archiveMinBytesPerSecond of data add a second.
	archiveCallTimeout       = 30 * time.Second
	archiveMinBytesPerSecond = 1 << 20
	// archiveCloseTimeout bounds a call once the feed is closed.
	archiveCloseTimeout = time.Second
)

// errArchiveStalled is not storage.ErrNotRetained, so a consumer keeps its offset and tries again.
var errArchiveStalled = errors.New("the archive does not respond")

// timeoutFileSystem abandons the calls that a stalled mount blocks, since no system call on a file can be
// canceled. Further calls fail at once until those have returned, so none overtakes them.
type timeoutFileSystem struct {
	vfs.FileSystem
	// ctx ends when the feed is closed.
	ctx            context.Context
	abandonedCount atomic.Int32
}

func callWithTimeout[T any](s *timeoutFileSystem, byteCount int64, call func() (T, error)) (T, error) {
	var zero, result T
	var err error
	if s.abandonedCount.Load() > 0 {
		return zero, s.newStallError()
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	timeout := time.After(archiveCallTimeout + time.Duration(byteCount/archiveMinBytesPerSecond)*time.Second)
	for closed := s.ctx.Done(); ; {
		select {
		case <-done:
			return result, err
		case <-closed:
			closed, timeout = nil, time.After(archiveCloseTimeout)
		case <-timeout:
			s.abandonCall(done)
			return zero, s.newStallError()
		}
	}
}

func (s *timeoutFileSystem) abandonCall(done <-chan struct{}) {
	s.abandonedCount.Add(1)
	go func() {
		<-done
		s.abandonedCount.Add(-1)
	}()
}

func (s *timeoutFileSystem) newStallError() error {
	return fmt.Errorf("%w: %s", errArchiveStalled, s.FileSystem)
}

func (s *timeoutFileSystem) runWithTimeout(byteCount int64, call func() error) error {
	_, err := callWithTimeout(s, byteCount, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (s *timeoutFileSystem) List() ([]string, error) { return callWithTimeout(s, 0, s.FileSystem.List) }

func (s *timeoutFileSystem) Open(name string, create bool) (vfs.File, error) {
	file, err := callWithTimeout(s, 0, func() (vfs.File, error) { return s.FileSystem.Open(name, create) })
	if err != nil {
		return nil, err
	}
	return &timeoutFile{file: file, fileSystem: s}, nil
}

func (s *timeoutFileSystem) Rename(oldName, newName string) error {
	return s.runWithTimeout(0, func() error { return s.FileSystem.Rename(oldName, newName) })
}

func (s *timeoutFileSystem) Remove(name string) error {
	return s.runWithTimeout(0, func() error { return s.FileSystem.Remove(name) })
}

func (s *timeoutFileSystem) SyncDirectory() error {
	return s.runWithTimeout(0, s.FileSystem.SyncDirectory)
}

// timeoutFile may still use the buffer of a call that has returned errArchiveStalled.
type timeoutFile struct {
	file         vfs.File
	fileSystem   *timeoutFileSystem
	writtenBytes atomic.Int64
}

func (f *timeoutFile) Read(buffer []byte, offset int64) (int, error) {
	return callWithTimeout(f.fileSystem, int64(len(buffer)), func() (int, error) { return f.file.Read(buffer, offset) })
}

func (f *timeoutFile) Write(data []byte, offset int64) error {
	f.writtenBytes.Add(int64(len(data)))
	return f.fileSystem.runWithTimeout(int64(len(data)), func() error { return f.file.Write(data, offset) })
}

func (f *timeoutFile) WriteDurably(data []byte, offset int64) error {
	return f.fileSystem.runWithTimeout(int64(len(data)), func() error { return f.file.WriteDurably(data, offset) })
}

func (f *timeoutFile) Sync() error {
	return f.fileSystem.runWithTimeout(f.writtenBytes.Load(), f.file.Sync)
}

func (f *timeoutFile) GetSize() (int64, error) {
	return callWithTimeout(f.fileSystem, 0, f.file.GetSize)
}

func (f *timeoutFile) Truncate(size int64) error {
	return f.fileSystem.runWithTimeout(0, func() error { return f.file.Truncate(size) })
}

func (f *timeoutFile) Close() error {
	result := make(chan error, 1)
	go func() { result <- f.file.Close() }() // Also during a stall, so that no descriptor leaks.
	return f.fileSystem.runWithTimeout(0, func() error { return <-result })
}
