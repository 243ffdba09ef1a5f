package multibatch

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	// PackHeaderSize is the size of the header of a pack or a result pack in bytes.
	PackHeaderSize = 48
	// BatchEntrySize is the size of one batch's entry in the trailer of a pack.
	BatchEntrySize = 20
	// actorBatchEntrySize replaces BatchEntrySize in a pack with a Batch.Actor.
	actorBatchEntrySize = BatchEntrySize + 4
	// MaxBatchEntrySize replaces BatchEntrySize in a pack with Batch.Limits.
	MaxBatchEntrySize = actorBatchEntrySize + actorLimitsSize
	// ReplyEntrySize is the size of one reply's entry in the trailer of a result pack.
	ReplyEntrySize = 10
	// MaxPackSize bounds RawSize. A result pack is never larger than the RawSize of its pack.
	MaxPackSize = 1 << 20
	// MinPackSizeLimit is the RawSize of a pack with one batch of MaxEventCount events:
	// the smallest size limit under which every valid batch can be packed.
	MinPackSizeLimit = PackHeaderSize + MaxEventCount*EventSize + MaxBatchEntrySize

	versionOffset  = 41
	checksumSize   = 8
	deadlineOffset = 44
)

// PackID identifies a pack. A resent pack keeps its ID, and its result pack carries it too.
type PackID struct {
	// Gateway is the random ID of the gateway core that built the pack.
	Gateway uint64
	// Sequence numbers the packs of that gateway.
	Sequence uint64
}

// PackHeader describes a pack or a result pack.
type PackHeader struct {
	// ID identifies the pack.
	ID PackID
	// Checksum covers every byte of the pack after the checksum field.
	Checksum uint64
	// Size is the encoded size in bytes, header included. The body is compressed if Size < RawSize.
	Size int
	// RawSize is the size in bytes, header included, that the pack has without compression.
	RawSize int
	// BatchCount is the number of batches or replies, at least 1.
	BatchCount int
	// EventCount is the number of events or results.
	EventCount int
	// Deadline applies to every write in a pack. A result pack has none.
	Deadline Deadline
}

// format holds what distinguishes a pack from a result pack.
type format struct {
	name         string
	tag, version byte
	elementSize  int
	entrySize    int // The last byte of an entry is its element count.
}

var (
	packFormat      = format{name: "pack", tag: 'P', version: 1, elementSize: EventSize, entrySize: BatchEntrySize}
	actorPackFormat = format{name: "pack", tag: 'P', version: 2, elementSize: EventSize, entrySize: actorBatchEntrySize}
	limitPackFormat = format{name: "pack", tag: 'P', version: 3, elementSize: EventSize, entrySize: MaxBatchEntrySize}
	resultFormat    = format{
		name: "result pack", tag: 'R', version: 1, elementSize: ResultSize, entrySize: ReplyEntrySize,
	}
)

// selectPackFormat returns the format that the header at the start of data names.
func selectPackFormat(data []byte) *format {
	switch {
	case len(data) <= versionOffset:
	case data[versionOffset] == actorPackFormat.version:
		return &actorPackFormat
	case data[versionOffset] == limitPackFormat.version:
		return &limitPackFormat
	}
	return &packFormat
}

// ParsePackHeader parses the first PackHeaderSize bytes of data and checks that
// the sizes and counts are consistent. It reads nothing beyond the header.
func ParsePackHeader(data []byte) (PackHeader, error) {
	return selectPackFormat(data).parseHeader(data)
}

// VerifyPack checks the header, the length and the checksum of exactly one pack.
func VerifyPack(pack []byte) error { return selectPackFormat(pack).verifyChecksum(pack) }

func (f *format) parseHeader(data []byte) (PackHeader, error) {
	if len(data) < PackHeaderSize {
		return PackHeader{}, fmt.Errorf("%s has %d bytes, expected a header of %d", f.name, len(data), PackHeaderSize)
	}
	if typeWord := binary.LittleEndian.Uint32(data[40:]); typeWord != f.getTypeWord() {
		return PackHeader{}, fmt.Errorf("%s has tag, version and reserved bytes %#x, expected %#x (format version %d)",
			f.name, typeWord, f.getTypeWord(), f.version)
	}
	size := int64(binary.LittleEndian.Uint32(data[8:]))
	rawSize := int64(binary.LittleEndian.Uint32(data[12:]))
	batchCount := int64(binary.LittleEndian.Uint32(data[32:]))
	eventCount := int64(binary.LittleEndian.Uint32(data[36:]))
	minSize := PackHeaderSize + batchCount*int64(f.entrySize)
	if batchCount == 0 || rawSize != minSize+eventCount*int64(f.elementSize) ||
		rawSize > MaxPackSize || size < minSize || size > rawSize {
		return PackHeader{},
			fmt.Errorf("%s has inconsistent size %d, raw size %d (limit %d), batch count %d and element count %d",
				f.name, size, rawSize, MaxPackSize, batchCount, eventCount)
	}
	return PackHeader{
		ID: PackID{Gateway: binary.LittleEndian.Uint64(data[16:]),
			Sequence: binary.LittleEndian.Uint64(data[24:])},
		Checksum:   binary.LittleEndian.Uint64(data),
		Size:       int(size),
		RawSize:    int(rawSize),
		BatchCount: int(batchCount),
		EventCount: int(eventCount),
		Deadline:   Deadline(binary.LittleEndian.Uint32(data[deadlineOffset:])),
	}, nil
}

// parseWhole parses the header and checks that data holds exactly that pack.
func (f *format) parseWhole(data []byte) (PackHeader, error) {
	header, err := f.parseHeader(data)
	if err == nil && header.Size != len(data) {
		err = fmt.Errorf("%s has %d bytes, but its header has size %d", f.name, len(data), header.Size)
	}
	return header, err
}

func (f *format) verifyChecksum(data []byte) error {
	header, err := f.parseWhole(data)
	if err != nil {
		return err
	}
	if checksum := xxh3.Hash(data[checksumSize:]); checksum != header.Checksum {
		return fmt.Errorf("%s has checksum %#x, expected %#x", f.name, header.Checksum, checksum)
	}
	return nil
}

func (f *format) getTypeWord() uint32 { return uint32(f.tag) | uint32(f.version)<<8 }

// writeHeader fills in the header of data, whose body and trailer are complete.
// It derives Size and Checksum from data.
func (f *format) writeHeader(data []byte, header PackHeader) {
	binary.LittleEndian.PutUint32(data[8:], uint32(len(data)))
	binary.LittleEndian.PutUint32(data[12:], uint32(header.RawSize))
	binary.LittleEndian.PutUint64(data[16:], header.ID.Gateway)
	binary.LittleEndian.PutUint64(data[24:], header.ID.Sequence)
	binary.LittleEndian.PutUint32(data[32:], uint32(header.BatchCount))
	binary.LittleEndian.PutUint32(data[36:], uint32(header.EventCount))
	binary.LittleEndian.PutUint32(data[40:], f.getTypeWord())
	SetPackDeadline(data, header.Deadline)
}

// SetPackDeadline writes deadline into exactly one pack, and then the pack's checksum.
func SetPackDeadline(data []byte, deadline Deadline) {
	binary.LittleEndian.PutUint32(data[deadlineOffset:], uint32(deadline))
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[checksumSize:]))
}
