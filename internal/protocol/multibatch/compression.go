package multibatch

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A compressed body holds one mask per element, then the selected words of all
// elements. Bit i of a mask is set if 8-byte word i differs from that of the
// previous element; the element before the first is all zero. Word 0 is compared
// with the previous one plus firstWordStep instead.

const (
	wordSize = 8
	// firstWordStep increments the 32-bit number at offset 4, which is the seat of an event
	// or a result. Orders are mostly for consecutive seats (journal/122-seat-prediction.md).
	firstWordStep = 1 << 32
)

var zeroElement [EventSize]byte

// getMaskSize returns the size of one element's mask in bytes.
func getMaskSize(elementSize int) int { return (elementSize/wordSize + 7) / 8 }

// getCompressionBufferSize returns the output size that compressElements requires for rawSize bytes.
func getCompressionBufferSize(rawSize, elementSize int) int {
	return rawSize + rawSize/elementSize*getMaskSize(elementSize)
}

// compressElements writes the compressed elements to output and returns their size.
// It may overwrite all getCompressionBufferSize bytes of output.
func compressElements(output, elements []byte, elementSize int) int {
	masksSize := len(elements) / elementSize * getMaskSize(elementSize)
	masks, words := output[:masksSize], output[masksSize:masksSize+len(elements)]
	if useVectorInstructions {
		return masksSize + selectWordsVector(masks, words, elements, elementSize)
	}
	return masksSize + selectWords(masks, words, elements, elementSize)
}

// decompressElements fills elements from body and reports whether body is well formed.
func decompressElements(elements, body []byte, elementSize int) bool {
	masksSize := len(elements) / elementSize * getMaskSize(elementSize)
	if len(body) < masksSize {
		return false
	}
	masks, words := body[:masksSize], body[masksSize:]
	wordCount, usedBits := countMaskBits(masks)
	if wordCount*wordSize != len(words) || usedBits>>(elementSize/wordSize) != 0 {
		return false
	}
	if useVectorInstructions {
		expandWordsVector(elements, masks, words, elementSize)
	} else {
		expandWords(elements, masks, words, elementSize)
	}
	return true
}

// countMaskBits returns the number of set bits in masks and the union of its bytes.
func countMaskBits(masks []byte) (bitCount int, usedBits byte) {
	var union uint64
	for ; len(masks) >= wordSize; masks = masks[wordSize:] {
		word := binary.LittleEndian.Uint64(masks)
		bitCount += bits.OnesCount64(word)
		union |= word
	}
	for _, mask := range masks {
		bitCount += bits.OnesCount8(mask)
		usedBits |= mask
	}
	for ; union != 0; union >>= 8 {
		usedBits |= byte(union)
	}
	return bitCount, usedBits
}

// selectWords fills masks, writes the selected words to words, which is as long as
// elements, and returns their size in bytes.
func selectWords(masks, words, elements []byte, elementSize int) (size int) {
	maskSize := getMaskSize(elementSize)
	previous := zeroElement[:elementSize]
	for ; len(elements) > 0; masks, elements = masks[maskSize:], elements[elementSize:] {
		mask, step := 0, uint64(firstWordStep)
		// Four words per iteration and no branch on the data, which is unpredictable.
		for offset := 0; offset < elementSize; offset += 4 * wordSize {
			current, old := (*[4 * wordSize]byte)(elements[offset:]), (*[4 * wordSize]byte)(previous[offset:])
			output := (*[4 * wordSize]byte)(words[size:])
			bit0 := copyWord(output, 0, current[0:], getWord(old[0:])+step)
			bit1 := copyWord(output, bit0, current[8:], getWord(old[8:]))
			bit2 := copyWord(output, bit0+bit1, current[16:], getWord(old[16:]))
			bit3 := copyWord(output, bit0+bit1+bit2, current[24:], getWord(old[24:]))
			size += (bit0 + bit1 + bit2 + bit3) * wordSize
			mask |= (bit0 | bit1<<1 | bit2<<2 | bit3<<3) << (uint(offset) / wordSize % 16)
			step = 0
		}
		masks[maskSize-1] = byte(mask >> 8)
		masks[0] = byte(mask)
		previous = elements
	}
	return size
}

func getWord(data []byte) uint64 { return binary.LittleEndian.Uint64(data) }

// copyWord copies the first word of current to word index of output, and returns 1 if it differs from predicted.
func copyWord(output *[4 * wordSize]byte, index int, current []byte, predicted uint64) (bit int) {
	word := getWord(current)
	binary.LittleEndian.PutUint64(output[index&3*wordSize:][:wordSize], word)
	if word != predicted {
		bit = 1
	}
	return bit
}

// expandWords is the inverse of selectWords. The masks must select exactly the words.
func expandWords(elements, masks, words []byte, elementSize int) {
	maskSize := getMaskSize(elementSize)
	previous := zeroElement[:elementSize]
	for ; len(masks) > 0; masks = masks[maskSize:] {
		mask := uint(masks[0])
		if maskSize == 2 {
			mask |= uint(masks[1]) << 8
		}
		element := elements[:elementSize]
		copy(element, previous)
		binary.LittleEndian.PutUint64(element, getWord(previous)+firstWordStep)
		for ; mask != 0; mask &= mask - 1 {
			binary.LittleEndian.PutUint64(element[bits.TrailingZeros(mask)*wordSize:],
				binary.LittleEndian.Uint64(words))
			words = words[wordSize:]
		}
		previous, elements = element, elements[elementSize:]
	}
}

// AppendCompressedEvents appends whole events to output, compressed like the body of a pack.
func AppendCompressedEvents(output, events []byte) []byte {
	return appendCompressed(output, events, EventSize)
}

// AppendCompressedResults is AppendCompressedEvents for results.
func AppendCompressedResults(output, results []byte) []byte {
	return appendCompressed(output, results, ResultSize)
}

func appendCompressed(output, elements []byte, elementSize int) []byte {
	if len(elements) == 0 {
		return output
	}
	size := len(output)
	bufferSize := getCompressionBufferSize(len(elements), elementSize)
	output = slices.Grow(output, bufferSize)
	return output[:size+compressElements(output[size:size+bufferSize], elements, elementSize)]
}

// DecompressEvents fills events from the result of AppendCompressedEvents and reports whether
// body is well formed.
func DecompressEvents(events, body []byte) bool {
	if len(events) == 0 {
		return len(body) == 0
	}
	return decompressElements(events, body, EventSize)
}

// DecompressResults is DecompressEvents for at least one result.
func DecompressResults(results, body []byte) bool {
	return len(results) > 0 && decompressElements(results, body, ResultSize)
}
