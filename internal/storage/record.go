package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	recordMagic      = "PLOGWAL\xa5"
	recordHeaderSize = 136
)

// segmentDescriptor says where a segment belongs in the log. Every record of
// the segment repeats it, so no single block is needed to interpret a file,
// and starting a segment costs no additional write.
type segmentDescriptor struct {
	clusterID  wire.ClusterID
	secret     uint64
	fileNumber uint32
	// sequence orders the segments. A recycled file gets a new one, which
	// invalidates its old records.
	sequence uint64
	// firstOp is the op of the segment's first prepare; the others are consecutive.
	firstOp uint64
	// truncateOp voids every later op in all earlier segments. It is firstOp-1,
	// except after Log.Reset.
	truncateOp uint64
	// previousSequence and previousTruncateOp are those of the preceding segment,
	// so that losing that whole file does not undo its truncation.
	previousSequence, previousTruncateOp uint64
}

// recordHeader precedes each prepare. A marker is a record without a prepare,
// whose position is the head of the log.
type recordHeader struct {
	segmentDescriptor
	version uint32
	// offset is the record's own file offset, which exposes misdirected writes.
	offset      uint32
	prepareSize uint32
	// syncedOp was the durable head when the record was written. It proves that
	// an unreadable op at or below it is corrupt, not torn.
	syncedOp uint64
	position wire.Position
}

func (h *recordHeader) isMarker() bool { return h.prepareSize == 0 }

// encode writes the header to the first recordHeaderSize bytes of buffer.
func (h *recordHeader) encode(buffer []byte) {
	order := binary.LittleEndian
	data := append(buffer[:0], recordMagic...)
	for _, value := range [...]uint32{h.version, h.fileNumber, h.offset, h.prepareSize} {
		data = order.AppendUint32(data, value)
	}
	for _, value := range [...]uint64{h.secret, h.sequence, h.firstOp, h.truncateOp, h.syncedOp, h.position.View,
		h.position.Op} {
		data = order.AppendUint64(data, value)
	}
	data = append(append(data, h.position.Checksum[:]...), h.clusterID[:]...)
	data = order.AppendUint64(order.AppendUint64(data, h.previousSequence), h.previousTruncateOp)
	order.PutUint64(buffer[len(data):], xxh3.Hash(data))
}

// parseRecordHeader decodes the header at the start of data, which was read at
// offset of the file with fileNumber.
func parseRecordHeader(data []byte, fileNumber uint32, offset int) (recordHeader, bool) {
	const checksumOffset = recordHeaderSize - 8
	order := binary.LittleEndian
	if len(data) < recordHeaderSize || string(data[:len(recordMagic)]) != recordMagic ||
		xxh3.Hash(data[:checksumOffset]) != order.Uint64(data[checksumOffset:]) {
		return recordHeader{}, false
	}
	header := recordHeader{
		version:     order.Uint32(data[8:]),
		offset:      order.Uint32(data[16:]),
		prepareSize: order.Uint32(data[20:]),
		segmentDescriptor: segmentDescriptor{
			fileNumber: order.Uint32(data[12:]),
			secret:     order.Uint64(data[24:]),
			sequence:   order.Uint64(data[32:]),
			firstOp:    order.Uint64(data[40:]),
			truncateOp: order.Uint64(data[48:]),
			clusterID:  wire.ClusterID(data[96:]),

			previousSequence:   order.Uint64(data[112:]),
			previousTruncateOp: order.Uint64(data[120:]),
		},
		syncedOp: order.Uint64(data[56:]),
		position: wire.Position{View: order.Uint64(data[64:]), Op: order.Uint64(data[72:]),
			Checksum: wire.Checksum(data[80:])},
	}
	return header, header.fileNumber == fileNumber && int(header.offset) == offset
}

// parsePrepare verifies the prepare that follows the header at the start of data.
func (h *recordHeader) parsePrepare(data []byte) (*wire.Prepare, error) {
	prepare, err := wire.ParsePrepare(data[recordHeaderSize:])
	if err != nil {
		return nil, err
	}
	if prepare.GetPosition() != h.position || prepare.Size != h.prepareSize {
		return nil, fmt.Errorf("record of op %d holds prepare %d with checksum %s, expected %s",
			h.position.Op, prepare.Op, prepare.Checksum, h.position.Checksum)
	}
	return prepare, nil
}

// scanRecords yields every intact record header with the given secret in the
// content of a file, stale ones included. It skips padding and corrupt ranges,
// and the prepares of the segment with liveSequence, which is 0 if unknown.
func scanRecords(data []byte, fileNumber uint32, secret, liveSequence uint64) iter.Seq[recordHeader] {
	return func(yield func(recordHeader) bool) {
		for offset := 0; offset < len(data); {
			distance := bytes.Index(data[offset:], []byte(recordMagic))
			if distance < 0 {
				return
			}
			offset += distance
			header, ok := parseRecordHeader(data[offset:], fileNumber, offset)
			if !ok || header.secret != secret {
				offset++
				continue
			}
			if !yield(header) {
				return
			}
			offset += recordHeaderSize
			// The body of a stale record may have been overwritten by newer ones.
			if header.sequence == liveSequence {
				offset += int(header.prepareSize)
			}
		}
	}
}
