// Package seatimport reads seat manifests in CSV format and loads them into a cluster.
// docs/reference/manifests.md describes the format.
package seatimport

import (
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog/reservation"
)

// Limits of one manifest.
const (
	// MaxFileSize is the largest file size in bytes.
	MaxFileSize = 1 << 30
	// MaxSeatCount is the largest number of seats, after ranges are expanded.
	MaxSeatCount = 1 << 24
	// maxErrorCount is the number of invalid lines after which Parse stops.
	maxErrorCount = 20
)

// Manifest is the inventory of one show.
type Manifest struct {
	Sections []*Section // In order of first appearance.
	// IgnoredColumns names the header's columns that have no meaning to the import.
	IgnoredColumns []string
	// InferredAisleLines has the line of each seat whose name does not show it to be next to the previous one.
	InferredAisleLines []int

	hasLiteralLabels bool
	classUses        map[column][]firstUse // In line order, without the public allocation.
}

// Section is a seated section or a general admission pool.
type Section struct {
	Label  reservation.Label
	Line   int // The first line that names the section.
	IsPool bool
	// Capacity is the pool's capacity, or the number of Seats.
	Capacity int
	RowCount int
	// Seats has the rows in order of first appearance, and each row's seats in file order.
	Seats []Seat
	// PoolClass has no allocation. PoolParts is empty, or adds up to Capacity.
	PoolClass ClassChange
	PoolParts []PoolPart
	// Ranking keeps the parts that are zero.
	Ranking reservation.SectionRanking
}

// Seat is one seat of a seated section.
type Seat struct {
	Label reservation.Label
	Line  int32
	// HasGapBefore is true if the seat starts a row, or follows an aisle or a jump in the numbers.
	HasGapBefore bool
	// IsBlocked stands for blocked=yes and IsForSale for blocked=no. An empty cell sets neither.
	IsBlocked, IsForSale bool
	statement            gapStatement
	// Class is nil if the line has no class cell.
	Class *ClassChange
}

// gapStatement is what a line says about the gap before its first seat.
type gapStatement uint8

const (
	statementNone       gapStatement = iota
	statementRangeStart              // A range with an empty aisle_before.
	statementAisle                   // aisle_before=yes
	statementAdjacent                // aisle_before=no
)

func (seat *Seat) formatName() string {
	row, name := seat.Label.SplitRowAndSeat()
	if row == "" {
		return fmt.Sprintf("seat %q", name)
	}
	return fmt.Sprintf("row %q seat %q", row, name)
}

// LineError is a problem with one line of the file.
type LineError struct {
	Line  int // The first line is 1.
	Cause error
}

// Error implements the error interface.
func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

// Unwrap returns the cause.
func (e *LineError) Unwrap() error { return e.Cause }

// SectionSummary is the printable description of a section.
type SectionSummary struct {
	Section      string `json:"section"`
	IsPool       bool   `json:"is_pool"`
	Capacity     int    `json:"capacity"`
	RowCount     int    `json:"row_count"`
	BlockedCount int    `json:"blocked_count"`
	// FirstSeat and LastSeat are a row name and a seat name, separated by a space.
	FirstSeat string `json:"first_seat,omitempty"`
	LastSeat  string `json:"last_seat,omitempty"`
}

// SummarizeSections describes every section, in file order.
func (m *Manifest) SummarizeSections() []SectionSummary {
	formatSeat := func(seat Seat) string {
		row, name := seat.Label.SplitRowAndSeat()
		return strings.TrimSpace(row + " " + name)
	}
	summaries := make([]SectionSummary, len(m.Sections))
	for index, section := range m.Sections {
		summary := &summaries[index]
		*summary = SectionSummary{Section: section.Label.String(), IsPool: section.IsPool, Capacity: section.Capacity,
			RowCount: section.RowCount}
		if len(section.Seats) > 0 {
			summary.FirstSeat, summary.LastSeat = formatSeat(section.Seats[0]),
				formatSeat(section.Seats[len(section.Seats)-1])
		}
		for _, seat := range section.Seats {
			if seat.IsBlocked {
				summary.BlockedCount++
			}
		}
	}
	return summaries
}
