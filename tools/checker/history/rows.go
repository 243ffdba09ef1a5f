package history

import "cmp"

// SectionShape describes the rows and the price ranges of every section. A price range is the consecutive rows that
// have one price level.
type SectionShape struct {
	SeatCount uint32
	// SeatsPerRow is 0 for one row, and PriceRangeCount is 0 for one range.
	SeatsPerRow, PriceRangeCount uint32
}

// GetSeatsPerRow returns the length of each row but the last, which may be shorter.
func (section SectionShape) GetSeatsPerRow() uint32 {
	return cmp.Or(section.SeatsPerRow, section.SeatCount)
}

// GetPriceRangeCount returns at least 1.
func (section SectionShape) GetPriceRangeCount() uint32 { return max(section.PriceRangeCount, 1) }

// GetPriceRange returns the seats from start up to end of the price range at rangeIndex.
func (section SectionShape) GetPriceRange(rangeIndex uint32) (start, end uint32) {
	seatsPerRow, rangeCount := section.GetSeatsPerRow(), section.GetPriceRangeCount()
	rowCount := (section.SeatCount + seatsPerRow - 1) / seatsPerRow
	return rangeIndex * rowCount / rangeCount * seatsPerRow,
		min((rangeIndex+1)*rowCount/rangeCount*seatsPerRow, section.SeatCount)
}

// GetSectionShape needs SeatsPerSection to be set.
func (shape Shape) GetSectionShape() SectionShape {
	return SectionShape{uint32(shape.SeatsPerSection), uint32(shape.SeatsPerRow), uint32(shape.PriceRangeCount)}
}

// PackCounts returns the Event.Owner of an availability lookup: both counts modulo 2^16.
func PackCounts(heldCount, soldCount uint32) uint32 { return soldCount<<16 | heldCount&0xffff }

// GetSeatsPerShow takes a history without SeatsPerShow as one show.
func (shape Shape) GetSeatsPerShow() uint32 {
	return cmp.Or(shape.SeatsPerShow, uint32(shape.SeatCount))
}

// GetPriceLevel returns the level of the price range at rangeIndex in one of a show's sectionCount sections.
func GetPriceLevel(section, rangeIndex, sectionCount, levelCount uint32) uint8 {
	return uint8((section*levelCount/sectionCount + rangeIndex) % max(levelCount, 1))
}
