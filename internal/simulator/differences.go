package simulator

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// difference is the first observable that two executions disagree on.
type difference struct {
	op      uint64
	subject string
	// event is set if subject is a result.
	event, expected, actual []byte
	// failure, if not nil, is the panic of the second execution.
	failure error
}

func (d *difference) describe(condition, likelyCause string) error {
	text := fmt.Sprintf("determinism error at op %d: %s differs %s\nlikely cause: %s",
		d.op, d.subject, condition, likelyCause)
	if d.failure != nil {
		return fmt.Errorf("%s\nonly the second execution fails, %w", text, d.failure)
	}
	if d.event != nil {
		text += fmt.Sprintf("\nevent, without trailing zeros: %x", bytes.TrimRight(d.event, "\x00"))
	}
	const lineSize = 32
	offset := findMismatch(d.expected, d.actual)
	start := offset / lineSize * lineSize
	getLine := func(data []byte) []byte { return data[start:min(len(data), start+lineSize)] }
	return fmt.Errorf("%s\nthe first difference is at byte %d; from byte %d the values are\n  %x\n  %x",
		text, offset, start, getLine(d.expected), getLine(d.actual))
}

// findMismatch returns the length of the common prefix.
func findMismatch(first, second []byte) (offset int) {
	for offset < min(len(first), len(second)) && first[offset] == second[offset] {
		offset++
	}
	return offset
}

// compareElements returns the first of the elements of elementSize bytes that differs, with its index, or nil.
func compareElements(expected, actual []byte, elementSize int) (found *difference, index int) {
	if bytes.Equal(expected, actual) {
		return nil, 0
	}
	index = findMismatch(expected, actual) / elementSize
	getElement := func(data []byte) []byte {
		return bytes.Clone(data[index*elementSize : min(len(data), (index+1)*elementSize)])
	}
	return &difference{expected: getElement(expected), actual: getElement(actual)}, index
}

func compareResults(entry *logEntry, actual []executor.ResultPack) *difference {
	packIndex, firstRequestIndex := 0, 0
	for header, pack := range entry.prepare.Packs() {
		if expected := entry.results[packIndex].Bytes; !bytes.Equal(expected, actual[packIndex].Bytes) {
			return compareResultPacks(pack, expected, actual[packIndex].Bytes, firstRequestIndex)
		}
		packIndex++
		firstRequestIndex += header.BatchCount
	}
	return nil
}

// compareResultPacks locates the difference between two unequal answers to pack.
func compareResultPacks(pack, expected, actual []byte, firstRequestIndex int) *difference {
	_, batches, err := new(multibatch.PackDecoder).Decode(pack)
	requireNoError(err, "decode a committed pack")
	decodeReplies := func(resultPack []byte) []multibatch.Reply {
		_, replies, err := new(multibatch.ResultDecoder).Decode(resultPack)
		requireNoError(err, "decode a result pack")
		return replies
	}
	actualReplies := decodeReplies(actual)
	for batchIndex, reply := range decodeReplies(expected) {
		found, index := compareElements(reply.Results, actualReplies[batchIndex].Results, packlog.ResultSize)
		if found != nil {
			found.subject = fmt.Sprintf("result %d of request %d", index, firstRequestIndex+batchIndex)
			found.event = packlog.Batch{Events: batches[batchIndex].Events}.GetEvent(index)
			return found
		}
	}
	return &difference{subject: "a result pack", expected: expected, actual: actual}
}

// compareChunks compares the chunks that either execution has modified in the last prepare.
func (e *execution) compareChunks(expected, modifiedByFirst, modifiedBySecond map[uint64][]byte) *difference {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(modifiedByFirst)), maps.Keys(modifiedBySecond))
	slices.Sort(ids)
	for _, id := range ids {
		if bytes.Equal(expected[id], e.chunks[id]) {
			continue
		}
		arrays := e.Store.ListArrays()
		index := slices.IndexFunc(arrays, func(array arraystore.ArrayLayout) bool { return array.ID == uint32(id>>32) })
		if found := compareChunk(arrays[index], int(uint32(id)), expected[id], e.chunks[id]); found != nil {
			return found
		}
	}
	return nil
}

// compareMemory compares all arrays with e.chunks.
func (e *execution) compareMemory() *difference {
	for _, array := range e.Store.ListArrays() {
		zeros := make([]byte, array.ChunkSize)
		for index := range len(array.Memory) / array.ChunkSize {
			memory := array.Memory[index*array.ChunkSize:][:array.ChunkSize]
			saved := e.chunks[uint64(array.ID)<<32|uint64(index)]
			if saved == nil {
				saved = zeros
			}
			if found := compareChunk(array, index, memory, saved); found != nil {
				return found
			}
		}
	}
	return nil
}

// compareChunk treats a nil chunk as zeros.
func compareChunk(array arraystore.ArrayLayout, chunkIndex int, expected, actual []byte) *difference {
	if expected == nil {
		expected = make([]byte, array.ChunkSize)
	}
	if actual == nil {
		actual = make([]byte, array.ChunkSize)
	}
	found, index := compareElements(expected, actual, array.ElementSize)
	if found != nil {
		index += chunkIndex * array.ChunkSize / array.ElementSize
		found.subject = fmt.Sprintf("element %d of array %d", index, array.ID)
	}
	return found
}

func compareDeadlines(expected, actual time.Time) *difference {
	if expected.Equal(actual) {
		return nil
	}
	encode := func(deadline time.Time) []byte {
		return binary.BigEndian.AppendUint64(nil, uint64(deadline.UnixNano()))
	}
	return &difference{subject: "the result of GetNextDeadline", expected: encode(expected), actual: encode(actual)}
}

func compareRecords(expected, actual []byte) *difference {
	found, index := compareElements(expected, actual, packlog.EventSize)
	if found != nil {
		found.subject = fmt.Sprintf("change record %d", index)
	}
	return found
}
