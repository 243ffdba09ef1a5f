package main

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestLookupOfSeveralSeatsShowsNoPartOfAHold(t *testing.T) {
	cluster := fakecluster.New(t)
	var lookupCount atomic.Int32
	options := fakecluster.GatewayOptions{ChooseFault: func(request wire.ClientRequest) (fault fakecluster.Fault) {
		if hasOperation(request, reservation.OperationLookup) && lookupCount.Add(1) == 3 {
			hold := reservation.NewHold(reservation.Seats{Show: 1, Quantity: 4}, reservation.ID{1}, reservation.ID{}, 0)
			cluster.Execute(multibatch.NewKeyedBatch("", "hold", eventview.ViewEventBytes([]reservation.Event{hold})))
		}
		return fault
	}}
	var output strings.Builder
	require.NoError(t, executeArguments(t, &output, io.Discard, "lookup", "--show", "1", "--section", "Stalls",
		"--row", "A", "--seat", "1,2,3,4", "--addresses", cluster.StartGateway(t, options).Address))
	if heldCount := strings.Count(output.String(), "held"); heldCount != 0 && heldCount != 4 {
		t.Errorf("the output has %d held seats, expected 0 or 4:\n%s", heldCount, &output)
	}
}
