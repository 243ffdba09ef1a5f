package storage

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// catalogView is what the log knows of the replicated catalog. Log.mutex guards it.
type catalogView struct {
	catalog *catalog.Catalog
	// isCurrent says that the replica has caught up once since Open, so that catalog lacks none of its stores.
	isCurrent bool
	// coveredOp is the op up to which each required op is in a store, by catalog or by an uploader.
	coveredOp uint64
	// membership and standbys are zero until SetMembership.
	membership wire.Membership
	standbys   wire.MemberSet
}

// SetCatalog takes the immutable catalog after the last op that is executed and committed. It does not block.
func (l *Log) SetCatalog(committed *catalog.Catalog, isCurrent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isCurrent != l.view.isCurrent || !slices.Equal(committed.Stores, l.view.catalog.Stores) {
		l.wakeUploaders()
	}
	l.view.catalog, l.view.isCurrent = committed, isCurrent
	l.updateCoveredOp()
}

// GetCatalog returns the arguments of SetCatalog, or an unstarted catalog before its first call. It does not block.
func (l *Log) GetCatalog() (_ *catalog.Catalog, isCurrent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view.catalog, l.view.isCurrent
}

// loadCheckpointCatalog serves a log that must archive before it has the space to open. After an error it uses only an
// archive that it has written before.
func (l *Log) loadCheckpointCatalog() {
	latest := l.checkpoints.GetLatest()
	if latest == nil || l.options.DecodeCatalog == nil {
		return
	}
	decoded, err := l.options.DecodeCatalog(func(arrayID uint32) (array []byte, _ error) {
		for index, chunk := range latest.Chunks {
			if chunk.ID>>32 != uint64(arrayID) {
				continue
			}
			data, err := vfs.ReadRange(l.fileSystem, chunkFileName, latest.offsets[index], int(chunk.StoredSize))
			if err == nil {
				data, err = chunk.DecodeStored(data, make([]byte, chunk.Size))
			}
			if err != nil {
				return nil, err
			}
			array = append(array, data...)
		}
		return array, nil
	})
	if err == nil {
		l.SetCatalog(decoded, true)
	}
}

// updateCoveredOp requires mutex.
func (l *Log) updateCoveredOp() {
	var ranges []catalog.OpRange
	for _, u := range l.archiver.uploaders {
		ranges = append(ranges, u.ranges...)
	}
	l.view.coveredOp = l.view.catalog.FindArchivedOp(ranges)
}

// IsPrefixRecyclable reports whether a replica that copies this log from firstOp on omits only ops that a store holds,
// or that the catalog does not require. It does not block.
func (l *Log) IsPrefixRecyclable(firstOp uint64) bool {
	if firstOp <= 1 {
		return false
	}
	base := l.checkpoints.FindOldest(firstOp - 1) // The copy starts after base.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Beside a corrupt record, a failing archive is no reason to give up the copy of a stopped peer.
	isDamagedTwice := firstOp > l.findOldestOp() && l.getArchiveError() != nil
	return base != nil && base.Head.Op <= l.view.coveredOp && !isDamagedTwice
}

// CheckReplacesNoLostBase returns an error if manifest is the oldest checkpoint of a log that must keep its unarchived
// ops, and follows some of them. isAwaitingArchive keeps a checkpoint before those, so that one is lost. It does not
// block.
func (c *Checkpoints) CheckReplacesNoLostBase(manifest *Manifest) error {
	if manifest == nil || !c.options.KeepsUnarchivedOps || len(c.options.Archives) == 0 {
		return nil
	}
	c.log.mutex.Lock()
	oldestOp := c.log.findOldestOp()
	archivedOp := max(c.log.view.coveredOp, c.log.archiver.archivedOp, c.log.recycledArchivedOp)
	c.log.mutex.Unlock()
	if oldestOp == 1 || manifest.Head.Op <= max(oldestOp-1, archivedOp) || manifest != c.FindOldest(oldestOp-1) {
		return nil
	}
	return fmt.Errorf("no checkpoint before op %d is readable, and the archive lacks ops up to that one",
		manifest.Head.Op)
}
