// Package reservation defines the events that clients send to a packlog cluster and the
// results that they receive: one 32-byte [Result] for each 128-byte [Event].
//
// A show has sections. A section is either seated, with seats indexed from 0, or a general
// admission pool. A reservation is the set of seats taken under one caller-chosen ID; it
// belongs to one customer. In a pool the seats are anonymous, so [Event.Seat] numbers the
// tickets within the reservation: holding 4 tickets at Seat 0 creates tickets 0 to 3, which
// can then be confirmed, released, refunded or transferred like seats.
//
// Build events with the New functions. docs/reference/reservations.md states every rule.
package reservation

// Limits of the event format. They are the same in every cluster.
const (
	// MaxQuantity is the largest number of seats that one event addresses.
	MaxQuantity = 64
	// MaxReservationSeatCount is the largest number of seats in one reservation, including
	// expired holds that the cluster still remembers.
	MaxReservationSeatCount = 256
	// MaxSectionID is the largest section ID. Show IDs use the whole uint32 range.
	MaxSectionID = 1<<16 - 1
	// MaxSectionCapacity is the largest number of seats in a seated section.
	MaxSectionCapacity = 1 << 20
	// MaxPoolCapacity is the largest capacity of a general admission pool.
	MaxPoolCapacity = 1 << 30
	// MaxCustomerLimit is the largest per-customer limit of a show.
	MaxCustomerLimit = 1024
	// MaxLineIndex is the largest order line index of OperationHoldBestAvailable.
	MaxLineIndex = 255
	// DefaultTimeoutSeconds is the hold timeout used when Event.TimeoutSeconds is 0.
	DefaultTimeoutSeconds = 15 * 60
	// MaxTimeoutSeconds is the longest lifetime of a hold, including its extensions.
	MaxTimeoutSeconds = 7 * 24 * 60 * 60
)
