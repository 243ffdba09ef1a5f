// Package samplevenue creates the show of "packlog dev".
package samplevenue

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// Show is the show that Create creates.
const Show = 1

// sampleSections are in the order of their IDs. Rows are lettered from A and
// seats numbered from 1. A section without rows is a general admission pool.
var sampleSections = []struct {
	name               string
	rowCount, capacity uint32
}{{"Stalls", 20, 600}, {"Circle", 10, 400}, {"Balcony", 8, 200}, {"Standing", 0, 500}}

// Create creates Show with its sale open. Repeating it changes
// nothing while the show has its initial settings.
func Create(ctx context.Context, settings client.Config) error {
	events, err := buildSampleVenue()
	if err != nil {
		return err
	}
	session, err := client.Connect(ctx, settings)
	if err != nil {
		return err
	}
	defer session.Close()
	for request := range slices.Chunk(events, client.MaxEventCount) {
		if _, err := session.ApplyAll(ctx, request...); err != nil {
			return fmt.Errorf("create the sample venue: %w", err)
		}
	}
	return nil
}

func buildSampleVenue() ([]reservation.Event, error) {
	events := []reservation.Event{reservation.NewCreateShow(Show, 0)}
	for index, section := range sampleSections {
		id := uint32(index)
		sectionLabel, err := reservation.NewSectionLabel(section.name)
		if err != nil {
			return nil, err
		}
		setLabel := reservation.NewSetSectionLabel(Show, id, sectionLabel)
		if section.rowCount == 0 {
			events = append(events, reservation.NewCreatePool(Show, id, section.capacity), setLabel)
			continue
		}
		events = append(events, reservation.NewCreateSection(Show, id, section.capacity), setLabel)
		seatsPerRow := section.capacity / section.rowCount
		for seat := range section.capacity {
			label, err := reservation.NewSeatLabel(string(rune('A'+seat/seatsPerRow)),
				strconv.Itoa(int(seat%seatsPerRow)+1))
			if err != nil {
				return nil, err
			}
			events = append(events, reservation.NewSetSeatLabel(Show, id, seat, label, seat%seatsPerRow == 0))
		}
	}
	return events, nil
}
