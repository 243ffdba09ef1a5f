package seatimport

import (
	"strings"
	"testing"
)

func TestRecordWithTooManyCellsIsRefused(t *testing.T) {
	const header = "section,row,seat"
	getPadding := func(cellCount int) string { return strings.Repeat(",", cellCount-3) }
	for text, expected := range map[string]string{
		header + getPadding(maxCellCount+1) + "\nS,A,1":                     "line 1: more than 16384 cells",
		header + "\nS,A,1\nS,A,2" + getPadding(maxCellCount+1):              "line 3: more than 16384 cells",
		header + "\nS,A,1" + getPadding(1<<20) + "\nS,A,2":                  "line 2: more than 16384 cells",
		header + "\nS,A,1" + strings.Repeat(getPadding(999)+"\"\n\"", 1000): "line 2: more than 16384 cells",
		header + "\nS,\"A,1\n" + strings.Repeat("S,A,2\n", 1<<16):           "line 2: extraneous or missing",
	} {
		if _, err := Parse(strings.NewReader(text), ParseOptions{}); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error of %.30q is %.200v, expected %q", text, err, expected)
		}
	}
	padding := getPadding(maxCellCount) + "\n"
	mustParse(t, header+padding+"S,A,1"+padding+strings.Repeat(",,"+padding, 8)+"S,A,2"+padding, ParseOptions{})
}

func TestReaderStopsWithinARecordWithTooManyCells(t *testing.T) {
	const size = 1 << 20
	reader := newCSVReader([]byte(strings.Repeat(",", size)), ',')
	if _, err := reader.readCells(); err == nil || reader.input.text.Len() < size/2 {
		t.Errorf("error is %v with %d unread bytes, expected an early error", err, reader.input.text.Len())
	}
}
