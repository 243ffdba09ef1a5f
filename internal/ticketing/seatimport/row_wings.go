package seatimport

// A row with odd numbers on one side and even numbers on the other changes its parity once, at its center. A file that
// lists the row by price block has further changes, between seats that the center separates: 7 and 8 in
// 5, 3, 1, 2, 4, 6, 11, 9, 7, 8, 10, 12.

// numbersPerBlock separates the numberings within one row: 101 is the first seat of another block.
const numbersPerBlock = 100

type numberBlockKey struct {
	prefix     string
	blockIndex int32
}

type numberBlock struct {
	maxNumber int32
	hasCenter bool // The block has the sequence 3, 1, 2, 4, or its reverse.
}

type numberBlocks map[numberBlockKey]numberBlock

func (s *rowSeat) getBlockKey() numberBlockKey {
	return numberBlockKey{string(s.getPrefix()), s.number / numbersPerBlock}
}

// summarizeNumberBlocks returns nil for a row without a turn.
func summarizeNumberBlocks(row []rowSeat) (blocks numberBlocks) {
	for index := 0; index < len(row) && blocks == nil; index++ {
		if getTurnDirection(row, index) != 0 {
			blocks = numberBlocks{}
		}
	}
	for index := 0; index < len(row) && blocks != nil; index++ {
		key := row[index].getBlockKey()
		blocks[key] = numberBlock{
			maxNumber: max(blocks[key].maxNumber, row[index].number),
			hasCenter: blocks[key].hasCenter || getTurnDirection(row, index) > 0 && isFirstPair(row, index),
		}
	}
	return blocks
}

// getNumberStep returns the number of row[index] minus that of its predecessor, or 0 if they are not comparable.
func getNumberStep(row []rowSeat, index int) int32 {
	if index < 1 || index >= len(row) || haveDifferentPrefixes(&row[index-1], &row[index]) {
		return 0
	}
	return row[index].number - row[index-1].number
}

// getTurnDirection returns 1 if row[index] is the third seat of a sequence such as 3, 1, 2, 4, and -1 for one such as
// 3, 5, 6, 4. Otherwise it returns 0.
func getTurnDirection(row []rowSeat, index int) int32 {
	nextStep := getNumberStep(row, index+1)
	if nextStep != 2 && nextStep != -2 || getNumberStep(row, index-1) != -nextStep ||
		!isUnitStep(getNumberStep(row, index)) {
		return 0
	}
	return nextStep / 2
}

// isFirstPair reports whether no seat of their block can have a lower number than row[index] and its predecessor.
func isFirstPair(row []rowSeat, index int) bool {
	return min(row[index-1].number, row[index].number)%numbersPerBlock <= 1
}

// isBetweenWings reports whether the parity changes before row[index], although the row's center is elsewhere.
func (blocks numberBlocks) isBetweenWings(row []rowSeat, index int) bool {
	if blocks == nil || !isUnitStep(getNumberStep(row, index)) {
		return false
	}
	block, direction := blocks[row[index].getBlockKey()], getTurnDirection(row, index)
	if block.hasCenter || direction > 0 {
		return !isFirstPair(row, index)
	}
	return direction < 0 && max(row[index-1].number, row[index].number) < block.maxNumber
}
