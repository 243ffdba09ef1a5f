package reservation

// ShowAvailability has the counts of a show by section and class, at one position of the change feed. The fields that
// it shares with [SeatMap] have the same meaning.
type ShowAvailability struct {
	Show           uint32       `json:"show"`
	SaleState      SaleState    `json:"sale_state"`
	Offset         string       `json:"offset"`
	Sequence       uint32       `json:"sequence"`
	MaxStalenessMs uint32       `json:"max_staleness_ms"`
	Allocations    []Allocation `json:"allocations,omitempty"`
	// PriceLevels has the sums over all sections and allocations, in the order in which the levels were created.
	PriceLevels []PriceLevelCounts `json:"price_levels,omitempty"`
	// Sections are in ascending order of their IDs.
	Sections []SectionCounts `json:"sections"`
}

// SeatCounts divides a set of seats by their state.
type SeatCounts struct {
	Capacity uint32 `json:"capacity"`
	Free     uint32 `json:"free"`
	Held     uint32 `json:"held"`
	Sold     uint32 `json:"sold"`
	Blocked  uint32 `json:"blocked"`
}

// PriceLevelCounts has the counts of one price level of a show. Each is at most 2^32 - 1.
type PriceLevelCounts struct {
	PriceLevel ClassName `json:"price_level"`
	SeatCounts
}

// SectionCounts has the counts of one section.
type SectionCounts struct {
	SectionID uint32 `json:"section_id"`
	Section   string `json:"section,omitempty"`
	Availability
	// Classes divides the counts. It is empty if every seat is public, has no price level and is not accessible.
	Classes []ClassCounts `json:"classes,omitempty"`
}

// ClassCounts has the counts of the seats of a section that have exactly one class.
type ClassCounts struct {
	Class
	SeatCounts
}
