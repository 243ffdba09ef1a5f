package reservation

import "bytes"

// Limits of classes.
const (
	// MaxAllocationCount is the largest number of allocations of a show, including the public one.
	MaxAllocationCount = 16
	// MaxPriceLevelCount is the largest number of price levels of a show.
	MaxPriceLevelCount = 63
	// MaxClassifiedCapacity is the largest capacity of a seated section whose seats have classes.
	MaxClassifiedCapacity = 1 << 16
	// MaxClassScanQuantity is the largest quantity of OperationScanClasses.
	MaxClassScanQuantity = PayloadSize / 2
	// MaxLimitGroup is the largest ID of a group of shows that share a customer limit.
	MaxLimitGroup = 1<<31 - 1
)

// ClassName is the name of an allocation or a price level, as UTF-8 padded with zero bytes. Names belong
// to one show. An event selects the name with the given bytes, or else with their Unicode normalization form C.
type ClassName [PayloadSize]byte

// PublicAllocation is the initial allocation of every seat.
var PublicAllocation = ClassName{'p', 'u', 'b', 'l', 'i', 'c'}

// NewClassName returns the name for 1 to 16 bytes of text.
func NewClassName(text string) (name ClassName, err error) {
	if err := validateLabelText("class", text, len(name)); err != nil {
		return name, err
	}
	copy(name[:], text)
	return name, nil
}

// IsZero reports whether the name is empty.
func (name ClassName) IsZero() bool { return name == ClassName{} }

// String returns the name without its padding.
func (name ClassName) String() string { return string(bytes.TrimRight(name[:], "\x00")) }

// MarshalText implements encoding.TextMarshaler.
func (name ClassName) MarshalText() ([]byte, error) { return []byte(name.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler with the rules of [NewClassName].
func (name *ClassName) UnmarshalText(text []byte) (err error) {
	*name, err = NewClassName(string(text))
	return err
}

// Class describes a seat, or selects seats. As a selection, an empty Allocation is PublicAllocation, an empty
// PriceLevel is every level, and IsAccessible excludes the other seats. Without IsAccessible, best available
// excludes the accessible seats.
type Class struct {
	Allocation   ClassName `json:"allocation,omitzero"`
	PriceLevel   ClassName `json:"price_level,omitzero"`
	IsAccessible bool      `json:"accessible,omitempty"`
}

// getClassNames returns the fields that the two names of an event occupy. A hold needs its UserData.
func (event *Event) getClassNames() (allocation, other *ClassName) {
	if event.Operation.IsHold() {
		return (*ClassName)(&event.TargetReservationID), (*ClassName)(&event.OperationID)
	}
	return (*ClassName)(event.UserData[:]), (*ClassName)(event.UserData[len(ClassName{}):])
}

// WithClass returns a hold of any kind or an availability lookup that selects class. An empty class.PriceLevel keeps
// the price levels of a hold in a show.
func (event Event) WithClass(class Class) Event {
	if event.Operation == OperationHoldInShow && class.PriceLevel.IsZero() {
		class.PriceLevel = event.GetClass().PriceLevel
	}
	allocation, priceLevel := event.getClassNames()
	*allocation = class.Allocation
	if !event.hasSearchBit(SearchPriceLevels) {
		*priceLevel = class.PriceLevel
	} else if !class.PriceLevel.IsZero() {
		*priceLevel, event.Section = class.PriceLevel, event.Section&^SearchPriceLevels
	}
	event.Flags &^= FlagClass | FlagAccessible
	if class != (Class{}) {
		event.Flags |= FlagClass
	}
	if class.IsAccessible {
		event.Flags |= FlagAccessible
	}
	return event
}

// GetClass returns the argument of [Event.WithClass].
func (event *Event) GetClass() Class {
	class := Class{IsAccessible: event.Flags&FlagAccessible != 0}
	if event.Flags&FlagClass != 0 {
		allocation, priceLevel := event.getClassNames()
		class.Allocation, class.PriceLevel = *allocation, *priceLevel
	}
	if event.hasSearchBit(SearchPriceLevels) {
		class.PriceLevel = ClassName{}
	}
	return class
}

// CombineWithClasses returns each event of [NewHoldBestAvailableInSections] once per class, so the order of the
// sections precedes that of classes. At most one succeeds.
func CombineWithClasses(events []Event, classes ...Class) (combined []Event) {
	for _, event := range events {
		for _, class := range classes {
			combined = append(combined, event.WithClass(class))
		}
	}
	return combined
}

// NewSetSeatClass changes the class of seats in any state, and creates its names. An empty name keeps the
// current one. IsAccessible applies only with setsAccessible (Event.Value 1). A pool has one price level and
// accessibility, whatever seats.Seat is, and takes no allocation here.
func NewSetSeatClass(seats Seats, class Class, setsAccessible bool) Event {
	event := newSeatsEvent(OperationSetSeatClass, seats, ID{}).WithClass(class)
	if setsAccessible {
		event.Value = 1
	}
	return event
}

// NewSetAllocationState opens, pauses or closes the sale of an allocation (Event.Value). A hold needs both its
// show and its allocation to be open. A new allocation is paused.
func NewSetAllocationState(show uint32, allocation ClassName, state SaleState) Event {
	event := Event{Operation: OperationSetAllocationState, Show: show, Value: uint32(state)}
	return event.WithClass(Class{Allocation: allocation})
}

// NewSetAllocationCapacity gives capacity (Event.Value) of a pool's tickets to an allocation, and creates its
// name. PublicAllocation has the rest.
func NewSetAllocationCapacity(show, section uint32, allocation ClassName, capacity uint32) Event {
	event := Event{Operation: OperationSetAllocationCapacity, Show: show, Section: section, Value: capacity}
	return event.WithClass(Class{Allocation: allocation})
}

// NewMoveAllocation moves those of a section's seats that are neither held nor sold from one existing allocation
// to another.
func NewMoveAllocation(show, section uint32, source, target ClassName) Event {
	event := Event{Operation: OperationMoveAllocation, Show: show, Section: section}
	return event.WithClass(Class{Allocation: source, PriceLevel: target})
}

// GetTargetAllocation returns the target of [NewMoveAllocation], which occupies the bytes of a price level.
func (event *Event) GetTargetAllocation() ClassName { return event.GetClass().PriceLevel }

// LimitScope says which tickets a show's customer limit counts.
type LimitScope struct {
	// Group, unless it is 0, adds the tickets of the other shows of this group.
	Group uint32 `json:"limit_group,omitempty"`
	// CountsTransfers adds the tickets that the customer has transferred to others.
	CountsTransfers bool `json:"count_transfers,omitempty"`
}

// NewSetLimitScope sets Group (Event.Value) and CountsTransfers (Event.Quantity 1) of a show that has no held or
// sold seat.
func NewSetLimitScope(show uint32, scope LimitScope) Event {
	event := Event{Operation: OperationSetLimitScope, Show: show, Value: scope.Group}
	if scope.CountsTransfers {
		event.Quantity = 1
	}
	return event
}

// GetLimitScope returns the argument of [NewSetLimitScope].
func (event *Event) GetLimitScope() LimitScope {
	return LimitScope{Group: event.Value, CountsTransfers: event.Quantity != 0}
}
