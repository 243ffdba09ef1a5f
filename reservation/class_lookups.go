package reservation

import "encoding/binary"

// SaleSettings is the result of OperationLookupSaleSettings: Result.Quantity is 1 for CountsTransfers,
// Result.State is 1 for RequiresCustomerID, and the other fields are 32-bit payload words.
type SaleSettings struct {
	// AllocationCount includes PublicAllocation.
	AllocationCount uint32
	PriceLevelCount uint32
	LimitScope
	// ClassifiedSectionCount counts the sections in which a class was ever set.
	ClassifiedSectionCount uint32
	// RequiresCustomerID says that the show has a customer limit, and refuses holds without a customer ID.
	RequiresCustomerID bool
}

// NewLookupSaleSettings reads a show's limit scope and its numbers of class names; see [Result.GetSaleSettings].
func NewLookupSaleSettings(show uint32) Event {
	return Event{Operation: OperationLookupSaleSettings, Show: show}
}

// EncodeResult returns the successful result that carries the settings.
func (settings SaleSettings) EncodeResult() Result {
	result := newPayloadResult(
		settings.AllocationCount, settings.PriceLevelCount, settings.Group, settings.ClassifiedSectionCount)
	if settings.CountsTransfers {
		result.Quantity = 1
	}
	if settings.RequiresCustomerID {
		result.State = 1
	}
	return result
}

// GetSaleSettings decodes a successful result of OperationLookupSaleSettings.
func (result *Result) GetSaleSettings() SaleSettings {
	return SaleSettings{
		AllocationCount: result.getWord(0), PriceLevelCount: result.getWord(1),
		LimitScope:             LimitScope{Group: result.getWord(2), CountsTransfers: result.Quantity != 0},
		ClassifiedSectionCount: result.getWord(3), RequiresCustomerID: result.State != 0,
	}
}

// NewLookupAllocation reads the allocation with a number (Event.Value) from 0, in the order of creation. The
// payload is its name, and Result.Quantity its sale state.
func NewLookupAllocation(show, number uint32) Event {
	return Event{Operation: OperationLookupAllocation, Show: show, Value: number}
}

// NewLookupPriceLevel reads the price level with a number (Event.Value) from 1. The payload is its name.
func NewLookupPriceLevel(show, number uint32) Event {
	return Event{Operation: OperationLookupPriceLevel, Show: show, Value: number}
}

// ClassCode is a seat's class by the numbers of its names. The zero value is public and has no price level.
type ClassCode uint16

// The parts of a ClassCode.
const (
	ClassAllocationMask  ClassCode = MaxAllocationCount - 1
	ClassPriceLevelShift           = 4
	ClassPriceLevelMask  ClassCode = MaxPriceLevelCount << ClassPriceLevelShift
	ClassAccessible      ClassCode = 1 << 10
)

// GetAllocationNumber returns the argument of [NewLookupAllocation].
func (code ClassCode) GetAllocationNumber() uint32 { return uint32(code & ClassAllocationMask) }

// GetPriceLevelNumber returns the argument of [NewLookupPriceLevel], or 0 for none.
func (code ClassCode) GetPriceLevelNumber() uint32 {
	return uint32(code&ClassPriceLevelMask) >> ClassPriceLevelShift
}

// NewScanClasses reads the classes of up to MaxClassScanQuantity seats; see [Result.GetScannedClass]. In a pool
// each has the pool's price level and accessibility.
func NewScanClasses(seats Seats) Event { return newSeatsEvent(OperationScanClasses, seats, ID{}) }

// GetScannedClass returns the class of seat Result.Seat+offset from a successful result of OperationScanClasses.
func (result *Result) GetScannedClass(offset int) ClassCode {
	return ClassCode(binary.LittleEndian.Uint16(result.GetPayload()[2*offset:]))
}

// SetScannedClass is the inverse of GetScannedClass.
func (result *Result) SetScannedClass(offset int, code ClassCode) {
	binary.LittleEndian.PutUint16(result.GetPayload()[2*offset:], uint16(code))
}
