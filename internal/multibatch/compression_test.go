package multibatch

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// generateElements returns elements in which changeFraction of the words differ from the previous element's.
func generateElements(random *rand.Rand, count, elementSize int, changeFraction float64) []byte {
	elements := make([]byte, count*elementSize)
	for offset := 0; offset < len(elements); offset += wordSize {
		if random.Float64() < changeFraction {
			binary.LittleEndian.PutUint64(elements[offset:], random.Uint64())
		} else if offset >= elementSize {
			copy(elements[offset:offset+wordSize], elements[offset-elementSize:])
		}
	}
	return elements
}

func TestIncompressibleEventsStayRaw(t *testing.T) {
	for changeFraction, expectedSize := range map[float64]int{1: 10 * EventSize, 0: 10 * 2} {
		pack := buildPack([]Batch{{Kind: KindQuery, Events: generateElements(newRandom(1), 10, EventSize, changeFraction)}}, true)
		if size := len(pack) - PackHeaderSize - BatchEntrySize; size != expectedSize {
			t.Errorf("changeFraction %v: body has %d bytes, expected %d", changeFraction, size, expectedSize)
		}
	}
}
