package httpapi

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// newMovingHoldBackend creates show 2, which always has one held seat. Before each batch of the backend, the hold moves
// to seat 0 of a random section, and the show's hold limit becomes 1000 s plus that section's ID.
func newMovingHoldBackend(t *testing.T, cluster *fakecluster.Cluster, sectionCount uint32) httpserver.Backend {
	applyAsAdmin(t, cluster, reservation.NewCreateShow(2, 0))
	for section := range sectionCount {
		applyAsAdmin(t, cluster, reservation.NewCreateSection(2, section, jsonapi.MaxSeatPageSize))
	}
	seats, id := reservation.Seats{Show: 2, Quantity: 1}, reservation.ID{1}
	applyAsAdmin(t, cluster, reservation.NewHold(seats, id, id, 0))
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 0))
	return backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		mutex.Lock()
		defer mutex.Unlock()
		oldSeats := seats
		seats.Section = random.Uint32N(sectionCount)
		applyAsAdmin(t, cluster, append(fakecluster.BuildHoldMove(id, oldSeats, seats),
			reservation.NewSetHoldLimit(2, 1000+seats.Section))...)
		cluster.Submit(gateway.Sender{}, batch, complete)
	})
}

func checkMovingHold(show jsonapi.Show) error {
	for _, section := range show.Sections {
		if (section.Held == 1) != (section.SectionID == show.HoldLimitSeconds-1000) {
			return fmt.Errorf("section %d has %d holds at hold limit %d, a state that never existed",
				section.SectionID, section.Held, show.HoldLimitSeconds)
		}
	}
	return nil
}

func TestShowIsReadFromOneState(t *testing.T) {
	for _, sectionCount := range []int{2, 100} {
		cluster := fakecluster.New(t)
		c := newNodeCaller(t, cluster, newMovingHoldBackend(t, cluster, uint32(sectionCount)))
		for range 20 {
			var show jsonapi.Show
			require.NoError(t, json.Unmarshal([]byte(c.expect(200, "GET /v1/shows/2", "", "")), &show))
			require.NoError(t, checkMovingHold(show))
			if len(show.Sections) != sectionCount {
				t.Fatalf("the show has %d sections, expected %d", len(show.Sections), sectionCount)
			}
		}
	}
}

func TestSeatPageIsReadFromOneState(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newNodeCaller(t, cluster, newMovingHoldBackend(t, cluster, 2))
	c.expect(200, "POST /v1/operations/set_seat_class", "",
		`{"show":2,"section_id":0,"seat_index":7,"price_level":"Gold"}`)
	for _, limit := range []int{10, jsonapi.MaxSeatPageSize} {
		for range 10 {
			page := c.expect(200, fmt.Sprint("GET /v1/shows/2/section-ids/0/seats?limit=", limit), "", "", `"Gold"`)
			if strings.Contains(page, `"held":1`) != strings.Contains(page, `"state":"held"`) {
				t.Fatalf("the counts of a page of %d seats contradict its states: %.200s", limit, page)
			}
		}
	}
}
