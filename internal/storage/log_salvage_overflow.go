package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The salvaged prepares that exceed Options.MaxSalvagedBytes are only on disk, in one file for each segment or start.

// salvageOverflowFormat has the first and the last op of a file, and the view of the last.
const salvageOverflowFormat = salvageFileName + "-%d-%d-%d"

// storeSalvageOverflow takes prepares in ascending order.
func (s *Storage) storeSalvageOverflow(prepares []*wire.Prepare) error {
	if len(prepares) == 0 {
		return nil
	}
	last := prepares[len(prepares)-1]
	return s.writeSalvageFile(fmt.Sprintf(salvageOverflowFormat, prepares[0].Op, last.Op, last.View), prepares)
}

func parseSalvageOverflowName(name string) (firstOp, lastOp uint64, isValid bool) {
	var view uint64
	_, err := fmt.Sscanf(name, salvageOverflowFormat, &firstOp, &lastOp, &view)
	return firstOp, lastOp, err == nil
}

// ReadSalvageOverflow returns those of the prepares after headOp that Recovered.Salvaged omits, from the files that
// have the next op. They are ordered like Recovered.Salvaged. Any goroutine may call it.
func (s *Storage) ReadSalvageOverflow(headOp uint64) (prepares []*wire.Prepare, err error) {
	names, err := s.fileSystem.List()
	for _, name := range names {
		firstOp, lastOp, isValid := parseSalvageOverflowName(name)
		if isValid && firstOp <= headOp+1 && headOp < lastOp {
			prepares, _ = mergeSalvaged(prepares, readSalvageFile(s.fileSystem, name), headOp, s.getMaxSalvagedBytes())
		}
	}
	for _, link := range parseSalvageLinks(names) {
		if link.firstOp <= headOp+1 && headOp < link.lastOp {
			linked, readErr := s.readSalvageLink(link)
			prepares, _ = mergeSalvaged(prepares, linked, headOp, s.getMaxSalvagedBytes())
			err = errors.Join(err, readErr)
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
