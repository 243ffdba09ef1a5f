package inventory

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const labeledSectionID, labeledSeatCount = 3, 200

func makeNumberedLabel(show, number uint32) (label reservation.Label) {
	copy(label[:], fmt.Sprintf("%020d-%d", show, number))
	return label
}

func (h *harness) createLabeledShow(show uint32) {
	h.expectOK(reservation.NewCreateShow(show, 0),
		reservation.NewCreateSection(show, labeledSectionID, labeledSeatCount),
		reservation.NewSetSectionLabel(show, labeledSectionID, makeNumberedLabel(show, labeledSectionID)))
	for seat := range uint32(labeledSeatCount) {
		h.expectOK(reservation.NewSetSeatLabel(show, labeledSectionID, seat, makeNumberedLabel(show, seat), false))
	}
}

// checkLabelReads reads every label of createLabeledShow in both directions.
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
		h.createLabeledShow(show)
		h.closeAndDeleteShow(show)
		for h.machine.isReclamationDue() {
			require.NoError(t, h.checkLabelReads(show))
			h.advanceTime(0)
		}
		h.restartMachine()
		require.NoError(t, h.checkLabelReads(show))
		require.NoError(t, h.checkLabelReads(max(show, 1)-1))
	}
}

// The table of deleted labels has space for those of five shows. Every second show has a keyed request.
func TestLaterDeletionsKeepTheLabelsOfAKeyedRetry(t *testing.T) {
	const showCount, keyLifetime = 8, 11 * time.Minute
	h := newHarness(t, Limits{MaxSeatCount: 512, MaxSectionCount: 500})
	for show := range uint32(showCount) {
		h.createLabeledShow(show)
		if show%2 == 0 {
			seats := reservation.Seats{Show: show, Section: labeledSectionID, Quantity: uint16(1 + show%4)}
			hold := newHold(seats, alice)
			commands := h.machine.CompileBatch(nil, eventview.ViewEventBytes([]reservation.Event{hold}))
			h.machine.ObserveKeyedBatch(packlog.Batch{Events: commands}, uint32((h.now+keyLifetime)/time.Second))
		}
		h.closeAndDeleteShow(show)
		h.finishReclamation()
		h.advanceTime(time.Minute)
	}
	h.restartMachine()
	if h.getUsage(reservation.TableLabels).Used == 0 || h.machine.getNextSweepTime() == 0 {
		t.Fatal("no reclamation is deferred until a deadline")
	}
	h.advanceTime(keyLifetime - showCount*time.Minute - time.Second)
	for firstShow := uint32(0); firstShow < showCount; firstShow += 2 {
		h.finishReclamation()
		for show := firstShow; show < showCount; show += 2 {
			require.NoError(t, h.checkLabelReads(show))
		}
		h.advanceTime(2 * time.Minute)
	}
	h.verifyDeletionFreesEverything()
}
