package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archiveGapFileName keeps LogStatus.ArchiveGap across restarts, until the operator deletes the file.
	archiveGapFileName = "archive-gap"
	kindArchiveGap     = envelopeKind("PLOGAGAP")
)

// archiveGap encloses the ops that were recycled without being archived. It is zero if there are none.
type archiveGap struct{ FirstOp, LastOp uint64 }

// loadArchiveGap precedes the start of the maintenance.
func (l *Log) loadArchiveGap() error {
	data, err := vfs.ReadFile(l.fileSystem, archiveGapFileName, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var gap archiveGap
	parsed, err := parseEnvelope(kindArchiveGap, data)
	if err == nil {
		_, err = parseStruct(parsed.payload, &gap)
	}
	if err != nil {
		gap = archiveGap{FirstOp: 1, LastOp: l.head.Op} // A corrupt file still proves a gap.
	}
	l.maintenance.storedGap, l.archiver.gapFirstOp, l.archiver.gapLastOp = gap, gap.FirstOp, gap.LastOp
	return nil
}

// storeArchiveGap writes the gap if it has changed. It precedes the erasure of the retired segments.
func (l *Log) storeArchiveGap() error {
	l.mutex.Lock()
	gap := archiveGap{FirstOp: l.archiver.gapFirstOp, LastOp: l.archiver.gapLastOp}
	l.mutex.Unlock()
	if gap == l.maintenance.storedGap {
		return nil
	}
	content := encodeEnvelope(kindArchiveGap, l.identity.ClusterID, appendStruct(nil, gap))
	if err := ReplaceFile(l.fileSystem, archiveGapFileName, content); err != nil {
		return fmt.Errorf("write %s: %w", archiveGapFileName, err)
	}
	l.maintenance.storedGap = gap
	return nil
}
