package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// callTimeout bounds a call without data. Each minBytesPerSecond of data add a second.
	callTimeout       = 30 * time.Second
	minBytesPerSecond = 1 << 20
	// wholeObjectBytes is the size that the timeout assumes for a read of a WholeObject.
	wholeObjectBytes = 32 << 20
	// CloseTimeout bounds a call once the context of WithTimeouts has ended.
	CloseTimeout = time.Second
)

// ErrStalled is the error of a call that has timed out.
var ErrStalled = errors.New("the archive does not respond")

// WithTimeouts returns a store that abandons a blocked call, since no system call on a file can be canceled. Further
// calls fail at once until that has returned, so none overtakes it.
func WithTimeouts(ctx context.Context, store Store) Store {
	return &timeoutStore{Store: store, ctx: ctx}
}

type timeoutStore struct {
	Store
	ctx            context.Context
	abandonedCount atomic.Int32
}

func computeTimeout(byteCount int) time.Duration {
	return callTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

func callWithTimeout[T any](s *timeoutStore, byteCount int, call func() (T, error)) (T, error) {
	return callUntilTimeout(s, time.After(computeTimeout(byteCount)), call)
}

// callUntilTimeout takes a nil timeout for a call that only the end of the context bounds.
func callUntilTimeout[T any](s *timeoutStore, timeout <-chan time.Time, call func() (T, error)) (T, error) {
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
	for closed := s.ctx.Done(); ; {
		select {
		case <-done:
			return result, err
		case <-closed:
			closed, timeout = nil, time.After(CloseTimeout)
		case <-timeout:
			s.abandonedCount.Add(1)
			go func() {
				<-done
				s.abandonedCount.Add(-1)
			}()
			return zero, s.newStallError()
		}
	}
}

func (s *timeoutStore) newStallError() error { return fmt.Errorf("%w: %s", ErrStalled, s.Store) }

func (s *timeoutStore) runWithTimeout(byteCount int, call func() error) error {
	_, err := callWithTimeout(s, byteCount, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// CreateObject runs write on the caller's goroutine, so that it does not outlive the call.
func (s *timeoutStore) CreateObject(name string, write func(io.Writer) error) error {
	if s.abandonedCount.Load() > 0 {
		return s.newStallError()
	}
	reader, pipe := io.Pipe()
	result := make(chan error, 1)
	go func() {
		err := s.Store.CreateObject(name, func(writer io.Writer) error {
			_, err := io.Copy(writer, reader)
			return err
		})
		reader.CloseWithError(err)
		result <- err
	}()
	writer := &timeoutWriter{store: s, pipe: pipe}
	err := write(writer)
	if errors.Is(err, ErrStalled) { // The blocked Write keeps abandonedCount raised until the store reads it.
		go func() {
			<-writer.lastWriteDone
			pipe.CloseWithError(err)
		}()
		return err
	}
	pipe.CloseWithError(err)
	storeErr := s.runWithTimeout(writer.byteCount, func() error { return <-result })
	if errors.Is(storeErr, fs.ErrExist) { // The store has not called its write.
		return storeErr
	}
	return cmp.Or(err, storeErr)
}

type timeoutWriter struct {
	store         *timeoutStore
	pipe          *io.PipeWriter
	buffer        []byte
	byteCount     int
	lastWriteDone chan struct{}
}

func (w *timeoutWriter) Write(data []byte) (int, error) {
	done := make(chan struct{})
	w.buffer, w.byteCount, w.lastWriteDone = append(w.buffer[:0], data...), w.byteCount+len(data), done
	var err error
	go func() {
		defer close(done)
		_, err = w.pipe.Write(w.buffer)
	}()
	return callWithTimeout(w.store, len(data), func() (int, error) {
		<-done
		return len(data), err
	})
}

func (s *timeoutStore) ReadObject(name string, offset int64, size int) ([]byte, error) {
	byteCount := size
	if size == WholeObject {
		byteCount = wholeObjectBytes
	}
	return callWithTimeout(s, byteCount, func() ([]byte, error) { return s.Store.ReadObject(name, offset, size) })
}

func (s *timeoutStore) DeleteObject(name string) error {
	return s.runWithTimeout(0, func() error { return s.Store.DeleteObject(name) })
}

func (s *timeoutStore) ListObjects() ([]string, error) {
	if _, isBucket := s.Store.(*Bucket); isBucket { // It has a timeout for each page.
		return callUntilTimeout(s, nil, s.Store.ListObjects)
	}
	return callWithTimeout(s, 0, s.Store.ListObjects)
}

func (s *timeoutStore) MeasureVolume() (vfs.Volume, error) {
	return callWithTimeout(s, 0, func() (vfs.Volume, error) { return MeasureVolume(s.Store) })
}
