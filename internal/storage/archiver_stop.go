package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// archiveCloseTimeout bounds the last pass, which a backlog or a stalled store could prolong without limit. The next
// Open resumes it.
const archiveCloseTimeout = 5 * time.Second

// ErrUnarchived means that Close has left committed ops out of the archive. The next Open resumes.
var ErrUnarchived = errors.New("committed ops are not archived")

// MarkFinalCommit is the last MarkCommitted before Close. A majority can commit an op without this replica's
// disk, so getPrepare, which returns nil for an unknown op, supplies the committed prepares that the log lacks.
// They must stay valid until Close has returned.
func (l *Log) MarkFinalCommit(position wire.Position, getPrepare func(op uint64) *wire.Prepare) {
	if !l.HasArchive() {
		return
	}
	l.MarkCommitted(position)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var prepares []*wire.Prepare
	for op := position.Op; op > l.committedOp; op-- {
		prepare := getPrepare(op)
		if prepare == nil {
			break
		}
		prepares = append(prepares, prepare)
		if prepare.Parent == l.head.Checksum {
			l.committedOp = l.head.Op
		}
	}
	slices.Reverse(prepares)
	l.archiver.finalPrepares = prepares
}

// stopArchiver archives the remaining committed ops.
func (l *Log) stopArchiver() {
	a := &l.archiver
	if l.file == nil {
		return
	}
	if a.stop == nil {
		l.runUploaders(passFinal)
		return
	}
	close(a.stop)
	select {
	case <-a.done:
	case <-time.After(archiveCloseTimeout):
		l.mutex.Lock()
		defer l.mutex.Unlock()
		a.isAbandoned = true
	}
}

// uploadFinalPrepares uploads those of archiver.finalPrepares that the store lacks, once it has the ops of the log.
func (u *uploader) uploadFinalPrepares() error {
	l := u.log
	l.mutex.Lock()
	prepares, hasEarlierOps := l.archiver.finalPrepares, l.findCommittedRange(u.archivedOp+1).FirstOp > 0
	l.mutex.Unlock()
	if hasEarlierOps {
		return nil
	}
	for len(prepares) > 0 && prepares[0].Op <= u.archivedOp {
		prepares = prepares[1:]
	}
	return u.uploadFiles(slices.Collect(slices.Chunk(prepares, maxArchiveRawSize/wire.MaxPrepareSize))...)
}

// fillFinalGaps uploads the ops of the objects that were deleted since the last listing.
func (u *uploader) fillFinalGaps() error {
	if err := u.listFiles(); err != nil {
		return fmt.Errorf("list %s: %w", u.store, err)
	}
	if err := u.resolveContradiction(); err != nil {
		return err
	}
	for previous := []catalog.OpRange(nil); !slices.Equal(previous, u.ranges); {
		previous = u.ranges
		if err := u.fillGaps(); err != nil {
			return err
		}
	}
	return nil
}

// CheckArchiveIsComplete follows Storage.Close. It returns nil or ErrUnarchived.
func (l *Log) CheckArchiveIsComplete() error {
	if !l.HasArchive() || l.getHistoryID().IsZero() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a, lastOp := &l.archiver, l.committedOp
	firstOp := l.findCommittedRange(a.archivedOp + 1).FirstOp
	if index := slices.IndexFunc(l.segments, l.awaitsGapFill); index >= 0 {
		firstOp = l.segments[index].firstOp
	}
	for _, prepare := range a.finalPrepares {
		if prepare.Op > a.archivedOp {
			firstOp, lastOp = cmp.Or(firstOp, prepare.Op), prepare.Op
		}
	}
	if firstOp == 0 {
		return nil
	}
	cause := cmp.Or(l.getArchiveError(), fmt.Errorf("%s took longer than %v", l.options.Archives, archiveCloseTimeout))
	return fmt.Errorf("%w: a restore may lack ops %d to %d; repair the archive and start this replica again: %s",
		ErrUnarchived, firstOp, lastOp, cause.Error())
}
