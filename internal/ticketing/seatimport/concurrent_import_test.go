package seatimport

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// interceptingSubmitter calls intercept before one request, which fails if intercept does.
type interceptingSubmitter struct {
	local          *localInventory
	mutex          sync.Mutex
	remainingCount int
	intercept      func([]reservation.Event) error
}

func (s *interceptingSubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingCount--; s.remainingCount == 0 {
		if err := s.intercept(events); err != nil {
			return nil, err
		}
	}
	return s.local.Submit(ctx, events...)
}

// importIntercepted reports whether the import has sent the request with requestNumber.
func (l *localInventory) importIntercepted(
	text string, isPaused bool, requestNumber int, intercept func([]reservation.Event) error,
) (bool, error) {
	submitter := &interceptingSubmitter{local: l, remainingCount: requestNumber, intercept: intercept}
	options := ImportOptions{Show: testShow, IsPaused: isPaused}
	_, err := Import(l.t.Context(), submitter, mustParse(l.t, text, ParseOptions{}), options)
	return submitter.remainingCount <= 0, err
}

func (l *localInventory) getSaleState() reservation.SaleState {
	return l.execute(reservation.NewLookupShow(testShow))[0].GetShow().SaleState
}

// countClass returns the availability of a class in the first section.
func (l *localInventory) countClass(allocation, priceLevel string) reservation.Availability {
	var class reservation.Class
	copy(class.Allocation[:], allocation)
	copy(class.PriceLevel[:], priceLevel)
	return l.execute(reservation.NewLookupAvailability(testShow, 0).WithClass(class))[0].GetAvailability()
}

const classHeader = "section,row,first_seat,last_seat,allocation,price_level,blocked\n"

func TestDelayedWriteLeavesTheNextImportIntact(t *testing.T) {
	const large = classHeader + "S,A,1,4000,,Gold\nT,A,1,2\n"
	for _, c := range []struct {
		version       wire.RulesVersion
		first, second string
	}{
		{wire.RulesVersion4, large, large},
		{wire.RulesVersion3, large, large},
		{wire.RulesVersion3, classHeader + "S,A,1,4,,Bronze,yes\n", classHeader + "S,A,1,4,,Gold\n"},
	} {
		for number, isIntercepted := 1, true; isIntercepted; number += 1 + number/12*40 {
			local := newLocalInventoryWithRules(t, c.version)
			local.execute(reservation.NewCreateShow(testShow, 0))
			delayed := []reservation.Event{reservation.NewLookupShow(testShow)}
			isIntercepted, _ = local.importIntercepted(c.first, false, number, func(events []reservation.Event) error {
				delayed = events
				return errInjected
			})
			requireValue(local.importText(c.second))
			expectedSeats, expectedCounts := local.listSeats(), local.countClass("", "Gold")
			local.execute(delayed...)
			if local.countClass("", "Gold") != expectedCounts || !slices.Equal(local.listSeats(), expectedSeats) {
				t.Errorf("rules version %d: the delayed request %d has changed the show", c.version, number)
			}
		}
	}
}

func TestConcurrentImportsKeepTheirClasses(t *testing.T) {
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newLocalInventory(t)
		requireValue(local.importText(classHeader + "S,A,1,2\n"))
		var err error
		isIntercepted, err = local.importIntercepted(classHeader+"S,B,1,5,,Gold\n", false, number,
			func([]reservation.Event) error {
				requireValue(local.importText(classHeader + "S,C,1,5,,Bronze\n"))
				return nil
			})
		gold, bronze := local.countClass("", "Gold"), local.countClass("", "Bronze")
		if err == nil && gold.Free != 5 || isIntercepted && bronze.Free != 5 {
			t.Errorf("request %d: error = %v, Gold = %+v, Bronze = %+v", number, err, gold, bronze)
		}
	}
}

func TestImportKeepsAConcurrentCancellation(t *testing.T) {
	for _, showExists := range []bool{false, true} {
		for number, isIntercepted := 1, true; isIntercepted; number++ {
			local, isCancelled := newLocalInventory(t), false
			if showExists {
				local.execute(reservation.NewCreateShow(testShow, 0))
			}
			isIntercepted = requireValue(local.importIntercepted(header+"S,A,1,2\n", showExists, number,
				func([]reservation.Event) error {
					cancellation := reservation.NewSetSaleState(testShow, reservation.SaleCancelled)
					isCancelled = local.execute(cancellation)[0].Status.IsSuccess()
					return nil
				}))
			if state := local.getSaleState(); isCancelled && state != reservation.SaleCancelled {
				t.Errorf("existing show %v, cancelled before request %d: sale state = %v", showExists, number, state)
			}
		}
	}
}

func TestNewSeatsOfAPausedShowAreNeverFreeInAnotherClass(t *testing.T) {
	local := newLocalInventory(t)
	local.afterRequest = func() {
		if public := local.countClass("public", ""); public.Free != 0 {
			t.Errorf("after request %d: public = %+v, expected no free seat", local.requestCount, public)
		}
	}
	requireValue(local.importText(classHeader + "S,A,1,100,presale\n"))
}

func TestFailedImportLeavesNoClassToOtherSeats(t *testing.T) {
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newLocalInventory(t)
		isIntercepted, _ = local.importIntercepted(classHeader+"S,A,1,4,house,Gold\n", false, number,
			func([]reservation.Event) error { return errInjected })
		requireValue(local.importText(classHeader + "S,B,1,4\n"))
		if public := local.countClass("public", ""); public.Free != 4 || local.countClass("", "Gold").Capacity != 0 {
			t.Errorf("after a failure of request %d: public = %+v, expected 4 without a price level", number, public)
		}
	}
}
