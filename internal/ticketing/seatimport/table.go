package seatimport

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/encoding/htmlindex"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// This file turns bytes into a header and records. It knows the column names and no other rule.

type column int

const (
	columnSection column = iota
	columnRow
	columnSeat
	columnFirstSeat
	columnLastSeat
	columnSeatCount
	columnSeatIncrement
	columnCapacity
	columnAisleBefore
	columnBlocked
	columnAllocation
	columnPriceLevel
	columnAccessible
	columnSectionRank
	columnSectionGroup
	columnCount
)

// columnNames lists each column's name, then the other headers that select it.
var columnNames = [columnCount][]string{
	columnSection:       {"section", "section_name"},
	columnRow:           {"row", "row_name"},
	columnSeat:          {"seat", "seat_name", "seat_number", "seat_num", "seat_no"},
	columnFirstSeat:     {"first_seat"},
	columnLastSeat:      {"last_seat"},
	columnSeatCount:     {"seat_count", "num_seats"},
	columnSeatIncrement: {"seat_increment"},
	columnCapacity:      {"capacity"},
	columnAisleBefore:   {"aisle_before"},
	columnBlocked:       {"blocked"},
	columnAllocation:    {"allocation"},
	columnPriceLevel:    {"price_level"},
	columnAccessible:    {"accessible"},
	columnSectionRank:   {"section_rank"},
	columnSectionGroup:  {"section_group"},
}

func (c column) String() string { return columnNames[c][0] }

const (
	delimiters = ",;\t|"
	// maxHeaderLine is the last line on which the header is searched.
	maxHeaderLine = 50
)

// record is one line's cells by column. An absent column's cell is empty.
type record [columnCount]string

// decodeText returns the input as UTF-8 in normalization form C with LF line ends.
func decodeText(input io.Reader, encodingName string) ([]byte, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("unknown encoding %q: expected a name such as utf-8 or windows-1252", encodingName)
	}
	data, err := io.ReadAll(io.LimitReader(input, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("the file is larger than %d bytes", MaxFileSize)
	}
	if bytes.HasPrefix(data, []byte("PK\x03\x04")) {
		return nil, errors.New("the file is a workbook or a ZIP archive: save the sheet as CSV")
	}
	text, _, err := transform.Bytes(textunicode.BOMOverride(encoding.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	if index := bytes.IndexFunc(text, func(r rune) bool { return r == unicode.ReplacementChar || r == 0 }); index >= 0 {
		return nil, &LineError{
			Line: 1 + bytes.Count(text[:index], []byte("\n")),
			Cause: fmt.Errorf("the text is not valid %s: save the file as CSV UTF-8, or name its encoding, such as "+
				"windows-1252",
				cmp.Or(encodingName, "UTF-8")),
		}
	}
	return norm.NFC.Bytes(text), nil
}

// trimCell removes surrounding spaces, including the invisible ones that pasted text carries.
func trimCell(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool {
		return unicode.IsSpace(r) || r > unicode.MaxASCII && unicode.Is(unicode.Cf, r)
	})
}

// normalizeHeader makes "First Seat", "first_seat" and "FirstSeat" equal.
// A header without letters and digits, such as "#", stays as it is.
func normalizeHeader(header string) string {
	return cmp.Or(strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, norm.NFC.String(header)), trimCell(header))
}

// mapHeaders returns the column of each normalized header. headerOverrides maps column names to headers.
func mapHeaders(headerOverrides map[string]string) (map[string]column, error) {
	columns := map[string]column{}
	var knownNames []string
	for c := range columnCount {
		knownNames = append(knownNames, c.String())
		if _, isOverridden := headerOverrides[c.String()]; !isOverridden {
			for _, name := range columnNames[c] {
				columns[normalizeHeader(name)] = c
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(headerOverrides)) {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("unknown column %q: expected one of %s", name, strings.Join(knownNames, ", "))
		}
		header := normalizeHeader(headerOverrides[name])
		if other, exists := columns[header]; exists && headerOverrides[other.String()] != "" {
			return nil, fmt.Errorf("--column maps both %v and %s to the header %q", other, name, headerOverrides[name])
		}
		if header == "" {
			return nil, fmt.Errorf("--column maps %s to an empty header", name)
		}
		columns[header] = column(index)
	}
	return columns, nil
}

// tableReader reads the records that follow the header.
type tableReader struct {
	reader         *csvReader
	lineOffset     int // The number of lines before the header.
	header         []string
	cellIndexes    [columnCount]int // -1 for an absent column.
	ignoredColumns []string
	isNoted        []bool            // By cell index. See noteUnnamedColumns.
	titles         []record          // The lines above the header.
	columns        map[string]column // By normalized header.
}

// openTable finds the header: the first line that, split at one of the delimiters, has a section
// column and a column of seats or capacities. Lines above it are titles.
func openTable(text []byte, columns map[string]column) (*tableReader, error) {
	var likelyHeader []string // The first of the lines with the most cells that contain letters.
	likelyLine, maxWordCount := 0, 1
	var titleLines [][]byte
	for line := 1; line <= maxHeaderLine && len(text) > 0; line++ {
		lineText, rest, _ := bytes.Cut(text, []byte("\n"))
		for _, delimiter := range delimiters {
			// A line that is not valid CSV with this delimiter is not the header.
			header, err := newCSVReader(lineText, delimiter).readCells()
			if errors.Is(err, errTooManyCells) {
				return nil, &LineError{line, errTooManyCells}
			}
			if isHeader(header, columns) {
				table := &tableReader{reader: newCSVReader(rest, delimiter), lineOffset: line, header: header,
					isNoted: make([]bool, len(header)), columns: columns}
				err := table.mapCells()
				for _, titleLine := range titleLines {
					cells, _ := newCSVReader(titleLine, delimiter).readCells() // A title need not be valid CSV.
					table.titles = append(table.titles, table.selectCells(cells))
				}
				return table, err
			}
			if wordCount := countWords(header); wordCount > maxWordCount {
				likelyHeader, likelyLine, maxWordCount = header, line, wordCount
			}
		}
		text, titleLines = rest, append(titleLines, lineText)
	}
	const expected = "expected the columns section,row,seat or section,row,first_seat,last_seat or section,capacity"
	if likelyHeader == nil {
		return nil, fmt.Errorf("no header in the first %d lines: %s", maxHeaderLine, expected)
	}
	missing := columnSection
	if hasColumn(likelyHeader, columns, columnSection) {
		missing = columnSeat
	}
	return nil, &LineError{likelyLine, fmt.Errorf("no header in %.40q selects the column %v: %s; "+
		"name other headers with --column section=HEADER --column seat=HEADER", likelyHeader, missing, expected)}
}

func countWords(cells []string) (wordCount int) {
	for _, cell := range cells {
		if strings.ContainsFunc(cell, unicode.IsLetter) {
			wordCount++
		}
	}
	return wordCount
}

func hasColumn(cells []string, columns map[string]column, expected ...column) bool {
	return slices.ContainsFunc(cells, func(cell string) bool {
		c, exists := columns[normalizeHeader(cell)]
		return exists && slices.Contains(expected, c)
	})
}

func isHeader(cells []string, columns map[string]column) bool {
	return hasColumn(cells, columns, columnSection) &&
		hasColumn(cells, columns, columnSeat, columnFirstSeat, columnCapacity)
}

// checkOverrides rejects an override whose header the file lacks.
func (t *tableReader) checkOverrides(headerOverrides map[string]string) error {
	for c := range columnCount {
		if header, isOverridden := headerOverrides[c.String()]; isOverridden && t.cellIndexes[c] < 0 {
			return &LineError{t.lineOffset,
				fmt.Errorf("--column %v=%q names no header: the headers are %.40q", c, header, t.header)}
		}
	}
	return nil
}

func (t *tableReader) mapCells() error {
	for c := range t.cellIndexes {
		t.cellIndexes[c] = -1
	}
	for index, cell := range t.header {
		t.header[index] = trimCell(cell)
		c, isKnown := t.columns[normalizeHeader(cell)]
		if previous := t.cellIndexes[c]; isKnown && previous >= 0 {
			return &LineError{t.lineOffset,
				fmt.Errorf("headers %q and %q both name the column %v", t.header[previous], cell, c)}
		} else if isKnown {
			t.cellIndexes[c] = index
		} else if t.header[index] != "" {
			t.ignoredColumns = append(t.ignoredColumns, t.header[index])
		}
	}
	return nil
}

// readRecord returns the next record that is neither empty nor a repeated header, and its line
// number. The error is io.EOF or a *LineError, after which reading can continue.
func (t *tableReader) readRecord() (record, int, error) {
	for {
		cells, err := t.reader.readCells()
		if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return record{}, 0, &LineError{t.lineOffset + parseError.StartLine, parseError.Err}
		} else if err != nil {
			return record{}, 0, err
		}
		line, _ := t.reader.FieldPos(0)
		line += t.lineOffset
		usedCount := 0
		for index, cell := range cells {
			cells[index] = trimCell(cell)
			if cells[index] != "" {
				usedCount = index + 1
			}
		}
		if usedCount == 0 {
			continue
		}
		if !hasNumber(cells) && isHeader(cells, t.columns) {
			if t.isRepeatedHeader(cells) {
				continue
			}
			return record{}, 0, &LineError{line, fmt.Errorf("a second header has other columns than line %d: "+
				"use one header, or import each table as a file of its own", t.lineOffset)}
		}
		if usedCount > len(t.header) {
			return record{}, 0, &LineError{line,
				fmt.Errorf("%d cells, but the header has %d: quote a cell that contains %q",
					usedCount, len(t.header), t.reader.Comma)}
		}
		t.noteUnnamedColumns(cells[:usedCount])
		return t.selectCells(cells), line, nil
	}
}

func (t *tableReader) selectCells(cells []string) (result record) {
	for c, index := range t.cellIndexes {
		if index >= 0 && index < len(cells) {
			result[c] = trimCell(cells[index])
		}
	}
	return result
}

// hasNumber is a quick test that spares most records the cost of isHeader.
func hasNumber(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && isNumber(cell) })
}

func (t *tableReader) isRepeatedHeader(cells []string) bool {
	for index, cell := range cells {
		if cell != "" && (index >= len(t.header) || normalizeHeader(cell) != normalizeHeader(t.header[index])) {
			return false
		}
	}
	return true
}

// noteUnnamedColumns reports a column without a header as ignored, once it has a value.
func (t *tableReader) noteUnnamedColumns(cells []string) {
	for index, cell := range cells {
		if cell == "" || t.header[index] != "" || t.isNoted[index] {
			continue
		}
		t.isNoted[index] = true
		t.ignoredColumns = append(t.ignoredColumns, fmt.Sprintf("column %d (no header)", index+1))
	}
}
