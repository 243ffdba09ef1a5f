package seatimport

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
)

// maxCellCount is the number of columns of a spreadsheet. It bounds the memory of a record, of which encoding/csv takes
// about 40 bytes per cell.
const maxCellCount = 16384

var errTooManyCells = fmt.Errorf("more than %d cells", maxCellCount)

// csvReader reads records of at most maxCellCount cells.
type csvReader struct {
	*csv.Reader
	input *recordInput
}

// recordInput ends the text within a record that has far too many delimiters. A quoted cell may span lines, so the
// length of a line would bound nothing.
type recordInput struct {
	text           *bytes.Reader
	delimiter      []byte
	delimiterCount int // Since the start of the current record.
	isTruncated    bool
}

func (r *recordInput) Read(buffer []byte) (int, error) {
	if r.isTruncated = r.isTruncated || r.delimiterCount > 4*maxCellCount; r.isTruncated {
		return 0, io.EOF
	}
	size, err := r.text.Read(buffer)
	r.delimiterCount += bytes.Count(buffer[:size], r.delimiter)
	return size, err
}

func newCSVReader(text []byte, delimiter rune) *csvReader {
	input := &recordInput{text: bytes.NewReader(text), delimiter: []byte(string(delimiter))}
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // With tabs it would drop empty cells.
	return &csvReader{reader, input}
}

// readCells is csv.Reader.Read. A record with too many cells is a *csv.ParseError, and may be the last.
func (r *csvReader) readCells() ([]string, error) {
	r.input.delimiterCount = 0
	cells, err := r.Read()
	if err == nil && (len(cells) > maxCellCount || r.input.isTruncated) {
		line, _ := r.FieldPos(0)
		return nil, &csv.ParseError{StartLine: line, Line: line, Err: errTooManyCells}
	}
	return cells, err
}
