package reservation

import "time"

// The cursors of the first page of a list.
const (
	// SnapshotCursor, like the empty cursor, starts a list whose pages all show one state.
	SnapshotCursor = "snapshot"
	// LiveCursor starts a list whose pages each show the state at their own request. A seat that changes its
	// reservation between two pages can appear in both or in neither.
	LiveCursor = "live"
)

// Page is a part of a list of reservations.
type Page struct {
	Reservations []ListedReservation `json:"reservations"`
	// NextCursor is where the next page starts. It is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}

// ListedReservation is a reservation with the held and sold tickets that a list selects, oldest first.
type ListedReservation struct {
	ReservationID ID       `json:"reservation_id"`
	CustomerID    ID       `json:"customer_id,omitzero"`
	Tickets       []Ticket `json:"tickets"`
}

// Ticket is a held or sold seat, with its labels if it has any.
type Ticket struct {
	Show      uint32    `json:"show"`
	SectionID uint32    `json:"section_id"`
	Section   string    `json:"section,omitempty"`
	SeatIndex uint32    `json:"seat_index"`
	Row       string    `json:"row,omitempty"`
	Seat      string    `json:"seat,omitempty"`
	State     SeatState `json:"state"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// UserData is in hexadecimal, and empty if it is all zero.
	UserData string `json:"user_data,omitempty"`
}
