package reservation

import "encoding/binary"

// Table identifies a table of the cluster's state that has a limit.
type Table uint8

// The tables. The value 0 is no table.
const (
	// TableShows counts shows, including deleted ones whose records are not yet freed, and one entry for
	// each range of 64 IDs that has a deleted show.
	TableShows Table = iota + 1
	// TableSections counts seated sections, pools, their allocations, and the names of classes.
	TableSections
	// TableSeats counts the capacity of all seated sections.
	TableSeats
	// TableSeatSlots counts the storage of seated sections, which grows in steps and never shrinks.
	TableSeatSlots
	// TableTickets counts held and sold seats, in pools too.
	TableTickets
	// TableLabels counts section labels and seat labels.
	TableLabels
	// TableTombstones counts the records of sales that have ended.
	TableTombstones
	// TableSessions, TableReplyCacheBytes and TableIdempotencyKeyBytes are the tables of docs/reference/sessions.md.
	// They never cause StatusStateFull.
	TableSessions
	TableReplyCacheBytes
	TableIdempotencyKeyBytes
	// TableEndedHolds counts the records of ended holds, releases and extensions.
	TableEndedHolds
)

var tableNames = nameTable{
	TableShows:      "shows",
	TableSections:   "sections",
	TableSeats:      "seats",
	TableSeatSlots:  "seat_slots",
	TableTickets:    "tickets",
	TableLabels:     "labels",
	TableTombstones: "tombstones",
	TableEndedHolds: "ended_holds",

	TableSessions:            "sessions",
	TableReplyCacheBytes:     "reply_cache_bytes",
	TableIdempotencyKeyBytes: "idempotency_key_bytes",
}

// IsValid reports whether the table is defined.
func (table Table) IsValid() bool { return tableNames[table] != "" }

// String returns the snake_case name of the table, or its number if it is undefined.
func (table Table) String() string { return tableNames.getName(uint8(table)) }

// MarshalText implements encoding.TextMarshaler.
func (table Table) MarshalText() ([]byte, error) { return []byte(table.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (table *Table) UnmarshalText(text []byte) error {
	return parseName(&tableNames, "table", text, table)
}

// NewRaiseLimit raises the limit of a table (Event.Value) to limit (the first 8 bytes of
// Event.UserData). A limit below the current one, or above the table's ceiling, is rejected with
// StatusLimitOutOfRange. For the three tables of sessions it must be the only event of its request.
func NewRaiseLimit(table Table, limit uint64) Event {
	event := Event{Operation: OperationRaiseLimit, Value: uint32(table)}
	binary.LittleEndian.PutUint64(event.UserData[:], limit)
	return event
}

// GetRaisedLimit returns the arguments of [NewRaiseLimit]. The table is 0 if Event.Value is not a table.
func (event *Event) GetRaisedLimit() (table Table, limit uint64) {
	table = Table(event.Value)
	if uint32(table) != event.Value || !table.IsValid() {
		table = 0
	}
	return table, binary.LittleEndian.Uint64(event.UserData[:])
}

// Describe is [Status.GetDescription] with the name of the table that has caused StatusStateFull, if
// fullTable is not 0.
func (status Status) Describe(fullTable Table) string {
	if fullTable == 0 {
		return status.GetDescription()
	}
	remedy := "delete a show"
	if fullTable == TableEndedHolds {
		remedy = "use UUIDv7 reservation IDs"
	}
	return "the cluster's table " + fullTable.String() + " has reached its limit; " + remedy + " or raise the limit"
}

// GetFullTable returns the table (Result.Quantity) that has caused StatusStateFull, and otherwise 0.
func (result *Result) GetFullTable() Table {
	if result.Status != StatusStateFull {
		return 0
	}
	return Table(result.Quantity)
}
