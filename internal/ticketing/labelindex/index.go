// Package labelindex is a node's copy of the labels of a show, with which a write needs no lookup in the log.
//
// A label never changes, and the ID of a deleted show is never used again. So what an
// index has stays true. What it lacks may have been added since. See journal/2241-labels-in-one-request.md.
package labelindex

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/reservation"
)

// The memory of a section and of a seat, beyond their text.
const sectionOverhead, seatOverhead = 512, 8

// ShowLabels is the form in which a replica sends the labels. Names have no padding.
type ShowLabels struct {
	HistoryID [16]byte        `json:"history_id"`
	Sections  []SectionLabels `json:"sections,omitempty"`
}

// SectionLabels has the labels of a section, and of its first SeatCount seats.
type SectionLabels struct {
	ID        uint32 `json:"id"`
	Label     []byte `json:"label,omitempty"`
	IsPool    bool   `json:"is_pool,omitempty"`
	SeatCount uint32 `json:"seat_count,omitempty"`
	// Seats has, for each seat, the size of its label in one byte, and the label.
	Seats []byte `json:"seats,omitempty"`
}

// TrimPadding returns a label or a class name without its final zero bytes.
func TrimPadding(name []byte) []byte { return bytes.TrimRight(name, "\x00") }

// AppendSeat adds the next seat, whose label may be zero.
func (s *SectionLabels) AppendSeat(label *reservation.Label) {
	text := TrimPadding(label[:])
	s.Seats = append(append(s.Seats, byte(len(text))), text...)
	s.SeatCount++
}

type section struct {
	SectionLabels
	offsets []uint32 // In Seats, by seat index.
	// getSortedSeats returns the seat indexes in the order of their labels.
	getSortedSeats func() []uint32
}

func newSection(labels SectionLabels) *section {
	s := &section{SectionLabels: labels, offsets: make([]uint32, 0, labels.SeatCount)}
	for offset := 0; offset < len(s.Seats); offset += 1 + int(s.Seats[offset]) {
		s.offsets = append(s.offsets, uint32(offset))
	}
	s.getSortedSeats = sync.OnceValue(func() []uint32 {
		seats := make([]uint32, len(s.offsets))
		for seat := range seats {
			seats[seat] = uint32(seat)
		}
		slices.SortFunc(seats, func(a, b uint32) int { return bytes.Compare(s.getSeatText(a), s.getSeatText(b)) })
		return seats
	})
	return s
}

func (s *section) getSeatText(seat uint32) []byte {
	entry := s.Seats[s.offsets[seat]:]
	return entry[1:][:entry[0]]
}

// Index finds the labels of one show in both directions. It is safe for concurrent use.
type Index struct {
	Show      uint32
	HistoryID [16]byte
	// Size estimates the memory in bytes.
	Size int

	sectionsByID    map[uint32]*section
	sectionsByLabel map[string]*section

	isOutdated, isDisabled atomic.Bool
}

// New returns the index of labels. If labels is nil, the index is disabled.
func New(show uint32, labels *ShowLabels) *Index {
	index := &Index{Show: show}
	if labels == nil {
		index.Disable()
		return index
	}
	index.HistoryID = labels.HistoryID
	index.sectionsByID, index.sectionsByLabel = map[uint32]*section{}, map[string]*section{}
	for _, sectionLabels := range labels.Sections {
		s := newSection(sectionLabels)
		if index.sectionsByID[s.ID] = s; len(s.Label) > 0 {
			index.sectionsByLabel[string(s.Label)] = s
		}
		index.Size += sectionOverhead + len(s.Seats) + seatOverhead*len(s.offsets)
	}
	return index
}

// GetSectionCount returns a lower bound of the number of sections.
func (i *Index) GetSectionCount() int { return len(i.sectionsByID) }

// FindSectionID returns the section with a label.
func (i *Index) FindSectionID(label *reservation.Label) (id uint32, isFound bool) {
	if s := i.sectionsByLabel[string(TrimPadding(label[:]))]; s != nil {
		return s.ID, true
	}
	return 0, false
}

// FindSeatIndex returns the seat with a label that is not zero.
func (i *Index) FindSeatIndex(sectionID uint32, label *reservation.Label) (seat uint32, isFound bool) {
	s := i.sectionsByID[sectionID]
	if s == nil {
		return 0, false
	}
	seats, text := s.getSortedSeats(), TrimPadding(label[:])
	// slices.BinarySearchFunc would move label to the heap.
	position, isFound := sort.Find(len(seats), func(position int) int {
		return bytes.Compare(text, s.getSeatText(seats[position]))
	})
	if !isFound {
		return 0, false
	}
	return seats[position], true
}

// FindSectionLabel returns the zero label for a known section that had none.
func (i *Index) FindSectionLabel(sectionID uint32) (label reservation.Label, isKnown bool) {
	s := i.sectionsByID[sectionID]
	if s != nil {
		copy(label[:], s.Label)
	}
	return label, s != nil
}

// FindSeatLabel finds the zero label for a ticket of a pool.
func (i *Index) FindSeatLabel(sectionID, seat uint32) (label reservation.Label, isFound bool) {
	s := i.sectionsByID[sectionID]
	if s == nil || seat >= uint32(len(s.offsets)) {
		return label, s != nil && s.IsPool
	}
	size := copy(label[:], s.getSeatText(seat))
	return label, size > 0
}

// MarkOutdated records that the show may have labels that the index lacks.
func (i *Index) MarkOutdated() {
	if !i.isOutdated.Load() {
		i.isOutdated.Store(true)
	}
}

// IsOutdated reports whether the index should be replaced.
func (i *Index) IsOutdated() bool { return i.isOutdated.Load() }

// Disable records that the show or some of its seats no longer exist.
func (i *Index) Disable() {
	i.isDisabled.Store(true)
	i.MarkOutdated()
}

// IsDisabled reports whether requests must look their labels up instead.
func (i *Index) IsDisabled() bool { return i.isDisabled.Load() }
