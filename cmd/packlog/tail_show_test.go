package main

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

func TestShowFilterKeepsItsShowAndTheEndOfASnapshot(t *testing.T) {
	batch := client.ChangeBatch{IsSnapshot: true, NextOffset: client.Offset{Op: 7}}
	for show := range uint32(3) {
		change := client.Change{Event: reservation.Event{Show: show}, State: reservation.SeatSold}
		batch.Changes = append(batch.Changes, change)
	}
	lines := strings.Fields(string(selectTicketFormat(new(uint32(1)))(nil, batch)))
	if len(lines) != 2 || !strings.Contains(lines[0], `"show":1,`) || !strings.Contains(lines[1], `"next_offset"`) {
		t.Fatalf("lines are %q, expected a seat of show 1 and the next offset", lines)
	}
}
