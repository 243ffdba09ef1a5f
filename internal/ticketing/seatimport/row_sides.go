package seatimport

import "slices"

// isSideBoundary reports whether a step of 1 before row[index] leads from one run with a step of 2 to another, as from
// 10 to 11 in 6, 8, 10, 11, 13. The row's center is no boundary, and isBetweenWings decides a turn such as 9, 7, 8, 10.
func isSideBoundary(row []rowSeat, index int) bool {
	if !isUnitStep(getNumberStep(row, index)) || isFirstPair(row, index) || getTurnDirection(row, index) != 0 ||
		isUnitStep(getNumberStep(row, index-1)) || isUnitStep(getNumberStep(row, index+1)) {
		return false
	}
	return countSideSteps(row, index, -1)+countSideSteps(row, index, 1) >= 2
}

// countSideSteps returns how many of the next two steps from index in direction continue one run with a step of 2.
// A single one before a step of 1 only skips a seat, as in 1, 2, 4, 5.
func countSideSteps(row []rowSeat, index, direction int) int {
	first, second := getNumberStep(row, index+direction), getNumberStep(row, index+2*direction)
	switch {
	case first != 2 && first != -2, isUnitStep(second):
		return 0
	case second == first:
		return 2
	}
	return 1
}

// separateDeclaredSides reorders each part of row whose numbers are at most maxNumber into its odd and its even side,
// and decides their gaps: seats of one side are adjacent at a step of 2, unless their line states an aisle.
func separateDeclaredSides(row []rowSeat, maxNumber uint32) {
	isDeclared := func(seat *rowSeat) bool {
		return maxNumber > 0 && seat.isNumbered && uint32(seat.number) <= maxNumber
	}
	isBoundary := func(a, b *rowSeat) bool { return haveDifferentPrefixes(a, b) || isDeclared(a) != isDeclared(b) }
	var previousPartEnd *rowSeat
	for _, part := range slices.Collect(splitWhere(row, isBoundary)) {
		if isDeclared(&part[0]) {
			arrangeSides(part)
		} else if previousPartEnd != nil && isDeclared(previousPartEnd) && part[0].statement != statementAdjacent {
			part[0].HasGapBefore, part[0].isGapStated = true, true
		}
		previousPartEnd = &part[len(part)-1]
	}
}

func arrangeSides(part []rowSeat) {
	firstParity := part[0].number % 2
	getSide := func(seat *rowSeat) int { return int(seat.number%2 ^ firstParity) }
	slices.SortStableFunc(part, func(a, b rowSeat) int { return getSide(&a) - getSide(&b) })
	for index := range part {
		seat := &part[index]
		seat.isGapStated = true
		if index > 0 && (part[index-1].number-seat.number)%2 == 0 && !areDistant(&part[index-1], seat) {
			isFirstOfRange := seat.isInRange && seat.Line != part[index-1].Line
			seat.HasGapBefore = seat.HasGapBefore || isFirstOfRange && seat.statement != statementAdjacent
			continue
		}
		if seat.statement == statementAdjacent { // It describes the previous line, whose seat is on the other side.
			seat.statement = statementNone
		}
		seat.HasGapBefore = true
	}
}
