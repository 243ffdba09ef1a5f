package storage

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A chunk is stored as groups of up to 64 cells of 16 bytes. Each group is a
// 64-bit mask of its non-zero cells, followed by those cells. Bytes after the
// last whole cell follow verbatim. A chunk that this does not shrink is stored
// as it is, which a reader recognizes by its size.
const (
	cellSize  = 16
	maskSize  = 8
	groupSize = 64 * cellSize
)

// getEncodingBound returns the buffer size that removeZeroRuns needs.
func getEncodingBound(size int) int { return size + (size/groupSize+1)*maskSize }

// removeZeroRuns returns the stored form of data, in buffer or in data itself.
// It is empty if data is all zero.
func removeZeroRuns(data, buffer []byte) []byte {
	cellsEnd := len(data) - len(data)%cellSize
	size := 0
	var anyBits uint64
	for start := 0; start < cellsEnd; start += groupSize {
		maskOffset := size
		size += maskSize
		var mask uint64
		group := data[start:min(start+groupSize, cellsEnd)]
		for cellIndex := 0; len(group) >= cellSize; cellIndex, group = cellIndex+1, group[cellSize:] {
			// Every cell is copied and only a non-zero one is kept: a branch
			// would be unpredictable in a half-full hash table.
			*(*[cellSize]byte)(buffer[size:]) = [cellSize]byte(group)
			value := binary.LittleEndian.Uint64(group) | binary.LittleEndian.Uint64(group[8:])
			isNonZero := (value | -value) >> 63
			mask |= isNonZero << (cellIndex & 63)
			size += int(isNonZero) * cellSize
		}
		binary.LittleEndian.PutUint64(buffer[maskOffset:], mask)
		anyBits |= mask
	}
	for _, value := range data[cellsEnd:] {
		anyBits |= uint64(value)
	}
	size += copy(buffer[size:], data[cellsEnd:])
	switch {
	case anyBits == 0:
		return nil
	case size >= len(data):
		return data
	}
	return buffer[:size]
}

// restoreZeroRuns is the inverse of removeZeroRuns. It returns len(buffer)
// bytes, in buffer or in stored itself.
func restoreZeroRuns(stored, buffer []byte) ([]byte, error) {
	if len(stored) == len(buffer) {
		return stored, nil
	}
	clear(buffer)
	cellsEnd := len(buffer) - len(buffer)%cellSize
	input := stored
	for start := 0; start < cellsEnd && len(input) >= maskSize; start += groupSize {
		mask := binary.LittleEndian.Uint64(input)
		input = input[maskSize:]
		if len(input) < bits.OnesCount64(mask)*cellSize || start+bits.Len64(mask)*cellSize > cellsEnd {
			break
		}
		for ; mask != 0; mask, input = mask&(mask-1), input[cellSize:] {
			*(*[cellSize]byte)(buffer[start+bits.TrailingZeros64(mask)*cellSize:]) = [cellSize]byte(input)
		}
		if start+groupSize >= cellsEnd && len(input) == len(buffer)-cellsEnd {
			copy(buffer[cellsEnd:], input)
			return buffer, nil
		}
	}
	return nil, fmt.Errorf("%w: %d stored bytes do not decode to a chunk of %d bytes", ErrCorrupt, len(stored),
		len(buffer))
}
