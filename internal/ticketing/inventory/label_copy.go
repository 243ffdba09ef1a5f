package inventory

import (
	"bytes"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
	"github.com/palomar-seats/packlog/reservation"
)

// labelStepSeatCount bounds the seats that one step of a LabelCopy reads between two prepares.
const labelStepSeatCount = 16384

// LabelCopy copies the labels of a show in steps. It omits the seats of a section without a label, and all after the
// first reservation.MaxSeatMapSeatCount.
type LabelCopy struct {
	Show uint32
	// Labels stays nil if the show does not exist, or if the rules let another show take its ID.
	Labels *labelindex.ShowLabels

	sectionPosition, seatCount int
	// pendingLabels has the seats of the last step, which pendingRanges divides among the sections.
	pendingLabels []reservation.Label
	pendingRanges []labelRange
}

type labelRange struct{ sectionPosition, seatCount int }

// AdvanceLabelCopy does one step. EncodeStep follows it, on any goroutine.
func (m *Machine) AdvanceLabelCopy(c *LabelCopy) (isAtEnd bool) {
	showIndex := m.findShow(c.Show)
	if showIndex == 0 || !m.hasRule(ruleSafeDeletion) {
		c.Labels = nil
		return true
	}
	if c.Labels == nil {
		c.Labels = m.readSectionLabels(showIndex)
	}
	for ; c.sectionPosition < len(c.Labels.Sections); c.sectionPosition++ {
		copied := &c.Labels.Sections[c.sectionPosition]
		s, seat := m.sections.get(m.findSectionIndex(showIndex, copied.ID)), copied.SeatCount
		if s.IsPool || s.Label == 0 {
			continue
		}
		if len(c.pendingLabels) > 0 { // Repeated growth would allocate five times as much on the executing thread.
			c.pendingLabels = slices.Grow(c.pendingLabels, labelStepSeatCount-len(c.pendingLabels))
		}
		for ; seat < s.Capacity && len(c.pendingLabels) < labelStepSeatCount; seat++ {
			c.pendingLabels = append(c.pendingLabels, m.getEncodedSeatLabel(s, seat))
		}
		c.pendingRanges = append(c.pendingRanges, labelRange{c.sectionPosition, int(seat - copied.SeatCount)})
		if seat < s.Capacity {
			c.seatCount += labelStepSeatCount
			return c.seatCount >= reservation.MaxSeatMapSeatCount
		}
	}
	return true
}

// EncodeStep moves the seats of the last step into Labels.
func (c *LabelCopy) EncodeStep() {
	labels := c.pendingLabels
	for _, pending := range c.pendingRanges {
		for index := range pending.seatCount {
			c.Labels.Sections[pending.sectionPosition].AppendSeat(&labels[index])
		}
		labels = labels[pending.seatCount:]
	}
	c.pendingLabels, c.pendingRanges = c.pendingLabels[:0], c.pendingRanges[:0]
}

func (m *Machine) readSectionLabels(showIndex uint32) *labelindex.ShowLabels {
	labels := &labelindex.ShowLabels{
		Sections: make([]labelindex.SectionLabels, 0, m.shows.entries.get(showIndex).SectionCount),
	}
	for sectionIndex := range m.iterateSections(showIndex) {
		s := m.sections.get(sectionIndex)
		labels.Sections = append(labels.Sections, labelindex.SectionLabels{
			ID: uint32(s.Key), IsPool: s.IsPool,
			Label: bytes.Clone(labelindex.TrimPadding(m.labels.entries.get(s.Label).Label[:])),
		})
	}
	return labels
}
