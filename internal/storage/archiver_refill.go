package storage

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// GetArchivedRanges returns, as an immutable slice, the ops of the present history that the store at storeIndex of
// Options.Archives has received, or that were pruned from it. It does not block.
func (l *Log) GetArchivedRanges(storeIndex int) []catalog.OpRange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiver.uploaders[storeIndex].ranges
}

// RestoreArchiveFile writes a corrupt object again from the log. It returns ErrNotRetained if that lacks its ops.
func (l *Log) RestoreArchiveFile(store objectstore.Store, file ArchiveFile) error {
	var prepares []*wire.Prepare
	for op := file.FirstOp; op <= file.LastOp; op = file.FirstOp + uint64(len(prepares)) {
		next, err := l.Read(op, file.LastOp, archiveIOSize)
		if err != nil {
			return err
		}
		prepares = append(prepares, next...)
	}
	if NewArchiveFile(file.HistoryID, prepares) != file {
		return fmt.Errorf("the ops of %s are %w", file.GetName(), ErrNotRetained)
	}
	return file.Upload(store, l.getArchiveOrigin(), prepares, nil)
}
