package seatimport

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// findShow creates a missing show, paused until its aisles and blocked seats are set.
func (im *importer) findShow(ctx context.Context) error {
	show, err := im.operations.GetShow(ctx, im.Show)
	if client.GetRejectionStatus(err) != reservation.StatusShowNotFound {
		im.saleState = show.SaleState
		return err
	}
	creation := reservation.NewCreateShow(im.Show, 0)
	creation.Flags, im.saleState = reservation.FlagPaused, reservation.SalePaused
	_, err = im.operations.ApplyAll(ctx, append([]reservation.Event{creation}, im.buildSettingEvents()...)...)
	im.report.IsShowCreated = err == nil
	return err
}

func (im *importer) buildSettingEvents() (events []reservation.Event) {
	if im.CustomerLimit != nil {
		events = append(events, reservation.NewSetCustomerLimit(im.Show, *im.CustomerLimit))
	}
	if im.HoldLimitSeconds != nil {
		events = append(events, reservation.NewSetHoldLimit(im.Show, *im.HoldLimitSeconds))
	}
	if im.IsPaused && im.saleState != reservation.SaleCancelled { // A paused show would accept confirmations again.
		events = append(events, reservation.NewSetSaleState(im.Show, reservation.SalePaused))
	}
	return events
}

// configureShow gives an existing show all the requested settings, or none of them.
func (im *importer) configureShow(ctx context.Context) error {
	events := im.buildSettingEvents()
	if im.report.IsShowCreated || len(events) == 0 {
		return nil
	}
	if _, err := im.operations.ApplyAll(ctx, events...); err != nil {
		return fmt.Errorf("changing the settings of show %d: %w", im.Show, err)
	}
	if im.IsPaused {
		im.saleState = reservation.SalePaused
	}
	return nil
}

// openSale opens only a show that this import created, because an operator may have paused another.
func (im *importer) openSale(ctx context.Context) error {
	if im.report.IsShowCreated && !im.IsPaused {
		return im.operations.SetSaleState(ctx, im.Show, reservation.SaleOpen)
	}
	show, err := im.operations.GetShow(ctx, im.Show)
	im.report.IsSalePaused = show.SaleState == reservation.SalePaused
	return err
}
