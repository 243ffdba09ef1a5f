package storage

import (
	"bytes"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxSalvagedBytes bounds Recovered.Salvaged.
const maxSalvagedBytes = 256 << 20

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
