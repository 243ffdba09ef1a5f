package seatimport

import (
	"context"

	"github.com/palomar-seats/packlog/reservation"
)

func (im *importer) blockSeats(ctx context.Context) error {
	blocked := im.filterSeats(func(r seatReference) bool { return r.getSeat().IsBlocked })
	return submitAll(ctx, im, "blocking seats", blocked,
		func(r seatReference) reservation.Event { return reservation.NewBlock(im.locateSeat(r)) },
		func(r seatReference, result *reservation.Result) error {
			if result.Status == reservation.StatusSeatHeld || result.Status == reservation.StatusSeatSold {
				im.report.TakenBlockedSeatCount++
				return nil
			}
			return r.checkStatus(reservation.OperationBlock, result)
		})
}

// findBlockedSeats sets wasBlocked of each plan.
func (im *importer) findBlockedSeats(ctx context.Context) error {
	var scanStarts []seatReference
	for _, plan := range im.plans {
		plan.wasBlocked = make([]bool, len(plan.isLabeled))
		for index := 0; index < len(plan.wasBlocked); index += reservation.MaxQuantity {
			scanStarts = append(scanStarts, seatReference{plan, index})
		}
	}
	getQuantity := func(r seatReference) int { return min(reservation.MaxQuantity, len(r.plan.wasBlocked)-r.index) }
	return submitAll(ctx, im, "finding blocked seats", scanStarts,
		func(r seatReference) reservation.Event {
			return reservation.NewScanSeats(reservation.Seats{
				Show: im.Show, Section: r.plan.id, Seat: uint32(r.index), Quantity: uint16(getQuantity(r)),
			})
		},
		func(r seatReference, result *reservation.Result) error {
			for offset := range getQuantity(r) {
				index, isBlocked := r.index+offset, result.GetScannedState(offset) == reservation.SeatBlocked
				r.plan.isStaged[index] = isBlocked && r.plan.isStaged[index]
				r.plan.wasBlocked[index] = isBlocked && !r.plan.isStaged[index]
			}
			return r.plan.checkStatus(reservation.OperationScanSeats, result)
		})
}

// unblockSeats unblocks or counts the existing seats that the cluster blocks and the manifest does not.
func (im *importer) unblockSeats(ctx context.Context) error {
	var forSale []seatReference
	for _, r := range im.filterSeats(seatReference.isBlockedOnlyInCluster) {
		if r.getSeat().IsForSale {
			forSale = append(forSale, r)
		} else {
			im.report.KeptBlockedSeatCount++
		}
	}
	if len(forSale) > 0 && !im.Unblocks {
		im.report.BlockConflictCount = len(forSale)
		im.report.FirstBlockConflictLine = int(forSale[0].getSeat().Line)
		return nil
	}
	return submitAll(ctx, im, "unblocking seats", forSale,
		func(r seatReference) reservation.Event { return reservation.NewUnblock(im.locateSeat(r)) },
		func(r seatReference, result *reservation.Result) error {
			im.report.UnblockedSeatCount++
			return r.checkStatus(reservation.OperationUnblock, result)
		})
}

// addBlockConflicts records the seats that unblockSeats would count in BlockConflictCount.
func (im *importer) addBlockConflicts(context.Context) error {
	for _, r := range im.filterSeats(func(r seatReference) bool {
		return !im.Unblocks && r.getSeat().IsForSale && !r.isNew() && r.isBlockedOnlyInCluster()
	}) {
		im.conflicts.addConflict(Conflict{
			Line: int(r.getSeat().Line), Section: r.plan.Label.String(), Column: columnBlocked.String(),
			ShowValue: formatCell(true), ManifestValue: formatCell(false), SeatCount: 1,
		})
	}
	return nil
}

func (r seatReference) isBlockedOnlyInCluster() bool {
	return r.plan.wasBlocked[r.plan.seatIndexes[r.index]] && !r.getSeat().IsBlocked
}
