package reservation

// MaxSeatMapSeatCount is the largest number of seats, in seated sections, of a show that has a seat map.
const MaxSeatMapSeatCount = 1 << 20

// SeatMap is the state of every seat of a show at one position of the change feed.
type SeatMap struct {
	Show      uint32    `json:"show"`
	SaleState SaleState `json:"sale_state"`
	// Offset is the feed offset of the first change that the map does not reflect.
	Offset string `json:"offset"`
	// Sequence is the Result.Sequence of the first request that the map does not reflect.
	Sequence uint32 `json:"sequence"`
	// MaxStalenessMs bounds the age of an acknowledged write that the map does not reflect.
	MaxStalenessMs uint32 `json:"max_staleness_ms"`
	// Since, if set, is the Offset of an earlier map. Sections then has only those that differ from it.
	Since string `json:"since,omitempty"`
	// Allocations is empty if the show has only an open public allocation.
	Allocations []Allocation `json:"allocations,omitempty"`
	// Sections are in ascending order of their IDs.
	Sections []SectionMap `json:"sections"`
}

// SectionMap is the state of every seat of a section. A pool has only counts.
type SectionMap struct {
	SectionID uint32 `json:"section_id"`
	Section   string `json:"section,omitempty"`
	Availability
	// Allocations divides the counts of a pool that has several.
	Allocations []PoolAllocation `json:"allocations,omitempty"`
	// States has two bits per seat, lowest first: the state minus SeatFree.
	States []byte `json:"states,omitempty"`
	// Changes may replace States in a map with Since.
	Changes []SeatRun `json:"changes,omitempty"`
}

// SectionSeats is the state and the class of every seat of a seated section, from one state.
type SectionSeats struct {
	SectionMap
	// HasClasses says that the show has classes. Classes is as in SectionLayout.
	HasClasses bool       `json:"has_classes,omitempty"`
	Classes    []ClassRun `json:"classes,omitempty"`
}

// Allocation is a part of a show's seats with its own sale state.
type Allocation struct {
	Name      ClassName `json:"allocation"`
	SaleState SaleState `json:"sale_state"`
}

// PoolAllocation has the counts of one allocation of a pool.
type PoolAllocation struct {
	Name ClassName `json:"allocation"`
	Availability
}

// SeatRun is a range of seat indexes with one state.
type SeatRun struct {
	SeatIndex uint32    `json:"seat_index"`
	SeatCount uint32    `json:"seat_count"`
	State     SeatState `json:"state"`
}

// GetState returns the state of a seat below Capacity in a seated section.
func (s *SectionMap) GetState(seatIndex uint32) SeatState {
	return SeatFree + SeatState(s.States[seatIndex/4]>>(seatIndex%4*2)&3)
}

// Layout is what rarely changes about the seats of a show.
type Layout struct {
	Show     uint32          `json:"show"`
	Sections []SectionLayout `json:"sections"`
}

// SectionLayout describes the seats of one section.
type SectionLayout struct {
	SectionID uint32 `json:"section_id"`
	Section   string `json:"section,omitempty"`
	Capacity  uint32 `json:"capacity"`
	IsPool    bool   `json:"is_pool"`
	// Blocks cover the seats of a seated section in index order.
	Blocks []SeatBlock `json:"blocks,omitempty"`
	// Classes omits the seats that are public, have no price level and are not accessible.
	Classes []ClassRun `json:"classes,omitempty"`
}

// ClassRun is a range of seat indexes with one class. That of a pool covers all tickets and has no allocation.
type ClassRun struct {
	SeatIndex uint32 `json:"seat_index"`
	SeatCount uint32 `json:"seat_count"`
	Class
}

// SeatBlock is a range of adjacent seats in one row.
type SeatBlock struct {
	SeatIndex uint32 `json:"seat_index"`
	SeatCount uint32 `json:"seat_count"`
	Row       string `json:"row,omitempty"`
	// Seats has the name of each seat, or is empty if they have no labels.
	Seats []string `json:"seats,omitempty"`
}
