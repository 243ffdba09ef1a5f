package stateread

import (
	"context"
	"encoding/json"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// Show has the settings and the sections of a show in one state.
type Show struct {
	Settings     reservation.Show    `json:"settings"`
	SaleSettings client.SaleSettings `json:"sale_settings"`
	// Sections is a []reservation.SectionCounts without classes, which a node passes on undecoded.
	Sections json.RawMessage `json:"sections"`
}

func readShow(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	var counts *inventory.ShowCounts
	var settings, saleSettings reservation.Result
	err := state.readAcceptedState(ctx, &query, func(machine *inventory.Machine, _ packlog.PrepareInfo) {
		counts = machine.ReadShowCounts(query.Show)
		settings = machine.ReadLookup(new(reservation.NewLookupShow(query.Show)))
		saleSettings = machine.ReadLookup(new(reservation.NewLookupSaleSettings(query.Show)))
	})
	if err != nil || counts == nil {
		answer.Status = reservation.StatusShowNotFound
		return err
	}
	availability, show := counts.BuildAvailability(), &Show{Settings: settings.GetShow()}
	show.SaleSettings.LimitScope = saleSettings.GetSaleSettings().LimitScope
	show.SaleSettings.RequiresCustomerID = saleSettings.GetSaleSettings().RequiresCustomerID
	if show.SaleSettings.Allocations = availability.Allocations; availability.Allocations == nil {
		show.SaleSettings.Allocations = []client.Allocation{
			{Name: reservation.PublicAllocation, SaleState: reservation.SaleOpen},
		}
	}
	for _, level := range availability.PriceLevels {
		show.SaleSettings.PriceLevels = append(show.SaleSettings.PriceLevels, level.PriceLevel)
	}
	for index := range availability.Sections {
		availability.Sections[index].Classes = nil
	}
	answer.Show = show
	show.Sections, err = json.Marshal(availability.Sections)
	return err
}
