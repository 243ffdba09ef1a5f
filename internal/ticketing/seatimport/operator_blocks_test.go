package seatimport

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRunningImportKeepsAnOperatorBlock(t *testing.T) {
	blockCount := 0
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local, isBlocked, wasStaged := newLocalInventory(t), false, false
		submitter := &interceptingSubmitter{local: local, remainingCount: number}
		submitter.intercept = func([]reservation.Event) error {
			block := reservation.NewBlock(reservation.Seats{Show: testShow, Seat: 1, Quantity: 2})
			isBlocked = local.execute(block)[0].Status.IsSuccess()
			wasStaged = local.machine.GetStatistics().LabelCount == 1 // Only the section has its label.
			return nil
		}
		manifest := mustParse(t, header+"S,A,1,4\n", ParseOptions{})
		report := requireValue(Import(t.Context(), submitter, manifest, ImportOptions{Show: testShow}))
		if isIntercepted = submitter.remainingCount <= 0; !isBlocked {
			continue
		}
		blockCount++
		local.expectSeats("[S 4] A1:free A2:blocked A3:blocked A4:free")
		if wasStaged && report.KeptBlockedSeatCount != 2 {
			t.Errorf("block before request %d: report = %+v, expected 2 kept blocks", number, report)
		}
	}
	if blockCount == 0 {
		t.Error("no block has succeeded")
	}
}

// Rules version 2 has not recorded whether an operator or an interrupted import has blocked these seats.
func TestImportKeepsAndReportsTheBlocksOfRulesVersion2(t *testing.T) {
	local := newLocalInventoryWithRules(t, wire.RulesVersion2)
	local.execute(reservation.NewCreateShow(testShow, 0), reservation.NewCreateSection(testShow, 0, 2),
		reservation.NewSetSectionLabel(testShow, 0, reservation.Label{'S'}),
		reservation.NewBlock(reservation.Seats{Show: testShow, Quantity: 2}))
	local.machine.AdvanceTime(2, wire.LatestRulesVersion)
	if report := requireValue(local.importText(header + "S,A,1,3\n")); report.KeptBlockedSeatCount != 2 {
		t.Errorf("report = %+v, expected 2 kept blocks", report)
	}
	local.expectSeats("[S 3] A1:blocked A2:blocked A3:free")
}

func TestOldImporterCannotRemoveAnOperatorBlock(t *testing.T) {
	local, seat := newLocalInventory(t), reservation.Seats{Show: testShow, Quantity: 1}
	local.execute(reservation.NewCreateShow(testShow, 0), reservation.NewCreateSection(testShow, 0, 1),
		reservation.NewBlock(seat))
	_, err := local.ApplyAll(t.Context(), reservation.NewSetSeatLabel(testShow, 0, 0, reservation.Label{'1'}, true),
		reservation.NewUnblock(seat))
	if client.GetRejectionStatus(err) != reservation.StatusSeatBlocked {
		t.Errorf("error = %v, expected seat_blocked", err)
	}
}

func TestRunningImportKeepsAnOperatorPause(t *testing.T) {
	const firstRequestAfterCreation = 3
	local := newLocalInventory(t)
	submitter := &interceptingSubmitter{local: local, remainingCount: firstRequestAfterCreation}
	submitter.intercept = func([]reservation.Event) error {
		return local.SetSaleState(t.Context(), testShow, reservation.SalePaused)
	}
	manifest := mustParse(t, header+"S,A,1,4\n", ParseOptions{})
	report := requireValue(Import(t.Context(), submitter, manifest, ImportOptions{Show: testShow}))
	if state := local.getSaleState(); state != reservation.SalePaused || !report.IsSalePaused {
		t.Errorf("sale state = %v and report = %+v, expected a paused sale in both", state, report)
	}
}
