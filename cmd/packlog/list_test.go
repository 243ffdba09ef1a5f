package main

import (
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestListOfShowsIsReadFromOneState(t *testing.T) {
	const lastShow = 70
	cluster := newLargeShow(t)
	for show := uint32(3); show <= lastShow; show++ {
		cluster.applyEvents(reservation.NewCreateShow(show, 0))
	}
	var mutex sync.Mutex
	requestCount := 0
	options := fakecluster.GatewayOptions{ChooseFault: func(wire.ClientRequest) (fault fakecluster.Fault) {
		mutex.Lock()
		defer mutex.Unlock()
		if requestCount++; requestCount < 20 {
			state := []reservation.SaleState{reservation.SaleOpen, reservation.SalePaused}[requestCount%2]
			cluster.applyEvents(reservation.NewSetSaleState(1, state), reservation.NewSetSaleState(lastShow, state))
		}
		return fault
	}}
	var output strings.Builder
	require.NoError(t, executeArguments(t, &output, io.Discard, "list", "shows", "--addresses",
		cluster.StartGateway(t, options).Address))
	openCount, pausedCount := strings.Count(output.String(), "open"), strings.Count(output.String(), "paused")
	if openCount+pausedCount != lastShow || pausedCount == 1 {
		t.Errorf("%d shows are open and %d paused, expected 0 or 2 of %d paused", openCount, pausedCount, lastShow)
	}
}
