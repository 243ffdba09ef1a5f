package manifest

import (
	"cmp"
	"slices"
	"strconv"
)

// rowSeat is a seat of a row that is still being read.
type rowSeat struct {
	Seat
	// isGapStated says that aisle_before or a range has decided HasGapBefore.
	isGapStated bool
	// A name such as "A12" has a number, after prefixSize bytes of the label.
	isNumbered bool
	prefixSize uint8
	number     int32
}

func newRowSeat(seat Seat, row, name string, isGapStated bool) rowSeat {
	prefix, digits, _, isNumbered := splitSeatName(name)
	number, _ := strconv.Atoi(digits) // Valid if isNumbered.
	return rowSeat{seat, isGapStated, isNumbered, uint8(len(row) + 1 + len(prefix)), int32(number)}
}

// arrangeRow returns the seats of a row with the gaps that their numbers imply, and the line of each such gap.
func arrangeRow(row []rowSeat) (seats []Seat, inferredGapLines []int) {
	if isSortedAsText(row) {
		slices.SortStableFunc(row, func(a, b rowSeat) int { return cmp.Compare(a.number, b.number) })
	}
	seats = make([]Seat, 0, len(row))
	for index, hasJump := range findJumps(row) {
		seat := row[index].Seat
		if hasJump && !row[index].isGapStated {
			inferredGapLines = append(inferredGapLines, int(seat.Line))
			seat.HasGapBefore = true
		}
		seat.HasGapBefore = seat.HasGapBefore || index == 0
		seats = append(seats, seat)
	}
	return seats, inferredGapLines
}

// isSortedAsText reports whether row has an order such as 1, 10, 11, 2, which a sort by name produces.
// A row with a stated gap was put in order on purpose.
func isSortedAsText(row []rowSeat) bool {
	return !slices.ContainsFunc(row, func(seat rowSeat) bool {
		return seat.isGapStated && seat.HasGapBefore || !areComparable(&row[0], &seat)
	}) && slices.IsSortedFunc(row, func(a, b rowSeat) int { return slices.Compare(a.Label[:], b.Label[:]) })
}

// findJumps reports for each seat whether its number says that it is not next to the previous one.
func findJumps(row []rowSeat) []bool {
	hasJump := make([]bool, len(row))
	for start := 0; start < len(row); {
		// A run is a sequence of seats whose numbers differ by at most 2.
		var steps []int
		end := start + 1
		for ; end < len(row) && areComparable(&row[end-1], &row[end]); end++ {
			step := int(row[end].number - row[end-1].number)
			if step < -2 || step > 2 {
				hasJump[end] = true
				break
			}
			steps = append(steps, step)
		}
		if !isOddEvenNumbering(steps) {
			for offset, step := range steps {
				hasJump[start+1+offset] = step == 2 || step == -2
			}
		}
		start = end
	}
	return hasJump
}

func areComparable(a, b *rowSeat) bool {
	return a.isNumbered && b.isNumbered && slices.Equal(a.Label[:a.prefixSize], b.Label[:b.prefixSize])
}

// isOddEvenNumbering reports whether a step of 2 leads to the neighboring seat: in 1, 3, 5, and in
// 5, 3, 1, 2, 4, 6, which changes parity once, where it turns. In 1, 2, 4, 5 it skips a seat.
func isOddEvenNumbering(steps []int) bool {
	parityChangeCount := 0
	for _, step := range steps {
		if step == 1 || step == -1 {
			parityChangeCount++
		}
	}
	return parityChangeCount == 0 || parityChangeCount == 1 && slices.Min(steps) < 0 && slices.Max(steps) > 0
}
