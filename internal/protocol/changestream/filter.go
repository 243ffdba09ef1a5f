package changestream

import (
	"io"
	"math/bits"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// selection has one bit for each change of a block.
type selection [MaxChangeCount / 8]byte

func (s *selection) contains(index int) bool { return s[index/8]&(1<<(index%8)) != 0 }

// countBelow returns the number of selected changes with an index below changeCount.
func (s *selection) countBelow(changeCount int) (count int) {
	for index := 0; index < changeCount; index += 8 {
		count += bits.OnesCount8(s[index/8] << max(0, index+8-changeCount))
	}
	return count
}

// FilterWriter removes changes from blocks. Each block keeps its header, so the other changes keep their offsets.
type FilterWriter struct {
	Output        io.Writer
	SelectsRecord func(*Record) bool

	decoder Decoder
	encoder Encoder
	buffer  []byte
}

// Write takes whole, unfiltered blocks, and makes one write to Output.
func (w *FilterWriter) Write(blocks []byte) (int, error) {
	w.buffer = w.buffer[:0]
	for remaining := blocks; len(remaining) > 0; {
		header, err := w.decoder.Decode(remaining)
		if err != nil {
			return 0, err
		}
		remaining = remaining[header.Size:]
		w.appendFilteredBlock(header)
	}
	if _, err := w.Output.Write(w.buffer); err != nil {
		return 0, err
	}
	return len(blocks), nil
}

func (w *FilterWriter) appendFilteredBlock(header Header) {
	const resultSize = multibatch.ResultSize
	var selected selection
	records, selectedCount := w.decoder.GetRecords(), 0
	for index := range records {
		if !w.SelectsRecord(&records[index]) {
			continue
		}
		selected[index/8] |= 1 << (index % 8)
		w.encoder.records[selectedCount] = records[index]
		if header.HasResults {
			copy(w.encoder.results[selectedCount*resultSize:], w.decoder.results[index*resultSize:][:resultSize])
		}
		selectedCount++
	}
	w.encoder.header = header
	if selectedCount == header.ChangeCount {
		w.buffer = w.encoder.appendBlock(w.buffer, nil)
	} else {
		w.buffer = w.encoder.appendBlock(w.buffer, &selected)
	}
}
