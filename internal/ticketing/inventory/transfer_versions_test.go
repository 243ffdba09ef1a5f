package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestTransferVersionCoversOnlyTransfersAndSurvivesARestart(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 512})
	seats, source, target := reservation.Seats{Show: 2, Quantity: 1}, reservation.ID{1}, reservation.ID{2}
	h.expectOK(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 3))
	version, _ := h.machine.GetScanVersions(&ReservationScan{})
	checkScans := func(expectsRepetition bool, scans ...ReservationScan) {
		t.Helper()
		for _, scan := range scans {
			if _, transferVersion := h.machine.GetScanVersions(&scan); transferVersion > version != expectsRepetition {
				t.Errorf("%+v: transfer version %d after version %d", scan, transferVersion, version)
			}
		}
	}
	affected := []ReservationScan{{Show: &seats.Show}, {CustomerID: source}, {CustomerID: target}}
	h.expectOK(reservation.NewHold(seats, source, source, 0), reservation.NewConfirm(seats, source))
	h.advanceTime(0)
	checkScans(false, affected...)
	h.expectOK(reservation.NewTransfer(seats, source, target, target))
	checkScans(true, affected...)
	checkScans(false, ReservationScan{Show: new(uint32(3))}, ReservationScan{CustomerID: reservation.ID{3}})
	h.restartMachine()
	checkScans(true, affected...)
}
