package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// The salvaged prepares that exceed Options.MaxSalvagedBytes are only on disk, in one file for each segment or start.

// salvageOverflowFormat has the first and the last op of a file, and the view of the last.
const salvageOverflowFormat = salvageFileName + "-%d-%d-%d"

// storeSalvageOverflow takes prepares in ascending order.
func (s *Storage) storeSalvageOverflow(prepares []*wire.Prepare) error {
	if len(prepares) == 0 || s.isDiskFull || s.isOverflowTooLarge {
		return nil
	}
	last := prepares[len(prepares)-1]
	name := fmt.Sprintf(salvageOverflowFormat, prepares[0].Op, last.Op, last.View)
	err := s.writeSalvageFile(name, prepares)
	if errors.Is(err, vfs.ErrNoSpace) {
		s.isOverflowTooLarge = true
		return s.removeSalvageOverflow() // salvageFileName may still fit.
	}
	return err
}

// ReadSalvageOverflow returns those of the prepares after headOp that Recovered.Salvaged omits, from the files that
// have the next op. They are ordered like Recovered.Salvaged. Any goroutine may call it.
func (s *Storage) ReadSalvageOverflow(headOp uint64) (prepares []*wire.Prepare, err error) {
	names, err := s.fileSystem.List()
	for _, name := range names {
		var firstOp, lastOp, view uint64
		if _, err := fmt.Sscanf(name, salvageOverflowFormat, &firstOp, &lastOp, &view); err == nil &&
			firstOp <= headOp+1 && headOp < lastOp {
			prepares, _ = mergeSalvaged(prepares, readSalvageFile(s.fileSystem, name), headOp, s.getMaxSalvagedBytes())
		}
	}
	return prepares, err
}

func (s *Storage) getMaxSalvagedBytes() int {
	return cmp.Or(s.options.MaxSalvagedBytes, maxSalvagedBytes)
}

func (s *Storage) removeSalvageOverflow() error {
	if removedCount, err := s.removeFilesWithPrefix(salvageFileName + "-"); err != nil || removedCount == 0 {
		return err
	}
	return s.fileSystem.SyncDirectory()
}
