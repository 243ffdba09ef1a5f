package seatimport

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// beginImport raises the show's import generation, so that no write of an earlier import applies after the reads of
// this one. It creates a missing show, paused until it is complete.
func (im *importer) beginImport(ctx context.Context) error {
	err := im.raiseGeneration(ctx)
	if errors.Is(err, errSuperseded) && im.submitter.generation == eventview.FirstImportGeneration {
		return im.raiseGeneration(ctx) // The show was created after the lookup.
	}
	return err
}

func (im *importer) raiseGeneration(ctx context.Context) error {
	lookup := reservation.NewLookupSaleSettings(im.Show)
	eventview.SetImportGeneration(&lookup, eventview.FirstImportGeneration) // Seat then reports the show's generation.
	results, err := im.submitter.Submit(ctx, reservation.NewLookupShow(im.Show), lookup)
	if err != nil {
		return err
	}
	im.saleState, im.submitter.generation = results[0].GetShow().SaleState, results[1].Seat+1
	events := []reservation.Event{reservation.NewCreateShow(im.Show, 0)}
	events[0].Flags = reservation.FlagPaused
	if results[0].Status == reservation.StatusShowNotFound {
		events = append(events, im.buildSettingEvents()...)
	}
	results, err = im.operations.ApplyAll(ctx, events...)
	im.report.IsShowCreated = err == nil && results[0].Status == reservation.StatusOK
	return err
}

func (im *importer) buildSettingEvents() (events []reservation.Event) {
	if im.CustomerLimit != nil {
		event := reservation.NewSetCustomerLimit(im.Show, *im.CustomerLimit)
		if im.AllowsAnonymous != nil {
			event = event.WithAnonymousHolds(*im.AllowsAnonymous)
		}
		events = append(events, event)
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
	return nil
}

// openSale opens only a show that this import created, because an operator may have paused another. The cluster
// ignores the write if an operator has paused, closed or cancelled the sale during the import.
func (im *importer) openSale(ctx context.Context) error {
	show, err := im.operations.GetShow(ctx, im.Show)
	if err != nil || show.SaleState != reservation.SalePaused {
		return err
	}
	if im.report.IsShowCreated && !im.IsPaused {
		result, err := im.operations.Apply(ctx, reservation.NewSetSaleState(im.Show, reservation.SaleOpen))
		if err != nil || result.Status == reservation.StatusOK {
			return err
		}
		if show, err = im.operations.GetShow(ctx, im.Show); err != nil {
			return err
		}
	}
	im.report.IsSalePaused = show.SaleState == reservation.SalePaused
	return nil
}
