package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// ErrGap means that no file holds an op that precedes an archived one.
var ErrGap = errors.New("the archive lacks op")

// ReadPrepares returns at least one prepare from firstOp on. Unless IsReadFailure, the error is storage.ErrNotRetained,
// joined with the errors of the corrupt copies.
func (h *History) ReadPrepares(firstOp uint64) ([]*wire.Prepare, error) {
	return readPrepares(h.Files, firstOp)
}

func readPrepares(files []File, firstOp uint64) ([]*wire.Prepare, error) {
	var failure, readErr error
	for _, file := range files {
		if file.FirstOp > firstOp {
			break
		} else if file.LastKeptOp < firstOp {
			continue
		}
		prepares, err := file.ReadPrepares()
		if index := firstOp - file.FirstOp; index < uint64(len(prepares)) {
			return prepares[index:], nil
		}
		if failure = errors.Join(failure, err); IsReadFailure(err) {
			readErr = err
		}
	}
	return nil, cmp.Or(readErr, error(missingOpError{firstOp, failure}))
}

type missingOpError struct {
	op    uint64
	cause error
}

func (e missingOpError) Error() string {
	return errors.Join(fmt.Errorf("op %d is %w in an archive", e.op, storage.ErrNotRetained), e.cause).Error()
}

func (e missingOpError) Unwrap() error { return errors.Join(storage.ErrNotRetained, e.cause) }

// ReadLog visits the prepares after head in order, and reads the next file meanwhile. files is ordered by first op. It
// fails with ErrGap if a later op exists but the next one is unreadable.
func ReadLog(files []File, head wire.PrepareHeader, visit func(*wire.Prepare) error) error {
	var prepares []*wire.Prepare
	var readErr error
	var reader sync.WaitGroup
	defer reader.Wait()
	startRead := func(firstOp uint64) {
		for len(files) > 0 && files[0].LastKeptOp < firstOp {
			files = files[1:]
		}
		reader.Go(func() { prepares, readErr = readPrepares(files, firstOp) })
	}
	for startRead(head.Op + 1); len(files) > 0; {
		if reader.Wait(); readErr != nil {
			missing, isMissing := errors.AsType[missingOpError](readErr)
			if !isMissing {
				return fmt.Errorf("read archived op %d: %w", head.Op+1, readErr)
			}
			readErr = missing.cause
			if errors.Is(readErr, fs.ErrNotExist) {
				if err := findLaterPrune(files, head.Op+1); err != nil {
					return err
				}
			}
			return errors.Join(fmt.Errorf("%w %d but continues after it; add the other replicas' archives", ErrGap,
				head.Op+1), readErr)
		}
		current := prepares
		startRead(current[len(current)-1].Op + 1)
		for _, prepare := range current {
			if err := replay.CheckSuccessor(head, prepare.PrepareHeader); err != nil {
				return fmt.Errorf("archived op %d: %w", prepare.Op, err)
			}
			if err := visit(prepare); err != nil {
				return err
			}
			head = prepare.PrepareHeader
		}
	}
	return nil
}

type headerKey struct {
	file storage.ArchiveFile
	op   uint64
}

// ReadHeader returns the header of op from any intact copy.
func (h *History) ReadHeader(op uint64) (header wire.PrepareHeader, exists bool) {
	listing := cmp.Or(h.Listing, NewListing(nil))
	index := slices.IndexFunc(h.Files, func(file File) bool { return file.GetOps().Contains(op) })
	if index < 0 {
		return header, false
	}
	key := headerKey{h.Files[index].ArchiveFile, op}
	if cached, isCached := listing.headers.Load(key); isCached {
		header, exists = cached.(wire.PrepareHeader)
		return header, exists
	}
	prepares, err := readPrepares(h.Files[index:], op)
	if listing.RecordReadError(err); err != nil {
		return header, false
	}
	listing.headers.Store(key, prepares[0].PrepareHeader)
	return prepares[0].PrepareHeader, true
}

// ReadChecksum returns the checksum of op, which the next op has too.
func (h *History) ReadChecksum(op uint64) (checksum wire.Checksum, exists bool) {
	if header, exists := h.ReadHeader(op); exists {
		return header.Checksum, true
	}
	next, exists := h.ReadHeader(op + 1)
	return next.Parent, exists
}
