package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const labeledSectionID, labeledSeatCount = 3, 200

func makeNumberedLabel(show, number uint32) (label reservation.Label) {
	copy(label[:], fmt.Sprintf("%020d-%d", show, number))
	return label
}

func (h *harness) createAndDeleteLabeledShow(show uint32) {
	h.expectOK(reservation.NewCreateShow(show, 0),
		reservation.NewCreateSection(show, labeledSectionID, labeledSeatCount),
		reservation.NewSetSectionLabel(show, labeledSectionID, makeNumberedLabel(show, labeledSectionID)))
	for seat := range uint32(labeledSeatCount) {
		h.expectOK(reservation.NewSetSeatLabel(show, labeledSectionID, seat, makeNumberedLabel(show, seat), false))
	}
	h.closeAndDeleteShow(show)
}

// checkLabelReads reads every label of createAndDeleteLabeledShow in both directions.
func (h *harness) checkLabelReads(show uint32) error {
	type labelLookups = [reservation.LabelPartCount]reservation.Event
	checkLabel := func(target uint32, resolution reservation.Event, parts labelLookups) error {
		var results []reservation.Result
		for _, part := range parts {
			results = append(results, h.machine.ReadLookup(&part))
		}
		label, _ := eventview.DecodeLabel(results)
		resolved := h.machine.ReadLookup(&resolution)
		if resolved.Status != reservation.StatusOK || resolved.Seat != target || label != resolution.GetLabel() {
			return fmt.Errorf("show %d: %v = %+v and label = %q, expected index %d and %q", show, resolution.Operation,
				resolved, label, target, resolution.GetLabel())
		}
		return nil
	}
	err := checkLabel(labeledSectionID,
		reservation.NewResolveSectionLabel(show, makeNumberedLabel(show, labeledSectionID)),
		reservation.NewLookupSectionLabel(show, labeledSectionID))
	for seat := uint32(0); seat < labeledSeatCount && err == nil; seat++ {
		err = checkLabel(seat, reservation.NewResolveSeatLabel(show, labeledSectionID, makeNumberedLabel(show, seat)),
			reservation.NewLookupSeatLabel(show, labeledSectionID, seat))
	}
	return err
}

func TestLabelsOfADeletedShowAreReadDuringAndAfterItsReclamation(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 512, SweepBudget: 1})
	for show := range uint32(10) {
		h.createAndDeleteLabeledShow(show)
		for h.machine.isReclamationDue() {
			require.NoError(t, h.checkLabelReads(show))
			h.advanceTime(0)
		}
		h.restartMachine()
		require.NoError(t, h.checkLabelReads(show))
		require.NoError(t, h.checkLabelReads(max(show, 1)-1))
	}
}

// A keyed retry that names such a label cannot be compared with its first attempt.
func TestKnownBugLaterDeletionsEvictTheLabelsOfAKeyedRetry(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 512})
	for show := range uint32(3) {
		h.createAndDeleteLabeledShow(show)
		h.finishReclamation()
	}
	knownbug.ExpectFailure(t, h.checkLabelReads(0))
}
