package storage

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// maxSalvagedBytes is the default of Options.MaxSalvagedBytes.
	maxSalvagedBytes = 256 << 20
	// salvageFileName has the concatenated prepares of Recovered.Salvaged while Metadata.LostOp is not 0.
	salvageFileName = "salvaged-prepares"
)

// recoverSalvage sets state.Salvaged, and stores it before the metadata records state.Damage.
func (s *Storage) recoverSalvage(state *directoryState) (err error) {
	s.hasSalvageFile = state.hasEarlierDamage || state.log.isDamaged
	if !state.hasEarlierDamage {
		if err := cmp.Or(s.removeSalvageOverflow(), s.removeSalvageFile()); err != nil {
			return err
		}
	}
	if s.isDiskFull && s.hasSalvageFile {
		return s.linkSalvage(state)
	}
	if state.Salvaged, err = state.log.salvagePrepares(s.getMaxSalvagedBytes(), s.storeSalvageOverflow); err != nil {
		return err
	}
	hasNewPrepares := len(state.Salvaged) > 0
	if state.hasEarlierDamage {
		var overflow []*wire.Prepare
		state.Salvaged, overflow = mergeSalvaged(state.Salvaged, readSalvageFile(s.fileSystem, salvageFileName),
			state.log.head.Op, s.getMaxSalvagedBytes())
		if err := s.storeSalvageOverflow(overflow); err != nil {
			return err
		}
		if len(state.Salvaged) == 0 {
			return s.removeSalvageFile()
		}
	}
	if !hasNewPrepares {
		return nil
	}
	return s.writeSalvageFile(salvageFileName, state.Salvaged)
}

func (s *Storage) writeSalvageFile(name string, prepares []*wire.Prepare) error {
	var parts [][]byte
	for _, prepare := range prepares {
		parts = append(parts, prepare.Bytes)
	}
	err := writeFileAtomically(s.fileSystem, salvageFileName+".partial", name, parts...)
	if errors.Is(err, vfs.ErrReadBackMismatch) {
		return nil // Corruption fails no start.
	}
	return err
}

// readSalvageFile returns the prepares before the first corrupt one, and none after an error.
func readSalvageFile(fileSystem vfs.FileSystem, name string) (prepares []*wire.Prepare) {
	data, err := vfs.ReadFile(fileSystem, name, nil)
	for err == nil {
		var prepare *wire.Prepare
		if prepare, err = wire.ParsePrepare(data); err == nil {
			data = data[prepare.Size:]
			prepares = append(prepares, clonePrepare(prepare))
		}
	}
	return prepares
}

func clonePrepare(prepare *wire.Prepare) *wire.Prepare {
	return &wire.Prepare{PrepareHeader: prepare.PrepareHeader, Bytes: bytes.Clone(prepare.Bytes)}
}

// mergeSalvaged returns the distinct prepares after headOp in ascending order, and for one op the latest view first.
// overflow has those beyond maxBytes, but never the first.
func mergeSalvaged(first, second []*wire.Prepare, headOp uint64, maxBytes int) (merged, overflow []*wire.Prepare) {
	prepares := slices.Concat(first, second)
	slices.SortStableFunc(prepares, func(a, b *wire.Prepare) int {
		return cmp.Or(cmp.Compare(a.Op, b.Op), cmp.Compare(b.View, a.View))
	})
	byteCount := 0
	for index, prepare := range prepares {
		if prepare.Op <= headOp || index > 0 && prepare.Checksum == prepares[index-1].Checksum {
			continue
		}
		if byteCount += len(prepare.Bytes); byteCount > maxBytes && len(merged) > 0 {
			overflow = append(overflow, prepare)
		} else {
			merged = append(merged, prepare)
		}
	}
	return merged, overflow
}

func (s *Storage) removeSalvageFile() error {
	err := s.fileSystem.Remove(salvageFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, s.fileSystem.SyncDirectory())
}

// salvagePrepares returns the prepares of forEachSalvagedSegment. It passes those beyond maxBytes to storeOverflow, by
// segment.
func (s *logScan) salvagePrepares(
	maxBytes int, storeOverflow func([]*wire.Prepare) error,
) (salvaged []*wire.Prepare, err error) {
	byteCount := 0
	err = s.forEachSalvagedSegment(func(_ *segment, prepares []*wire.Prepare) error {
		for index, prepare := range prepares {
			if byteCount += len(prepare.Bytes) + recordHeaderSize; byteCount > maxBytes {
				return storeOverflow(prepares[index:])
			}
			salvaged = append(salvaged, clonePrepare(prepare))
		}
		return nil
	})
	return salvaged, err
}

// forEachSalvagedSegment visits each segment with intact prepares after the first unreadable op, which openLog is about
// to void. Their bytes are valid only during the call.
func (s *logScan) forEachSalvagedSegment(visit func(*segment, []*wire.Prepare) error) (err error) {
	var data []byte
	for _, segment := range s.segments {
		if !s.isDamaged || segment.lastOp <= s.head.Op {
			continue
		}
		if data, err = readSegmentFile(s.fileSystem, segment.fileNumber, data); err != nil {
			return err
		}
		content := parseSegment(data, segment.segmentDescriptor)
		var prepares []*wire.Prepare
		for index, header := range content.headers {
			if header.Op > s.head.Op && header.Op <= segment.lastOp {
				stored := data[content.records[index].offset+recordHeaderSize:][:header.Size]
				prepares = append(prepares, &wire.Prepare{PrepareHeader: header, Bytes: stored})
			}
		}
		if len(prepares) == 0 {
			continue
		}
		if err := visit(segment, prepares); err != nil {
			return err
		}
	}
	return nil
}
