package venue

import (
	"math"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func newTestCatalog(seatsPerSection int) Catalog {
	return NewCatalog(workload.Inventory{ShowCount: 2, Catalog: workload.Catalog{ShowCount: 50, SectionsPerShow: 20,
		SeatsPerSection: seatsPerSection, SoldFraction: 0.3}}, 1, 7)
}

func TestCatalogOrdersCoverEverySeatOnce(t *testing.T) {
	for _, seatsPerSection := range []int{3, 17, 40} {
		catalog, nextSeat, soldCount := newTestCatalog(seatsPerSection), uint32(0), 0.0
		orderCounts := map[reservation.ID]int{}
		for index := range catalog.GetOrderCount() {
			order := catalog.GetOrder(index)
			first := reservation.NewLookup(order.Show, order.Section, order.Seat)
			if order.Quantity > 4 || order.Quantity > 0 && catalog.GetSeatIndex(&first) != nextSeat {
				t.Fatalf("order %d is %+v, expected up to 4 seats from seat %d", index, order, nextSeat)
			}
			if nextSeat += uint32(order.Quantity); order.IsSold {
				soldCount += float64(order.Quantity)
				orderCounts[order.CustomerID]++
			}
		}
		if nextSeat != catalog.GetSeatCount() || math.Abs(soldCount/float64(nextSeat)-0.3) > 0.04 {
			t.Errorf("the orders have %d of %d seats, and %v are sold", nextSeat, catalog.GetSeatCount(), soldCount)
		}
		for customerIndex := range catalog.getCustomerCount() {
			count := 0
			for range catalog.IterateOrders(customerIndex) {
				count++
			}
			if expected := orderCounts[catalog.GetCustomerID(customerIndex)]; count != expected || count > 5 {
				t.Fatalf("customer %d has %d orders, expected %d and at most 5", customerIndex, count, expected)
			}
		}
	}
}

func TestFinalCheckFindsAWrongSeatOfTheCatalog(t *testing.T) {
	catalog := newTestCatalog(17)
	var correct []reservation.Result
	soldIndex := 0
	for index := range catalog.GetOrderCount() {
		order := catalog.GetOrder(index)
		result := reservation.Result{Status: reservation.StatusOK, State: reservation.SeatFree}
		if order.IsSold {
			result.State, result.ReservationID, soldIndex = reservation.SeatSold, order.ReservationID, len(correct)
		}
		for range order.Quantity {
			correct = append(correct, result)
		}
	}
	for index, alter := range []func(*reservation.Result){
		func(*reservation.Result) {},
		func(result *reservation.Result) { result.State = reservation.SeatHeld },
		func(result *reservation.Result) { result.ReservationID[0]++ },
	} {
		execute := func(lookups []reservation.Event) (results []reservation.Result, _ error) {
			for _, lookup := range lookups {
				results = append(results, correct[catalog.GetSeatIndex(&lookup)])
			}
			alter(&results[soldIndex])
			return results, nil
		}
		_, differences, err := catalog.checkSeats(execute)
		require.NoError(t, err)
		if len(differences) != min(index, 1) {
			t.Errorf("fault %d gives the differences %q, expected %d", index, differences, min(index, 1))
		}
	}
}
