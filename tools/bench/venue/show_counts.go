package venue

import (
	"fmt"
	"maps"

	"github.com/palomar-seats/packlog/reservation"
)

func addCounts(a, b reservation.Availability) reservation.Availability {
	return reservation.Availability{
		Capacity: a.Capacity + b.Capacity, Free: a.Free + b.Free, Held: a.Held + b.Held, Sold: a.Sold + b.Sold,
		Blocked: a.Blocked + b.Blocked,
	}
}

// ListPriceRanges returns the counts of a show's price ranges in the order of their seats. It fails unless they add
// up to those of each section and each price level.
func (layout *Layout) ListPriceRanges(show *reservation.ShowAvailability) ([]reservation.Availability, error) {
	var ranges []reservation.Availability
	levelSums := map[reservation.ClassName]reservation.Availability{}
	for index, section := range show.Sections {
		if layout.PriceLevelCount == 0 {
			ranges = append(ranges, section.Availability)
			continue
		}
		var sum reservation.Availability
		for rangeIndex := range layout.PriceLevelsPerSection {
			for _, class := range section.Classes {
				if level := class.PriceLevel; level == layout.GetClass(uint32(index), rangeIndex).PriceLevel {
					counts := convertCounts(class.SeatCounts)
					ranges, sum = append(ranges, counts), addCounts(sum, counts)
					levelSums[level] = addCounts(levelSums[level], counts)
				}
			}
		}
		if sum != section.Availability {
			return nil, fmt.Errorf("have %+v in section %d, but %+v in its classes", section.Availability, index, sum)
		}
	}
	levels := map[reservation.ClassName]reservation.Availability{}
	for _, level := range show.PriceLevels {
		levels[level.PriceLevel] = convertCounts(level.SeatCounts)
	}
	if layout.PriceLevelCount != 0 && !maps.Equal(levels, levelSums) {
		return nil, fmt.Errorf("have %+v by price level, but %+v in the sections", levels, levelSums)
	}
	return ranges, nil
}

func convertCounts(counts reservation.SeatCounts) reservation.Availability {
	return reservation.Availability{
		Capacity: counts.Capacity, Free: counts.Free, Held: counts.Held, Sold: counts.Sold, Blocked: counts.Blocked,
	}
}
