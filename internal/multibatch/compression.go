package multibatch

import (
	"encoding/binary"
	"math/bits"
)

// A compressed body holds one mask per element, then the selected words of all
// elements. Bit i of a mask is set if 8-byte word i differs from that of the
// previous element; the element before the first is all zero.

const wordSize = 8

var zeroElement [EventSize]byte

// getMaskSize returns the size of one element's mask in bytes.
func getMaskSize(elementSize int) int { return (elementSize/wordSize + 7) / 8 }

// getCompressionBufferSize returns the output size that compressElements requires for rawSize bytes.
func getCompressionBufferSize(rawSize, elementSize int) int {
	return rawSize + rawSize/elementSize*getMaskSize(elementSize)
}

// compressElements writes the compressed elements to output and returns their size.
func compressElements(output, elements []byte, elementSize int) int {
	maskSize := getMaskSize(elementSize)
	maskOffset, wordOffset := 0, len(elements)/elementSize*maskSize
	previous := zeroElement[:elementSize]
	for ; len(elements) > 0; elements = elements[elementSize:] {
		mask := 0
		for offset := 0; offset < elementSize; offset += wordSize {
			word := binary.LittleEndian.Uint64(elements[offset:])
			binary.LittleEndian.PutUint64(output[wordOffset:], word)
			isDifferent := 0
			if word != binary.LittleEndian.Uint64(previous[offset:]) {
				isDifferent = 1
			}
			mask |= isDifferent << (offset / wordSize & 15)
			wordOffset += isDifferent * wordSize
		}
		for range maskSize {
			output[maskOffset] = byte(mask)
			maskOffset++
			mask >>= 8
		}
		previous = elements
	}
	return wordOffset
}

// decompressElements fills elements from body and reports whether body is well formed.
func decompressElements(elements, body []byte, elementSize int) bool {
	maskSize := getMaskSize(elementSize)
	masksSize := len(elements) / elementSize * maskSize
	if len(body) < masksSize {
		return false
	}
	masks, words := body[:masksSize], body[masksSize:]
	previous := zeroElement[:elementSize]
	for ; len(masks) > 0; masks = masks[maskSize:] {
		mask := uint(masks[0])
		if maskSize == 2 {
			mask |= uint(masks[1]) << 8
		}
		if mask>>(elementSize/wordSize) != 0 || bits.OnesCount(mask)*wordSize > len(words) {
			return false
		}
		element := elements[:elementSize]
		copy(element, previous)
		for ; mask != 0; mask &= mask - 1 {
			binary.LittleEndian.PutUint64(element[bits.TrailingZeros(mask)*wordSize:], binary.LittleEndian.Uint64(words))
			words = words[wordSize:]
		}
		previous, elements = element, elements[elementSize:]
	}
	return len(words) == 0
}
