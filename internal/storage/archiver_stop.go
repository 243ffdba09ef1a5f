package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ErrUnarchived means that Close has left committed ops out of the archive. The next Open resumes.
var ErrUnarchived = errors.New("committed ops are not archived")

// MarkFinalCommit is the last MarkCommitted before Close. A majority can commit an op without this replica's
// disk, so getPrepare, which returns nil for an unknown op, supplies the committed prepares that the log lacks.
// They must stay valid until Close has returned.
func (l *Log) MarkFinalCommit(position wire.Position, getPrepare func(op uint64) *wire.Prepare) {
	if l.options.Archive == nil {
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
		l.archiveCommitted(true)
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

// archiveFinalPrepares writes those of prepares that are not archived yet. It follows the ops of the log.
func (l *Log) archiveFinalPrepares(prepares []*wire.Prepare) error {
	for len(prepares) > 0 && prepares[0].Op <= l.archiver.archivedOp {
		prepares = prepares[1:]
	}
	if len(prepares) == 0 {
		return nil
	}
	file, err := l.archivePrepares(prepares)
	if err == nil {
		l.recordArchivedFile(file)
	}
	return err
}

// archivePrepares creates the file of prepares, which is not empty.
func (l *Log) archivePrepares(prepares []*wire.Prepare) (ArchiveFile, error) {
	file, _, err := l.createArchiveFile(prepares[0].Op, func(writer *sequentialWriter) (lastOp uint64, _ error) {
		for _, prepare := range prepares {
			writer.write(prepare.Bytes)
		}
		return prepares[len(prepares)-1].Op, nil
	})
	return file, err
}

// CheckArchiveIsComplete follows Storage.Close. It returns nil or ErrUnarchived.
func (l *Log) CheckArchiveIsComplete() error {
	if l.options.Archive == nil || l.getHistoryID().IsZero() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a, lastOp := &l.archiver, l.committedOp
	firstOp, _, _ := l.findUnarchivedRange()
	for _, prepare := range a.finalPrepares {
		if prepare.Op > a.archivedOp {
			firstOp, lastOp = cmp.Or(firstOp, prepare.Op), prepare.Op
		}
	}
	if firstOp == 0 {
		return nil
	}
	cause := cmp.Or(a.lastError, fmt.Errorf("%s took longer than %v", l.options.Archive, archiveCloseTimeout))
	return fmt.Errorf("%w: a restore may lack ops %d to %d; repair the archive and start this replica again: %s",
		ErrUnarchived, firstOp, lastOp, cause.Error())
}
