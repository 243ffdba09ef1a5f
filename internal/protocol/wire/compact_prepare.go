package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// A compact prepare is a prepare for a backup that already has some of its packs from fan-out:
//
//	prepare header | for each pack: u8 1, the pack | or u8 0, u64 gateway ID, u64 pack sequence
const (
	entryReference     = 0
	entryInline        = 1
	entryReferenceSize = 16
)

// CompactPrepareEntry is one pack of a compact prepare. Pack is nil for a reference.
type CompactPrepareEntry struct {
	ID   multibatch.PackID
	Pack []byte
}

// EncodeCompactPrepare encodes prepare with a reference in place of each pack whose index isFannedOut accepts.
func EncodeCompactPrepare(prepare *Prepare, isFannedOut func(packIndex int) bool) []byte {
	body := append(make([]byte, 0, 4*PrepareHeaderSize), prepare.Bytes[:PrepareHeaderSize]...)
	packIndex := 0
	for header, pack := range prepare.Packs() {
		if isFannedOut(packIndex) {
			body = appendUint64s(append(body, entryReference), header.ID.Gateway, header.ID.Sequence)
		} else {
			body = append(append(body, entryInline), pack...)
		}
		packIndex++
	}
	return body
}

// ParseCompactPrepare parses the body of a PeerCompactPrepare. The checksum in the header verifies the
// prepare once it is assembled.
func ParseCompactPrepare(body []byte) (PrepareHeader, []CompactPrepareEntry, error) {
	header, err := ParsePrepareHeader(body)
	if err != nil {
		return PrepareHeader{}, nil, err
	}
	var entries []CompactPrepareEntry
	for input := cursor(body[PrepareHeaderSize:]); len(input) > 0; {
		tag := input.readUint8()
		if tag == entryReference && len(input) >= entryReferenceSize {
			entries = append(entries,
				CompactPrepareEntry{ID: multibatch.PackID{Gateway: input.readUint64(), Sequence: input.readUint64()}})
			continue
		}
		pack, err := multibatch.ParsePackHeader(input)
		if tag != entryInline || err != nil || pack.Size > len(input) {
			return PrepareHeader{}, nil,
				fmt.Errorf("compact prepare of prepare %d has a malformed entry at index %d", header.Op, len(entries))
		}
		entries = append(entries, CompactPrepareEntry{ID: pack.ID, Pack: input.readBytes(pack.Size)})
	}
	return header, entries, nil
}

// AppendIndex appends a pack or chunk index to a message body.
func AppendIndex(body []byte, index int) []byte {
	return binary.LittleEndian.AppendUint32(body, uint32(index))
}

// ParseIndexes is the inverse of AppendIndex. It ignores an incomplete last index.
func ParseIndexes(body []byte) []int {
	indexes := make([]int, 0, len(body)/4)
	for input := cursor(body); len(input) >= 4; {
		indexes = append(indexes, int(input.readUint32()))
	}
	return indexes
}

// AppendChunk appends a stored checkpoint chunk, prefixed by its size, to the body of a PeerChunks.
func AppendChunk(body, chunk []byte) []byte {
	return append(AppendIndex(body, len(chunk)), chunk...)
}

// EncodeChunks is AppendChunk for each of chunks, with one allocation.
func EncodeChunks(chunks [][]byte) []byte {
	size := 0
	for _, chunk := range chunks {
		size += 4 + len(chunk)
	}
	body := make([]byte, 0, size)
	for _, chunk := range chunks {
		body = AppendChunk(body, chunk)
	}
	return body
}

// ParseChunks is the inverse of AppendChunk. It ignores an incomplete last chunk.
func ParseChunks(body []byte) [][]byte {
	var chunks [][]byte
	for input := cursor(body); len(input) >= 4; {
		size := input.readUint32()
		if uint64(size) > uint64(len(input)) {
			break
		}
		chunks = append(chunks, input.readBytes(int(size)))
	}
	return chunks
}
