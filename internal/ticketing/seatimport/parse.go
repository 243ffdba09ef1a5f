package seatimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/reservation"
)

// ParseOptions describes a file that departs from the defaults.
type ParseOptions struct {
	// Encoding names the encoding of a file without a byte order mark. The default is UTF-8.
	Encoding string
	// Headers maps column names, such as "section", to the file's headers, such as "Area".
	Headers map[string]string
	// HasLiteralLabels accepts labels that look like a mistake: a seat "1-10", or the rows "a" and "A".
	HasLiteralLabels bool
	// MaxOddEvenNumber, if positive, declares that the seats with a number up to it have odd numbers on one side of
	// their row and even numbers on the other. A file that is sorted by number cannot show that.
	MaxOddEvenNumber uint32
	// MaxSeatCount limits the seats after ranges are expanded. The default is the constant MaxSeatCount.
	MaxSeatCount int
}

// Parse reads a whole manifest. An error about the content joins one *LineError per invalid line.
func Parse(input io.Reader, options ParseOptions) (*Manifest, error) {
	columns, err := mapHeaders(options.Headers)
	if err != nil {
		return nil, err
	}
	text, err := decodeText(input, options.Encoding)
	if err != nil {
		return nil, err
	}
	table, err := openTable(text, columns)
	if err != nil {
		return nil, err
	}
	if err := table.checkOverrides(options.Headers); err != nil {
		return nil, err
	}
	for index, cells := range table.titles {
		if isDataRecord(cells) {
			return nil, &LineError{index + 1, fmt.Errorf("seats or a pool precede the header on line %d: "+
				"move the header to the top, or delete this line if it is a title", table.lineOffset)}
		}
	}
	b := newBuilder(options)
	var lineErrors []error
	for len(lineErrors) < maxErrorCount {
		cells, line, err := table.readRecord()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			lineErrors = append(lineErrors, err)
		} else if err := b.addRecord(&cells, line); err != nil {
			lineErrors = append(lineErrors, &LineError{line, err})
		}
	}
	switch {
	case len(lineErrors) == maxErrorCount:
		return nil, errors.Join(append(lineErrors, fmt.Errorf("stopped after %d errors", maxErrorCount))...)
	case len(lineErrors) > 0:
		return nil, errors.Join(lineErrors...)
	case len(b.sections) == 0:
		return nil, errors.New("the file has a header, but no seat and no pool")
	}
	if err := b.restoreDecimalNames(); err != nil {
		return nil, err
	}
	manifest := &Manifest{IgnoredColumns: table.ignoredColumns, hasLiteralLabels: options.HasLiteralLabels}
	manifest.classUses = map[column][]firstUse{}
	for c, uses := range b.firstUses {
		manifest.classUses[c] = slices.SortedFunc(maps.Values(uses), func(a, b firstUse) int { return a.line - b.line })
	}
	for _, section := range b.sections {
		section.Seats = make([]Seat, 0, len(section.linesBySeat))
		for _, row := range section.rows {
			seats, inferredGapLines := arrangeRow(row, options.MaxOddEvenNumber)
			section.Seats = append(section.Seats, seats...)
			manifest.InferredAisleLines = append(manifest.InferredAisleLines, inferredGapLines...)
		}
		section.RowCount = len(section.rows)
		manifest.Sections = append(manifest.Sections, new(section.Section))
	}
	slices.Sort(manifest.InferredAisleLines)
	return manifest, nil
}

// isDataRecord reports whether cells are a pool or seats, unlike a title whose words or date fill the same columns.
func isDataRecord(cells record) bool {
	return seatNamePattern.MatchString(cmp.Or(cells[columnSeat], cells[columnFirstSeat], cells[columnCapacity])) &&
		!totalPattern.MatchString(foldName(cells[columnSection])) &&
		newBuilder(ParseOptions{HasLiteralLabels: true}).addRecord(&cells, 1) == nil
}

func newBuilder(options ParseOptions) *builder {
	return &builder{
		hasLiteralLabels: options.HasLiteralLabels, checkedNames: map[string]bool{}, classParser: newClassParser(),
		sectionsByName: map[string]*sectionBuilder{}, sectionsByFoldedName: map[string]*sectionBuilder{},
		maxSeatCount: cmp.Or(options.MaxSeatCount, MaxSeatCount),
	}
}

type builder struct {
	classParser
	sections             []*sectionBuilder
	sectionsByName       map[string]*sectionBuilder
	sectionsByFoldedName map[string]*sectionBuilder
	seatCount            int
	maxSeatCount         int
	lastGroupNames       record // The latest cells that checkGroupNames has accepted.
	hasLiteralLabels     bool
	// checkedNames holds the row and seat cells that checkLabels has accepted.
	checkedNames map[string]bool
}

type sectionBuilder struct {
	Section
	originalName     string // The first section cell, with its number format.
	rows             [][]rowSeat
	rowIndexes       map[string]int
	rowsByFoldedName map[string]firstUse
	linesBySeat      map[reservation.Label]int32
	hasClasses       bool
}

// firstUse is the spelling and the line with which a name first appeared.
type firstUse struct {
	name string
	line int
}

var (
	wholeNumberPattern = newLazyPattern(`^([0-9]+)\.00?$`)
	decimalPattern     = newLazyPattern(`^[0-9]+\.[0-9]*[1-9][0-9]*$`)
	seatNamePattern    = newLazyPattern(`^(?:\pL|\p{Lu}{2}|\p{Ll}{2}|(?:\pL{1,3}-?)?[0-9]+(?:\pL{0,2}|\.00?))$`)
	// damagedCellPattern matches scientific notation, formula errors and missing values.
	damagedCellPattern = newLazyPattern(`^([0-9.,]+[eE]\+[0-9]+|#[A-Z/0]+[!?]|#N/A|NaN|[nN]/[aA])$`)
)

// restoreNumbers undoes a spreadsheet's number format, which writes seat 12 as 12.0, and rejects
// cells whose original text is lost.
func restoreNumbers(cells *record) error {
	for c := columnRow; c <= columnCapacity; c++ {
		if !strings.ContainsAny(cells[c], ".+#/N") {
			continue
		}
		if damagedCellPattern.MatchString(cells[c]) {
			return fmt.Errorf("%v is %q, which a spreadsheet has converted: format the column as text", c, cells[c])
		}
		cells[c] = wholeNumberPattern.ReplaceAllString(cells[c], "$1")
	}
	return nil
}

func (b *builder) addRecord(cells *record, line int) error {
	if err := restoreNumbers(cells); err != nil {
		return err
	}
	if err := b.checkLabels(cells); err != nil {
		return err
	}
	sectionCell := cells[columnSection]
	if err := b.checkGroupNames(cells); err != nil {
		return err
	}
	class, err := b.parseClass(cells, line)
	if err != nil {
		return err
	}
	isPool := cells[columnCapacity] != ""
	section, err := b.getSection(cells[columnSection], line, isPool)
	if err != nil {
		return err
	}
	section.originalName = cmp.Or(section.originalName, sectionCell)
	switch {
	case isPool:
		return section.parsePoolLine(cells, class, line)
	case section.IsPool:
		return fmt.Errorf("section %q is a pool on line %d, so it has no seats", section.Label, section.Line)
	default:
		return cmp.Or(b.addSeats(section, cells, class, line), b.addRanking(section, cells, line))
	}
}

func (b *builder) checkLabels(cells *record) error {
	for c := columnRow; c <= columnLastSeat; c++ {
		name := cells[c]
		if isNumber(name) || b.checkedNames[name] {
			continue
		}
		err := checkVisible(c, name)
		if err == nil && !b.hasLiteralLabels {
			err = checkSingleLabel(c, name)
		}
		if err != nil {
			return err
		}
		b.checkedNames[name] = true
	}
	return nil
}

// checkGroupNames undoes the number format of the section cell, and rejects a doubtful section or class name.
func (b *builder) checkGroupNames(cells *record) error {
	for _, c := range []column{columnSection, columnAllocation, columnPriceLevel} {
		if b.hasLiteralLabels || cells[c] == b.lastGroupNames[c] {
			continue
		}
		if c == columnSection {
			cells[c] = wholeNumberPattern.ReplaceAllString(cells[c], "$1")
		}
		if err := checkGroupName(c, cells[c]); err != nil {
			return err
		}
		b.lastGroupNames[c] = cells[c]
	}
	return nil
}

// restoreDecimalNames keeps the section 10.00 of a file that also has one such as 10.30: its zeros are no number
// format.
func (b *builder) restoreDecimalNames() (err error) {
	hasFraction := func(section *sectionBuilder) bool { return decimalPattern.MatchString(section.originalName) }
	if !slices.ContainsFunc(b.sections, hasFraction) {
		return nil
	}
	for _, section := range b.sections {
		if section.Label, err = reservation.NewSectionLabel(section.originalName); err != nil {
			return &LineError{section.Line, err}
		}
	}
	return nil
}

func (b *builder) getSection(name string, line int, isPool bool) (*sectionBuilder, error) {
	if section, exists := b.sectionsByName[name]; exists {
		return section, nil
	}
	label, err := reservation.NewSectionLabel(name)
	if err != nil {
		return nil, err
	}
	if err := checkVisible(columnSection, name); err != nil {
		return nil, err
	}
	foldedName := foldName(name)
	if !b.hasLiteralLabels && (b.isSum(foldedName) || isPool && translatedTotalPattern.MatchString(foldedName)) {
		return nil, fmt.Errorf("section %q is a sum, not a section: delete the line, %s", name, literalHint)
	}
	if similar, exists := b.sectionsByFoldedName[foldedName]; exists && !b.hasLiteralLabels {
		return nil, fmt.Errorf("section %q is spelled %q on line %d: use one spelling", name, similar.Label,
			similar.Line)
	}
	if len(b.sections) > reservation.MaxSectionID {
		return nil, fmt.Errorf("section %q exceeds the limit of %d sections", name, reservation.MaxSectionID+1)
	}
	section := &sectionBuilder{
		Section:    Section{Label: label, Line: line, IsPool: isPool},
		rowIndexes: map[string]int{}, rowsByFoldedName: map[string]firstUse{},
		linesBySeat: map[reservation.Label]int32{},
	}
	b.sections = append(b.sections, section)
	b.sectionsByName[name], b.sectionsByFoldedName[foldedName] = section, section
	return section, nil
}

// isSum reports whether a new section's name is "Total" or the total of an earlier section. Other names may
// contain the word, as a sponsor's does.
func (b *builder) isSum(foldedName string) bool {
	summedName := strings.Trim(subtotalPattern.ReplaceAllString(foldedName, ""), " :-")
	return totalPattern.MatchString(foldedName) || summedName != foldedName && b.sectionsByFoldedName[summedName] != nil
}

// checkNewRow rejects another spelling of an earlier row, and a mixture of named and unnamed rows, which
// merged cells of a spreadsheet leave.
func (s *sectionBuilder) checkNewRow(name string, line int) error {
	foldedName := foldName(name)
	if similar, exists := s.rowsByFoldedName[foldedName]; exists {
		return fmt.Errorf("row %q is spelled %q on line %d: use one spelling, or pass --literal-labels if they are "+
			"two rows",
			name, similar.name, similar.line)
	}
	if _, hasUnnamedRow := s.rowIndexes[""]; len(s.rows) > 0 && (name == "" || hasUnnamedRow) {
		return fmt.Errorf("row is %q, but section %q has seats with and without a row from line %d on: "+
			"repeat the row on every line, or pass --literal-labels", name, s.Label, s.Line)
	}
	s.rowsByFoldedName[foldedName] = firstUse{name, line}
	return nil
}

func (s *sectionBuilder) parsePoolLine(cells *record, class *ClassChange, line int) error {
	for c := columnRow; c < columnCapacity; c++ {
		if cells[c] != "" {
			return fmt.Errorf("%v is %q and capacity is %q: a line has either seats or a capacity", c, cells[c],
				cells[columnCapacity])
		}
	}
	if isBlocked, err := parseBoolean(cells, columnBlocked, false); isBlocked || err != nil {
		return cmp.Or(err, errors.New("a pool cannot be blocked: reduce its capacity"))
	}
	capacity, err := parseCount(cells, columnCapacity, 0, reservation.MaxPoolCapacity)
	if err != nil {
		return err
	}
	return s.addPoolLine(class, capacity, line)
}

func (b *builder) addSeats(s *sectionBuilder, cells *record, class *ClassChange, line int) error {
	names, isRange, err := listSeatNames(cells)
	if err != nil {
		return err
	}
	// Nothing says that two ranges of a row are adjacent, unless aisle_before does.
	hasGapBefore, aisleError := parseBoolean(cells, columnAisleBefore, isRange)
	isBlocked, blockedError := parseBoolean(cells, columnBlocked, false)
	s.hasClasses = s.hasClasses || class != nil
	switch {
	case aisleError != nil || blockedError != nil:
		return cmp.Or(aisleError, blockedError)
	case s.Capacity+len(names) > reservation.MaxSectionCapacity:
		return fmt.Errorf("section %q exceeds the limit of %d seats", s.Label, reservation.MaxSectionCapacity)
	case s.hasClasses && s.Capacity+len(names) > reservation.MaxClassifiedCapacity:
		return fmt.Errorf("section %q exceeds the limit of %d seats with classes", s.Label,
			reservation.MaxClassifiedCapacity)
	case b.seatCount+len(names) > b.maxSeatCount:
		return fmt.Errorf("the manifest exceeds the limit of %d seats", b.maxSeatCount)
	}
	rowIndex, exists := s.rowIndexes[cells[columnRow]]
	if !exists && !b.hasLiteralLabels {
		if err := s.checkNewRow(cells[columnRow], line); err != nil {
			return err
		}
	}
	if !exists {
		rowIndex = len(s.rows)
		s.rows, s.rowIndexes[cells[columnRow]] = append(s.rows, nil), rowIndex
	}
	for index, name := range names {
		seat := Seat{Line: int32(line), HasGapBefore: hasGapBefore && index == 0, IsBlocked: isBlocked, Class: class}
		seat.IsForSale = !isBlocked && cells[columnBlocked] != ""
		if seat.Label, err = reservation.NewSeatLabel(cells[columnRow], name); err != nil {
			return err
		}
		if firstLine, isDuplicate := s.linesBySeat[seat.Label]; isDuplicate {
			return fmt.Errorf("section %q %s already appears on line %d", s.Label, seat.formatName(), firstLine)
		}
		s.linesBySeat[seat.Label] = seat.Line
		isGapStated := isRange || cells[columnAisleBefore] != ""
		if isGapStated && index == 0 {
			seat.statement = getGapStatement(cells, hasGapBefore)
		}
		entry := newRowSeat(seat, cells[columnRow], name, isGapStated)
		entry.isInRange = len(names) > 1
		s.rows[rowIndex] = append(s.rows[rowIndex], entry)
		s.Capacity++
		b.seatCount++
	}
	return nil
}

// getGapStatement requires a line with a range or an aisle_before cell.
func getGapStatement(cells *record, hasGapBefore bool) gapStatement {
	switch {
	case cells[columnAisleBefore] == "":
		return statementRangeStart
	case hasGapBefore:
		return statementAisle
	default:
		return statementAdjacent
	}
}

// listSeatNames returns the line's one seat, or the seats of its range.
func listSeatNames(cells *record) (names []string, isRange bool, err error) {
	first := cmp.Or(cells[columnFirstSeat], cells[columnSeat])
	switch {
	case first == "":
		return nil, false, errors.New("the line has no seat, no first_seat and no capacity")
	case cells[columnFirstSeat] != "" && cells[columnSeat] != "":
		return nil, false, fmt.Errorf("seat is %q and first_seat is %q: expected only one", cells[columnSeat], first)
	case cells[columnLastSeat] != "" || cells[columnSeatCount] != "":
		names, err = expandRange(first, cells)
		return names, true, err
	case cells[columnFirstSeat] != "":
		return nil, false, fmt.Errorf("first_seat is %q, but last_seat and seat_count are empty", first)
	}
	return []string{first}, false, nil
}

func expandRange(first string, cells *record) ([]string, error) {
	last := cmp.Or(cells[columnLastSeat], first)
	prefix, firstDigits, suffix, isFirstNumbered := splitSeatName(first)
	lastPrefix, lastDigits, lastSuffix, isLastNumbered := splitSeatName(last)
	if !isFirstNumbered || !isLastNumbered || prefix != lastPrefix || suffix != lastSuffix {
		if cells[columnLastSeat] == first {
			return []string{first}, nil
		}
		return nil, fmt.Errorf("the range is %q to %q: expected names that differ only in a whole number, such as 1 "+
			"to 20 or A1 to A20", first, last)
	}
	firstNumber, _ := strconv.Atoi(firstDigits) // splitSeatName returns only valid numbers.
	lastNumber, _ := strconv.Atoi(lastDigits)
	increment, incrementError := parseCount(cells, columnSeatIncrement, 1, reservation.MaxSectionCapacity)
	count, countError := parseCount(cells, columnSeatCount, 1, reservation.MaxSectionCapacity)
	if err := cmp.Or(incrementError, countError); err != nil {
		return nil, err
	}
	if lastNumber < firstNumber {
		increment = -increment
	}
	if cells[columnLastSeat] != "" {
		rangeCount := (lastNumber-firstNumber)/increment + 1
		switch {
		case (lastNumber-firstNumber)%increment != 0:
			return nil, fmt.Errorf("seat_increment %s does not lead from %q to %q", cells[columnSeatIncrement], first,
				last)
		case rangeCount > reservation.MaxSectionCapacity:
			return nil, fmt.Errorf("the range %q to %q exceeds the limit of %d seats", first, last,
				reservation.MaxSectionCapacity)
		case cells[columnSeatCount] != "" && count != rangeCount:
			return nil, fmt.Errorf("seat_count is %d, but the range %q to %q has %d seats", count, first, last,
				rangeCount)
		}
		count = rangeCount
	}
	width := min(len(firstDigits), len(lastDigits)) // Keeps leading zeros.
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("%s%0*d%s", prefix, width, firstNumber+index*increment, suffix)
	}
	if names[0] != first || cells[columnLastSeat] != "" && names[count-1] != last {
		return nil, fmt.Errorf("the range is %q to %q: expected the same leading zeros at both ends", first, last)
	}
	return names, nil
}

// parseCount returns minimum for an empty cell. It accepts no separator, because 1.000 and 1,000
// mean different numbers in different locales.
func parseCount(cells *record, c column, minimum, maximum int) (int, error) {
	if cells[c] == "" {
		return minimum, nil
	}
	count, err := strconv.Atoi(cells[c])
	if err != nil || count < minimum || count > maximum {
		return 0, fmt.Errorf("%v is %q: expected a whole number from %d to %d, without separators", c, cells[c],
			minimum, maximum)
	}
	return count, nil
}

func parseBoolean(cells *record, c column, defaultValue bool) (bool, error) {
	switch strings.ToLower(cells[c]) {
	case "":
		return defaultValue, nil
	case "yes", "y", "true", "t", "1", "x":
		return true, nil
	case "no", "n", "false", "f", "0":
		return false, nil
	}
	return false, fmt.Errorf("%v is %q: expected yes or no", c, cells[c])
}
