package main

import (
	"io"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/httpapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// writeClusterFile makes the default cluster file name one gateway and one HTTP API of show.
func (s *largeShow) writeClusterFile(t *testing.T, options fakecluster.GatewayOptions) {
	t.Chdir(t.TempDir())
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, "init", "--no-tls"))
	const path = "packlog-data/cluster.toml"
	cluster, err := config.Load(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	server := httptest.NewServer(httpapi.NewHandler(httpapi.Options{
		Backend: s, ClusterID: cluster.ClusterID,
		ReadState: stateread.NewRemoteSource((&listFixture{cluster: s.Cluster}).queryState),
	}))
	t.Cleanup(server.Close)
	text := string(content)
	for index, replica := range cluster.Replicas {
		text = strings.Replace(text, replica.ClientAddress, s.StartGateway(t, options).Address, 1)
		if index == 0 {
			text = strings.Replace(text, replica.HTTPAddress, server.Listener.Addr().String(), 1)
		} else {
			text = strings.Replace(text, replica.HTTPAddress, "", 1)
		}
	}
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func TestLookupOfAllSeatsEndsDuringTheirSale(t *testing.T) {
	class := reservation.Class{Allocation: reservation.ClassName{'A'}, PriceLevel: reservation.ClassName{'G'}}
	for _, hasClasses := range []bool{false, true} {
		show, lookup, id := newLargeShow(t), largeLookups[1], reservation.ID{1}
		label, err := reservation.NewSeatLabel("A", "1")
		require.NoError(t, err)
		show.applyEvents(reservation.NewSetSectionLabel(2, 0, reservation.Label{'S'}),
			reservation.NewSetSeatLabel(2, 0, 7, label, false), reservation.NewHold(lookup.seats[0], id, id, 0))
		if hasClasses {
			seats := reservation.Seats{Show: 2, Seat: 5, Quantity: 9}
			show.applyEvents(reservation.NewSetSeatClass(seats, class, true))
		}
		var expected [2]string // The output of the binary protocol for each position of the hold.
		for position := range expected {
			expected[position], err = show.runLookup(t, lookup.arguments, func(int) {})
			require.NoError(t, err)
			show.moveHold(lookup.seats, position)
		}
		var mutex sync.Mutex
		requestCount := 0
		options := fakecluster.GatewayOptions{ChooseFault: func(wire.ClientRequest) (fault fakecluster.Fault) {
			mutex.Lock()
			defer mutex.Unlock()
			show.moveHold(lookup.seats, requestCount%2)
			requestCount++
			return fault
		}}
		show.writeClusterFile(t, options)
		var output strings.Builder
		arguments := strings.Fields("lookup --json --show 2 " + lookup.arguments)
		require.NoError(t, executeArguments(t, &output, io.Discard, arguments...))
		if actual := output.String(); actual != expected[0] && actual != expected[1] {
			t.Errorf("output = %.700s, expected %.700s", actual, expected[0])
		}
	}
}

// moveHold moves the hold of reservation 1 from seats[position] to the other element.
func (s *largeShow) moveHold(seats [2]reservation.Seats, position int) {
	s.applyEvents(fakecluster.BuildHoldMove(reservation.ID{1}, seats[position], seats[1-position])...)
}
