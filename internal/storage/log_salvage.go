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
	// maxSalvagedBytes bounds Recovered.Salvaged.
	maxSalvagedBytes = 256 << 20
	// salvageFileName has the concatenated prepares of Recovered.Salvaged while Metadata.LostOp is not 0.
	salvageFileName = "salvaged-prepares"
)

// recoverSalvage sets state.Salvaged, and stores it before the metadata records state.Damage.
func (s *Storage) recoverSalvage(state *directoryState) (err error) {
	if state.Salvaged, err = state.log.salvagePrepares(); err != nil {
		return err
	}
	hasNewPrepares := len(state.Salvaged) > 0
	if state.hasEarlierDamage {
		state.Salvaged = mergeSalvaged(state.Salvaged, readSalvageFile(s.fileSystem), state.log.head.Op)
	}
	s.hasSalvageFile = len(state.Salvaged) > 0
	if !state.hasEarlierDamage || !s.hasSalvageFile || s.isDiskFull {
		err = s.removeSalvageFile()
	}
	if err != nil || !hasNewPrepares || s.isDiskFull {
		return err
	}
	var parts [][]byte
	for _, prepare := range state.Salvaged {
		parts = append(parts, prepare.Bytes)
	}
	err = writeFileAtomically(s.fileSystem, salvageFileName+".partial", salvageFileName, parts...)
	if errors.Is(err, vfs.ErrReadBackMismatch) {
		return nil // Corruption fails no start, and this process has the prepares in memory.
	}
	return err
}

// readSalvageFile returns the prepares before the first corrupt one, and none after an error.
func readSalvageFile(fileSystem vfs.FileSystem) (prepares []*wire.Prepare) {
	data, err := vfs.ReadFile(fileSystem, salvageFileName, nil)
	for err == nil {
		var prepare *wire.Prepare
		if prepare, err = wire.ParsePrepare(data); err == nil {
			data = data[prepare.Size:]
			prepare.Bytes = bytes.Clone(prepare.Bytes)
			prepares = append(prepares, prepare)
		}
	}
	return prepares
}

// mergeSalvaged returns the distinct prepares after headOp in ascending order, and for one op the latest view first.
func mergeSalvaged(first, second []*wire.Prepare, headOp uint64) (merged []*wire.Prepare) {
	prepares := slices.Concat(first, second)
	slices.SortStableFunc(prepares, func(a, b *wire.Prepare) int {
		return cmp.Or(cmp.Compare(a.Op, b.Op), cmp.Compare(b.View, a.View))
	})
	byteCount := 0
	for index, prepare := range prepares {
		if prepare.Op <= headOp || index > 0 && prepare.Checksum == prepares[index-1].Checksum {
			continue
		}
		if byteCount += len(prepare.Bytes); byteCount > maxSalvagedBytes {
			break
		}
		merged = append(merged, prepare)
	}
	return merged
}

func (s *Storage) removeSalvageFile() error {
	err := s.fileSystem.Remove(salvageFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, s.fileSystem.SyncDirectory())
}

// salvagePrepares returns the intact prepares after the first unreadable op, which openLog is about to void.
func (s *logScan) salvagePrepares() (prepares []*wire.Prepare, err error) {
	var data []byte
	byteCount := 0
	for _, segment := range s.segments {
		if !s.isDamaged || segment.lastOp <= s.head.Op {
			continue
		}
		if data, err = readSegmentFile(s.fileSystem, segment.fileNumber, data); err != nil {
			return nil, err
		}
		content := parseSegment(data, segment.segmentDescriptor)
		for index, header := range content.headers {
			if header.Op <= s.head.Op || header.Op > segment.lastOp {
				continue
			}
			if byteCount += int(header.Size) + recordHeaderSize; byteCount > maxSalvagedBytes {
				return prepares, nil
			}
			stored := data[content.records[index].offset+recordHeaderSize:][:header.Size]
			prepares = append(prepares, &wire.Prepare{PrepareHeader: header, Bytes: bytes.Clone(stored)})
		}
	}
	return prepares, nil
}
