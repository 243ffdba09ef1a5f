package storage

import "github.com/palomar-seats/packlog/internal/storage/catalog"

// GetArchivedRanges returns, as an immutable slice, the ops of the present history that the store at storeIndex of
// Options.Archives has received, or that were pruned from it. It does not block.
func (l *Log) GetArchivedRanges(storeIndex int) []catalog.OpRange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiver.uploaders[storeIndex].ranges
}
