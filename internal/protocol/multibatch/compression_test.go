package multibatch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"pgregory.net/rapid"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// generateElements returns elements in which changeFraction of the words differ from their prediction.
func generateElements(random *rand.Rand, count, elementSize int, changeFraction float64) []byte {
	elements := make([]byte, count*elementSize)
	for offset := 0; offset < len(elements); offset += wordSize {
		if random.Float64() < changeFraction {
			binary.LittleEndian.PutUint64(elements[offset:], random.Uint64())
			continue
		}
		var predicted uint64
		if offset >= elementSize {
			predicted = getWord(elements[offset-elementSize:])
		}
		if offset%elementSize == 0 {
			predicted += firstWordStep
		}
		binary.LittleEndian.PutUint64(elements[offset:], predicted)
	}
	return elements
}

func TestIncompressibleEventsStayRaw(t *testing.T) {
	for changeFraction, expectedSize := range map[float64]int{1: 10 * EventSize, 0: 10 * 2} {
		pack := buildPack([]Batch{{Kind: KindQuery,
			Events: generateElements(newRandom(1), 10, EventSize, changeFraction)}}, true)
		if size := len(pack) - PackHeaderSize - BatchEntrySize; size != expectedSize {
			t.Errorf("changeFraction %v: body has %d bytes, expected %d", changeFraction, size, expectedSize)
		}
	}
}

// runPortable runs function without the vector kernels.
func runPortable(function func()) {
	defer func(saved bool) { useVectorInstructions = saved }(useVectorInstructions)
	useVectorInstructions = false
	function()
}

// compressToNewBuffer also checks that nothing is written beyond the required buffer size.
func compressToNewBuffer(elements []byte, elementSize int) []byte {
	size := getCompressionBufferSize(len(elements), elementSize)
	output := make([]byte, size+EventSize)
	body := output[:compressElements(output[:size], elements, elementSize)]
	if !bytes.Equal(output[size:], zeroElement[:]) {
		panic("compressElements wrote beyond its output")
	}
	return body
}

func TestVectorAndPortableCompressionAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		elementSize := rapid.SampledFrom([]int{EventSize, ResultSize}).Draw(t, "elementSize")
		elements := drawElements(t, rapid.IntRange(0, 40).Draw(t, "count"), elementSize)
		body := compressToNewBuffer(elements, elementSize)
		checkRoundTrip := func() {
			decompressed := bytes.Repeat([]byte{0xff}, len(elements))
			if !bytes.Equal(compressToNewBuffer(elements, elementSize), body) ||
				!decompressElements(decompressed, body, elementSize) || !bytes.Equal(decompressed, elements) {
				t.Fatalf("round trip failed with useVectorInstructions %v", useVectorInstructions)
			}
		}
		checkRoundTrip()
		runPortable(checkRoundTrip)
	})
}

// Replicas with different CPUs must accept the same bodies and decode them identically.
func FuzzDecompressElements(f *testing.F) {
	f.Add(compressToNewBuffer(generateElements(newRandom(1), 9, EventSize, 0.3), EventSize), uint8(9), true)
	f.Add(compressToNewBuffer(generateElements(newRandom(1), 9, ResultSize, 0.3), ResultSize), uint8(9), false)
	f.Add(append([]byte{0x10}, zeroElement[:wordSize]...), uint8(1), false)
	f.Fuzz(func(t *testing.T, body []byte, count uint8, isEvent bool) {
		elementSize := ResultSize
		if isEvent {
			elementSize = EventSize
		}
		actual, expected := make([]byte, int(count)*elementSize), make([]byte, int(count)*elementSize)
		isValid := decompressElements(actual, body, elementSize)
		runPortable(func() {
			if decompressElements(expected, body, elementSize) != isValid || !bytes.Equal(actual, expected) {
				t.Fatal("vector and portable decompression differ")
			}
		})
	})
}

// generateHolds returns requests of 1 to 8 holds with the content of the on-sale workload.
func generateHolds(random *rand.Rand, eventCount int) []byte {
	var events []reservation.Event
	for len(events) < eventCount {
		identifiers := generateElements(random, 1, 32, 1)
		seats := reservation.Seats{Show: random.Uint32N(100), Section: random.Uint32N(100), Seat: random.Uint32N(992),
			Quantity: 1}
		for range 1 + random.IntN(8) {
			event := reservation.NewHold(seats, reservation.ID(identifiers), reservation.ID(identifiers[16:]), 3600)
			event.UserData = [32]byte(generateElements(random, 1, 32, 1))
			events = append(events, event)
			seats.Seat++
		}
	}
	return eventview.ViewEventBytes(events[:eventCount])
}

// BenchmarkCompression compares the word mask encoding with s2 and with a plain copy.
func BenchmarkCompression(b *testing.B) {
	const inputCount = 64 // Enough distinct inputs to defeat the branch predictor.
	for _, eventCount := range []int{5, 450} {
		for _, content := range []string{"holds", "random"} {
			random, inputs := newRandom(1), make([][]byte, inputCount*450/eventCount)
			for index := range inputs {
				inputs[index] = generateHolds(random, eventCount)
				if content == "random" {
					inputs[index] = generateElements(random, eventCount, EventSize, 1)
				}
			}
			prefix := fmt.Sprintf("events=%d/%s/", eventCount, content)
			encodeMask := func(output, input []byte) []byte {
				return output[:compressElements(output, input, EventSize)]
			}
			decodeMask := func(output, body []byte) { decompressElements(output, body, EventSize) }
			benchmarkCodec(b, prefix+"mask", inputs, encodeMask, decodeMask)
			runPortable(func() { benchmarkCodec(b, prefix+"mask-portable", inputs, encodeMask, decodeMask) })
			benchmarkCodec(b, prefix+"s2", inputs, s2.Encode, func(output, body []byte) {
				_, _ = s2.Decode(output, body)
			})
			benchmarkCodec(b, prefix+"copy", inputs,
				func(output, input []byte) []byte { return output[:copy(output, input)] },
				func(output, body []byte) { copy(output, body) })
		}
	}
}

func benchmarkCodec(
	b *testing.B, name string, inputs [][]byte, encode func(output, input []byte) []byte,
	decode func(output, body []byte),
) {
	rawSize, encodedSize := len(inputs[0]), 0
	buffer, bodies := make([]byte, 2*rawSize), make([][]byte, len(inputs))
	for index, input := range inputs {
		bodies[index] = bytes.Clone(encode(buffer, input))
		encodedSize += len(bodies[index])
	}
	runStep := func(stepName string, step func(index int)) {
		b.Run(name+"/"+stepName, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				step(index % len(inputs))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rawSize/EventSize), "ns/event")
			b.ReportMetric(float64(encodedSize)/float64(len(inputs)*rawSize/EventSize), "B/event")
		})
	}
	runStep("encode", func(index int) { encode(buffer, inputs[index]) })
	runStep("decode", func(index int) { decode(buffer[:rawSize], bodies[index]) })
}
