package main

import (
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// largeShow is show 2 of a cluster, with 100 sections. The first has 10,000 seats.
type largeShow struct {
	*fakecluster.Cluster
	writeCount int
}

func newLargeShow(t *testing.T) *largeShow {
	show := &largeShow{Cluster: fakecluster.New(t)}
	show.applyEvents(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 10_000))
	for section := range uint32(99) {
		show.applyEvents(reservation.NewCreateSection(2, section+1, 1))
	}
	return show
}

func (s *largeShow) applyEvents(events ...reservation.Event) {
	s.writeCount++
	batch := multibatch.NewKeyedBatch("test", strconv.Itoa(s.writeCount), eventview.ViewEventBytes(events))
	batch.Privileged = true
	s.Execute(batch)
}

// runLookup calls onRequest before each request of the command, with the number of earlier ones.
func (s *largeShow) runLookup(t *testing.T, arguments string, onRequest func(int)) (string, error) {
	var mutex sync.Mutex
	var output strings.Builder
	requestCount := 0
	options := fakecluster.GatewayOptions{ChooseFault: func(wire.ClientRequest) (fault fakecluster.Fault) {
		mutex.Lock()
		defer mutex.Unlock()
		onRequest(requestCount)
		requestCount++
		return fault
	}}
	arguments = "lookup --json --show 2 --addresses " + s.StartGateway(t, options).Address + " " + arguments
	err := executeArguments(t, &output, io.Discard, strings.Fields(arguments)...)
	return output.String(), err
}

// largeLookups has for each lookup the text that it prints per hold, and two seats that it reads in different requests.
var largeLookups = []struct {
	arguments, holdText string
	seats               [2]reservation.Seats
}{
	{"", `"held":1`, [2]reservation.Seats{{Show: 2, Quantity: 1}, {Show: 2, Section: 99, Quantity: 1}}},
	{
		"--section-id 0 --all-seats", `"state":"held"`,
		[2]reservation.Seats{{Show: 2, Quantity: 1}, {Show: 2, Seat: 9999, Quantity: 1}},
	},
}

func TestLargeLookupShowsAMovingHoldOnce(t *testing.T) {
	id, random := reservation.ID{1}, rand.New(rand.NewPCG(1, 0))
	for _, lookup := range largeLookups {
		show, seats := newLargeShow(t), lookup.seats[0]
		moveHold := func() {
			oldSeats := seats
			seats = lookup.seats[random.IntN(2)]
			show.applyEvents(fakecluster.BuildHoldMove(id, oldSeats, seats)...)
		}
		for range 10 {
			output, err := show.runLookup(t, lookup.arguments, func(requestCount int) {
				if requestCount < 100 {
					moveHold()
				} else {
					show.applyEvents(reservation.NewLookupShow(1))
				}
			})
			require.NoError(t, err)
			if holdCount := strings.Count(output, lookup.holdText); holdCount != 1 {
				t.Errorf("lookup %s: %d holds, expected 1", lookup.arguments, holdCount)
			}
		}
		output, err := show.runLookup(t, lookup.arguments+" --timeout 1s", func(int) { moveHold() })
		if err == nil {
			t.Errorf("lookup %s of a show that always changes: %.200s, expected an error", lookup.arguments, output)
		}
	}
}

func TestLargeLookupShowsNoPartOfAnExpiry(t *testing.T) {
	for _, lookup := range largeLookups {
		show := newLargeShow(t)
		for expiryIndex := range 16 {
			id := reservation.ID{1, byte(expiryIndex)}
			show.applyEvents(reservation.NewHold(lookup.seats[0], id, id, 60),
				reservation.NewHold(lookup.seats[1], id, id, 60))
			output, err := show.runLookup(t, lookup.arguments, func(requestCount int) {
				if requestCount == expiryIndex {
					show.AdvanceTime(62 * time.Second)
				}
			})
			require.NoError(t, err)
			if strings.Count(output, lookup.holdText) == 1 {
				t.Errorf("lookup %s, expiry at request %d: 1 hold, expected 0 or 2", lookup.arguments, expiryIndex)
			}
			show.AdvanceTime(62 * time.Second)
		}
	}
}

func TestLargeLookupRefusesChangesThatRepeatWithEachRead(t *testing.T) {
	show, lookup := newLargeShow(t), largeLookups[0]
	output, err := show.runLookup(t, lookup.arguments+" --timeout 1s", func(requestCount int) {
		show.moveHold(lookup.seats, requestCount%2)
	})
	if err != nil {
		require.ErrorIs(t, err, exitCodeNotApplied, "")
	} else if holdCount := strings.Count(output, lookup.holdText); holdCount != 1 {
		t.Errorf("lookup has printed %d holds, expected 1 or an error", holdCount)
	}
}
