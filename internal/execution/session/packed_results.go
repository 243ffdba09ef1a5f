package session

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// A packed result is one byte with a bit for each word of the result that is not zero, and then those words.
const (
	resultWordSize       = multibatch.ResultSize / 8
	maxPackedResultSize  = 1 + multibatch.ResultSize
	maxPackedResultsSize = multibatch.MaxEventCount * maxPackedResultSize
)

// packResults returns the number of bytes that it has written to packed.
func packResults(packed, results []byte) (size int) {
	for ; len(results) > 0; results = results[multibatch.ResultSize:] {
		mask := &packed[size]
		*mask = 0
		size++
		for index := range multibatch.ResultSize / resultWordSize {
			if word := results[index*resultWordSize:][:resultWordSize]; binary.LittleEndian.Uint32(word) != 0 {
				*mask |= 1 << index
				size += copy(packed[size:], word)
			}
		}
	}
	return size
}

func unpackResults(results, packed []byte) {
	clear(results)
	for ; len(results) > 0; results = results[multibatch.ResultSize:] {
		mask := packed[0]
		packed = packed[1:]
		for index := range multibatch.ResultSize / resultWordSize {
			if mask>>index&1 != 0 {
				packed = packed[copy(results[index*resultWordSize:][:resultWordSize], packed):]
			}
		}
	}
}
