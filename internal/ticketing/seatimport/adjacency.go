package seatimport

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strconv"
	"unicode"
	"unicode/utf8"
)

// rowSeat is a seat of a row that is still being read.
type rowSeat struct {
	Seat
	// isGapStated says that aisle_before or a range has decided HasGapBefore.
	isGapStated bool
	isInRange   bool // The seat's line has several seats.
	startsSide  bool // See isSideBoundary.
	// A name such as "A12L" has a number between Label[:prefixEnd], which includes the row, and
	// Label[suffixStart:]. The suffix of a name without a number is the whole name.
	isNumbered             bool
	prefixEnd, suffixStart uint8
	hasRow                 bool
	number                 int32
}

func newRowSeat(seat Seat, row, name string, isGapStated bool) rowSeat {
	nameStart := uint8(len(row) + 1)
	result := rowSeat{
		Seat: seat, isGapStated: isGapStated, hasRow: row != "", prefixEnd: nameStart, suffixStart: nameStart,
	}
	if prefix, digits, _, isNumbered := splitSeatName(name); isNumbered {
		number, _ := strconv.Atoi(digits) // splitSeatName returns only valid numbers.
		result.isNumbered, result.number = true, int32(number)
		result.prefixEnd += uint8(len(prefix))
		result.suffixStart += uint8(len(prefix) + len(digits))
	}
	return result
}

func (s *rowSeat) getPrefix() []byte { return s.Label[:s.prefixEnd] }

func (s *rowSeat) getSuffix() []byte { return bytes.TrimRight(s.Label[s.suffixStart:], "\x00") }

// arrangeRow returns the seats of a row with the gaps that their names imply, and the line of each such gap.
func arrangeRow(row []rowSeat, maxOddEvenNumber uint32) (seats []Seat, inferredGapLines []int) {
	if isSortedAsText(row) {
		for group := range groupByPrefix(row) {
			slices.SortStableFunc(group, func(a, b rowSeat) int { return cmp.Compare(a.number, b.number) })
		}
	}
	separateDeclaredSides(row, maxOddEvenNumber)
	for index := range row {
		row[index].startsSide = isSideBoundary(row, index)
	}
	seats = make([]Seat, 0, len(row))
	blocks := summarizeNumberBlocks(row)
	for run := range splitWhere(row, func(a, b *rowSeat) bool { return b.startsSide || areDistant(a, b) }) {
		for index, isAdjacent := range findAdjacentSeats(run) {
			seat := run[index].Seat
			switch {
			case len(seats) == 0:
				seat.HasGapBefore = true
			case !run[index].isGapStated && (!isAdjacent || blocks.isBetweenWings(row, len(seats))):
				seat.HasGapBefore = true
				inferredGapLines = append(inferredGapLines, int(seat.Line))
			}
			seats = append(seats, seat)
		}
	}
	return seats, inferredGapLines
}

// isSortedAsText reports whether row has an order such as 1, 10, 11, 2, which a sort by name produces.
// A row with a gap before a range, or with a stated gap at every jump, was put in order on purpose.
func isSortedAsText(row []rowSeat) bool {
	return !slices.ContainsFunc(row, func(seat rowSeat) bool { return seat.isInRange && seat.HasGapBefore }) &&
		slices.IsSortedFunc(row, func(a, b rowSeat) int { return slices.Compare(a.Label[:], b.Label[:]) }) &&
		hasJumpWithoutGap(row)
}

// hasJumpWithoutGap reports whether a seat without a stated gap follows a distant seat or a higher number.
func hasJumpWithoutGap(row []rowSeat) bool {
	for index := 1; index < len(row); index++ {
		previous, seat := &row[index-1], &row[index]
		if !seat.HasGapBefore && (areDistant(previous, seat) || seat.number < previous.number) {
			return true
		}
	}
	return false
}

// splitWhere yields the parts of row between the pairs of consecutive seats for which isBoundary is true.
func splitWhere(row []rowSeat, isBoundary func(a, b *rowSeat) bool) iter.Seq[[]rowSeat] {
	return func(yield func([]rowSeat) bool) {
		start := 0
		for end := 1; end <= len(row); end++ {
			if end < len(row) && !isBoundary(&row[end-1], &row[end]) {
				continue
			}
			if !yield(row[start:end]) {
				return
			}
			start = end
		}
	}
}

func groupByPrefix(row []rowSeat) iter.Seq[[]rowSeat] { return splitWhere(row, haveDifferentPrefixes) }

func haveDifferentPrefixes(a, b *rowSeat) bool {
	return a.isNumbered != b.isNumbered || !bytes.Equal(a.getPrefix(), b.getPrefix())
}

// areDistant reports whether no numbering of the row makes a and b neighbors.
func areDistant(a, b *rowSeat) bool {
	suffixA, suffixB := a.getSuffix(), b.getSuffix()
	switch step := b.number - a.number; {
	case haveDifferentPrefixes(a, b) || step < -2 || step > 2:
		return true
	case len(suffixA) == 0 || len(suffixB) == 0:
		return false
	case step != 0:
		return !bytes.Equal(suffixA, suffixB)
	case a.isNumbered && !a.hasRow:
		return true // The letters of 1A and 1B may be rows.
	default:
		return !areConsecutiveLetters(suffixA, suffixB)
	}
}

func areConsecutiveLetters(a, b []byte) bool {
	letterA, sizeA := utf8.DecodeRune(a)
	letterB, sizeB := utf8.DecodeRune(b)
	return sizeA == len(a) && sizeB == len(b) && unicode.IsLetter(letterA) && unicode.IsLetter(letterB) &&
		isUnitStep(letterB-letterA)
}

func isUnitStep(step int32) bool { return step == 1 || step == -1 }

// findAdjacentSeats reports for each seat of run, in which no pair is distant, whether it is next to the previous one.
func findAdjacentSeats(run []rowSeat) []bool {
	// steps[index] leads to run[index]. The first and the last element stay 0.
	steps := make([]int32, len(run)+1)
	for index := 1; index < len(run); index++ {
		steps[index] = run[index].number - run[index-1].number
	}
	isOddEven := isOddEvenNumbering(steps)
	isAdjacent := make([]bool, len(run))
	for index := 1; index < len(run); index++ {
		step := steps[index]
		// In 1, 3, 2, 4, the seats 3 and 2 may be on opposite sides.
		isReversal := steps[index-1] == -2*step || steps[index+1] == -2*step
		isAdjacent[index] = isOddEven || step == 0 || isUnitStep(step) && !isReversal
	}
	return isAdjacent
}

// isOddEvenNumbering reports whether a step of 2 leads to the neighboring seat. That needs three seats with a
// constant step, as in 1, 3, 5. The row may turn once, as in 5, 3, 1, 2, 4.
func isOddEvenNumbering(steps []int32) bool {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step int32) bool { return step == 0 })
	longestSideStepCount := len(steps)
	if turnIndex := slices.IndexFunc(steps, isUnitStep); turnIndex >= 0 {
		if slices.Min(steps) > 0 || slices.Max(steps) < 0 {
			return false // In 1, 2, 4, 6 a step of 2 skips a seat.
		}
		steps = slices.Delete(steps, turnIndex, turnIndex+1)
		for index := range turnIndex {
			steps[index] = -steps[index]
		}
		longestSideStepCount = max(turnIndex, len(steps)-turnIndex)
	}
	return longestSideStepCount >= 2 && !isUnitStep(steps[0]) && slices.Min(steps) == slices.Max(steps)
}
