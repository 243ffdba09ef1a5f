package generator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
)

func listTickets(catalog *venue.Catalog, customerIndex uint32) (page reservation.Page) {
	for order := range catalog.IterateOrders(customerIndex) {
		listed := reservation.ListedReservation{ReservationID: order.ReservationID, CustomerID: order.CustomerID}
		for seat := order.Seat; seat < order.Seat+uint32(order.Quantity); seat++ {
			listed.Tickets = append(listed.Tickets, reservation.Ticket{
				Show: order.Show, SectionID: order.Section, Section: fmt.Sprint("S", order.Section+1), SeatIndex: seat,
				Row: fmt.Sprint(seat/25 + 1), Seat: fmt.Sprint(seat%25 + 1), State: reservation.SeatSold,
				UserData: "00",
			})
		}
		page.Reservations = append(page.Reservations, listed)
	}
	return page
}

func TestChecksFindAWrongListOfACustomer(t *testing.T) {
	type list = []reservation.ListedReservation
	s := newTourStream(t, 1, sectionMix)
	s.assignment.Readers.CustomerListsPerS = 1
	s.assignment.Catalog = venue.NewCatalog(workload.Inventory{Catalog: workload.Catalog{ShowCount: 9,
		SectionsPerShow: 3, SeatsPerSection: 60, SoldFraction: 1}}, 1, 1)
	r := s.addReader()
	for name, alter := range map[string]func(list) list{
		"":                            func(l list) list { slices.Reverse(l); return l },
		"a reservation is missing":    func(l list) list { return l[1:] },
		"a reservation appears twice": func(l list) list { return append(l, l[0]) },
		"a ticket is missing":         func(l list) list { l[0].Tickets = l[0].Tickets[1:]; return l },
		"a ticket is held":            func(l list) list { l[0].Tickets[0].State = reservation.SeatHeld; return l },
		"a label is wrong":            func(l list) list { l[0].Tickets[0].Row += "0"; return l },
		"the customer is wrong":       func(l list) list { l[0].CustomerID[0]++; return l },
		"two reservations have each other's tickets": func(l list) list {
			l[0].Tickets, l[1].Tickets = l[1].Tickets, l[0].Tickets
			return l
		},
	} {
		r.buildRead(0)
		body, err := json.Marshal(reservation.Page{
			Reservations: alter(listTickets(&s.assignment.Catalog, r.customerIndex).Reservations)})
		require.NoError(t, err)
		allocationCount := testing.AllocsPerRun(5, func() {
			s.recorder.chunk.Clear()
			r.pendingKind = readCustomerList
			r.handleResponse(httpResponse{statusCode: http.StatusOK, body: body})
		})
		streamingChecker := checker.New(tourShape)
		streamingChecker.AddChunk(&s.recorder.chunk.Chunk)
		result := streamingChecker.GetResult()
		if result.GetViolationCount() != min(len(name), 1) || result.CustomerListCount != 1 || allocationCount != 0 {
			t.Errorf("the fault %q gives the result %+v and %v allocations", name, result, allocationCount)
		}
	}
}
