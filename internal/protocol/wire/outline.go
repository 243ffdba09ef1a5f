package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// An outline is a prepare for a backup that already has copies of some of its packs:
//
//	prepare header | for each pack: u8 1, the pack | or u8 0, u64 gateway ID, u64 pack sequence
const (
	outlineReference     = 0
	outlineInline        = 1
	outlineReferenceSize = 16
)

// OutlineEntry is one pack of an outline. Pack is nil for a reference.
type OutlineEntry struct {
	ID   multibatch.PackID
	Pack []byte
}

// EncodeOutline encodes prepare with a reference in place of each pack whose index hasCopy accepts.
func EncodeOutline(prepare *Prepare, hasCopy func(packIndex int) bool) []byte {
	outline := append(make([]byte, 0, 4*PrepareHeaderSize), prepare.Bytes[:PrepareHeaderSize]...)
	packIndex := 0
	for header, pack := range prepare.Packs() {
		if hasCopy(packIndex) {
			outline = appendUint64s(append(outline, outlineReference), header.ID.Gateway, header.ID.Sequence)
		} else {
			outline = append(append(outline, outlineInline), pack...)
		}
		packIndex++
	}
	return outline
}

// ParseOutline parses the body of a PeerPrepareOutline. The checksum in the header verifies the
// prepare once it is assembled.
func ParseOutline(outline []byte) (PrepareHeader, []OutlineEntry, error) {
	header, err := ParsePrepareHeader(outline)
	if err != nil {
		return PrepareHeader{}, nil, err
	}
	var entries []OutlineEntry
	for input := cursor(outline[PrepareHeaderSize:]); len(input) > 0; {
		tag := input.readUint8()
		if tag == outlineReference && len(input) >= outlineReferenceSize {
			entries = append(entries,
				OutlineEntry{ID: multibatch.PackID{Gateway: input.readUint64(), Sequence: input.readUint64()}})
			continue
		}
		pack, err := multibatch.ParsePackHeader(input)
		if tag != outlineInline || err != nil || pack.Size > len(input) {
			return PrepareHeader{}, nil,
				fmt.Errorf("outline of prepare %d has a malformed entry at index %d", header.Op, len(entries))
		}
		entries = append(entries, OutlineEntry{ID: pack.ID, Pack: input.readBytes(pack.Size)})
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
