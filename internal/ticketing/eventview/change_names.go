package eventview

import (
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

// ChangeNames has the numbers of a change's allocation, price level and credential. A record has no space for the
// names, so a consumer asks a replica for them; see MakeNameKey.
type ChangeNames uint32

const (
	classMask       = ChangeNames(reservation.ClassAllocationMask | reservation.ClassPriceLevelMask)
	hasClassBit     = 1 << 10
	credentialShift = 11
)

// MakeChangeNames returns the names of a change without a class. credentialNumber is below 2^21, and 0 for none.
func MakeChangeNames(credentialNumber uint32) ChangeNames {
	return ChangeNames(credentialNumber << credentialShift)
}

// WithClass adds the class of a seat.
func (n ChangeNames) WithClass(class reservation.ClassCode) ChangeNames {
	return n | ChangeNames(class)&classMask | hasClassBit
}

// HasClass reports whether n is a result of WithClass.
func (n ChangeNames) HasClass() bool { return n&hasClassBit != 0 }

// The kinds of name.
const (
	NameAllocation = iota
	NamePriceLevel
	NameCredential
	NameKindCount
)

// MakeNameKey identifies a name for the whole history. It returns 0 for number 0. A credential has show 0.
func MakeNameKey(kind, show, number uint32) uint64 {
	if number == 0 {
		return 0
	}
	return uint64(show)<<32 | uint64(kind<<24|number)
}

// ListKeys returns MakeNameKey by kind, for a change in show.
func (n ChangeNames) ListKeys(show uint32) [NameKindCount]uint64 {
	class := reservation.ClassCode(n & classMask)
	return [...]uint64{
		MakeNameKey(NameAllocation, show, class.GetAllocationNumber()),
		MakeNameKey(NamePriceLevel, show, class.GetPriceLevelNumber()),
		MakeNameKey(NameCredential, 0, uint32(n>>credentialShift)),
	}
}

// findHighNamesByte returns the byte of a record that has bits 24 to 31 of its ChangeNames.
func findHighNamesByte(event *reservation.Event) *byte {
	if event.OperationID[stateOffset] == 0 {
		return &event.OperationID[operationIDOffset]
	}
	return (*byte)(&event.Flags)
}

// SetChangeNames follows SetChangeFields.
func SetChangeNames(event *reservation.Event, names ChangeNames) {
	low := event.OperationID[namesOffset:]
	low[0], low[1], low[2], *findHighNamesByte(event) = byte(names), byte(names>>8), byte(names>>16), byte(names>>24)
}

// GetChangeNames returns the argument of SetChangeNames.
func GetChangeNames(record *changeRecord) ChangeNames {
	event := (*reservation.Event)(unsafe.Pointer(record))
	low := event.OperationID[namesOffset:]
	return ChangeNames(low[0]) | ChangeNames(low[1])<<8 | ChangeNames(low[2])<<16 |
		ChangeNames(*findHighNamesByte(event))<<24
}
