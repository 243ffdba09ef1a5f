package reservation

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"golang.org/x/text/unicode/norm"
)

// The bits of Event.Section in OperationHoldInShow. Any other bit, or a range together with a group, causes
// StatusInvalidValue.
const (
	// SearchSectionRange says that Event.Reserved has the first and the last section ID as 32-bit words.
	SearchSectionRange uint32 = 1 << iota
	// SearchSectionGroup says that Event.Reserved has the [HashSectionGroup] of a group.
	SearchSectionGroup
	// SearchPriceLevels says that Event.OperationID is the exclusive or of the digests of distinct price levels; see
	// [ClassName.ComputeDigest].
	SearchPriceLevels
)

// NewHoldInShow holds quantity adjacent seats in the best seated section of the show that has them; see
// [SectionRanking]. Within that section it is [NewHoldBestAvailable] with FlagExclusiveLine, and the change feed
// reports it as that operation. [Result.GetSection] and Result.Seat locate the seats, and a retry returns the same
// ones with StatusRepeated.
//
// If no seated section has them, it holds tickets of the first pool, by section ID, that has enough of the selected
// class. Result.Seat is then the lowest ticket number of a range that the reservation has never had.
//
// If no section has the seats, the status is StatusTemporarilyHeld if that is true of one section, or else
// StatusNoAdjacentSeats if that is true of one, or else StatusSoldOut.
func NewHoldInShow(show uint32, quantity uint16, reservationID, customerID ID, timeoutSeconds uint32) Event {
	event := NewHold(Seats{Show: show, Quantity: quantity}, reservationID, customerID, timeoutSeconds)
	event.Operation = OperationHoldInShow
	return event
}

// GetSection returns the section of a successful result of OperationHoldInShow, which is payload word 0.
func (result *Result) GetSection() uint32 { return result.getWord(0) }

// SetSection is the inverse of GetSection.
func (result *Result) SetSection(section uint32) {
	binary.LittleEndian.PutUint32(result.GetPayload()[:], section)
}

// WithPriceLevels returns a hold in a show whose seats all have the same one of names. It replaces Class.PriceLevel.
// Within a section, the show's oldest level that has the seats is chosen. No name causes StatusInvalidValue, and an
// unknown one StatusClassNotFound.
func (event Event) WithPriceLevels(names ...ClassName) Event {
	if len(names) == 1 && !names[0].IsZero() {
		class := event.GetClass()
		class.PriceLevel = names[0]
		return event.WithClass(class)
	}
	event.OperationID = ID{}
	event.addSearchBit(SearchPriceLevels)
	digests := make([]ID, 0, MaxPriceLevelCount)
	for _, name := range names {
		if digest := digestComposedName(name); !slices.Contains(digests, digest) {
			digests = append(digests, digest)
			subtle.XORBytes(event.OperationID[:], event.OperationID[:], digest[:])
		}
	}
	return event
}

// GetPriceLevelDigest returns what [Event.WithPriceLevels] has stored, if the event has SearchPriceLevels.
func (event *Event) GetPriceLevelDigest() (digest ID, isSet bool) {
	return event.OperationID, event.hasSearchBit(SearchPriceLevels)
}

// WithSectionRange returns a hold in a show that searches only the section IDs from first to last, inclusive. If none
// is a section, the status is StatusSectionNotFound.
func (event Event) WithSectionRange(first, last uint32) Event {
	binary.LittleEndian.PutUint64(event.Reserved[:], uint64(last)<<32|uint64(first))
	event.addSearchBit(SearchSectionRange)
	return event
}

// GetSectionRange returns the arguments of [Event.WithSectionRange], if the event has them.
func (event *Event) GetSectionRange() (first, last uint32, isSet bool) {
	words := binary.LittleEndian.Uint64(event.Reserved[:])
	return uint32(words), uint32(words >> 32), event.hasSearchBit(SearchSectionRange)
}

// WithSectionGroup returns a hold in a show that searches only the sections whose SectionRanking.Group is group. If
// none is a seated section, the status is StatusSectionNotFound.
func (event Event) WithSectionGroup(group ClassName) Event {
	binary.LittleEndian.PutUint64(event.Reserved[:], HashSectionGroup(group))
	event.addSearchBit(SearchSectionGroup)
	return event
}

// GetSectionGroupHash returns the [HashSectionGroup] of the argument of [Event.WithSectionGroup], if the event has one.
func (event *Event) GetSectionGroupHash() (hash uint64, isSet bool) {
	return binary.LittleEndian.Uint64(event.Reserved[:]), event.hasSearchBit(SearchSectionGroup)
}

// addSearchBit causes StatusInvalidReservedBytes in another operation, whose Section is an ID.
func (event *Event) addSearchBit(bit uint32) {
	if event.Operation == OperationHoldInShow {
		event.Section |= bit
	} else {
		event.Reserved[0] |= byte(bit)
	}
}

func (event *Event) hasSearchBit(bit uint32) bool {
	return event.Operation == OperationHoldInShow && event.Section&bit != 0
}

// ComputeDigest returns the first 16 bytes of the SHA-256 of the name without its padding. A hold has no room for a
// group or for several price levels, so it has the digests of their names, in Unicode normalization form C.
func (name ClassName) ComputeDigest() ID {
	digest := sha256.Sum256(bytes.TrimRight(name[:], "\x00"))
	return ID(digest[:])
}

func digestComposedName(name ClassName) ID {
	if composed := norm.NFC.String(name.String()); len(composed) <= len(name) {
		clear(name[copy(name[:], composed):])
	}
	return name.ComputeDigest()
}

// HashSectionGroup returns the first 8 bytes of the digest of a group; see [ClassName.ComputeDigest].
func HashSectionGroup(group ClassName) uint64 {
	digest := digestComposedName(group)
	return binary.LittleEndian.Uint64(digest[:])
}

// SectionRanking says when OperationHoldInShow searches a section.
type SectionRanking struct {
	// Rank 1 is searched first. Rank 0, the default, follows all others. Equal ranks are in the order of their section
	// IDs, which an import assigns in the order of its manifest.
	Rank uint32 `json:"rank,omitempty"`
	// Group is the optional name of a set of sections, such as a tier.
	Group ClassName `json:"group,omitzero"`
}

// NewSetSectionRanking replaces the rank (Event.Value) and the group (the first 16 bytes of Event.UserData) of a
// seated section.
func NewSetSectionRanking(show, section uint32, ranking SectionRanking) Event {
	event := Event{Operation: OperationSetSectionRanking, Show: show, Section: section, Value: ranking.Rank}
	copy(event.UserData[:], ranking.Group[:])
	return event
}

// GetSectionRanking returns the argument of [NewSetSectionRanking].
func (event *Event) GetSectionRanking() SectionRanking {
	return SectionRanking{Rank: event.Value, Group: ClassName(event.UserData[:])}
}

// NewLookupSectionRanking reads the rank and the group of a section; see [Result.GetSectionRanking].
func NewLookupSectionRanking(show, section uint32) Event {
	return Event{Operation: OperationLookupSectionRanking, Show: show, Section: section}
}

// EncodeResult returns the successful result that carries the ranking: Result.Seat is Rank, and the payload Group.
func (ranking SectionRanking) EncodeResult() Result {
	return Result{Status: StatusOK, Seat: ranking.Rank, ReservationID: ID(ranking.Group)}
}

// GetSectionRanking decodes a successful result of OperationLookupSectionRanking.
func (result *Result) GetSectionRanking() SectionRanking {
	return SectionRanking{Rank: result.Seat, Group: ClassName(result.ReservationID)}
}
