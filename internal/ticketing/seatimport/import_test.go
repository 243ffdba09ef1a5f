package seatimport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

const testShow = 7

var errInjected = errors.New("injected failure")

// localInventory is a client.Submitter on a state machine in this process.
type localInventory struct {
	client.Operations
	t            *testing.T
	mutex        sync.Mutex
	machine      *inventory.Machine
	requestCount int
	// afterRequest, if not nil, runs under the mutex after each request.
	afterRequest func()
	failedNumber int // The request with this number fails without an effect.
}

func newLocalInventory(t *testing.T) *localInventory {
	return newLocalInventoryWithRules(t, wire.LatestRulesVersion)
}

func newLocalInventoryWithRules(t *testing.T, rulesVersion wire.RulesVersion) *localInventory {
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	local := &localInventory{t: t,
		machine: inventory.New((*statestore.Store)(store), inventory.Limits{MaxSeatCount: 1 << 16})}
	local.Operations = client.NewOperations(local)
	local.machine.AdvanceTime(1, rulesVersion)
	return local
}

func (l *localInventory) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestCount++
	if l.requestCount == l.failedNumber {
		return nil, errInjected
	}
	if l.afterRequest != nil {
		defer l.afterRequest()
	}
	return l.execute(events...), nil
}

func (l *localInventory) execute(events ...reservation.Event) []reservation.Result {
	results := make([]reservation.Result, len(events))
	l.machine.Execute(l.machine.CompileBatch(nil, eventview.ViewEventBytes(events)), eventview.ViewResultBytes(results),
		true)
	return results
}

func (l *localInventory) importText(text string) (reservation.ImportReport, error) {
	report, err := Import(l.t.Context(), l, mustParse(l.t, text, ParseOptions{}), ImportOptions{Show: testShow})
	return report.ImportReport, err
}

func (l *localInventory) overwriteWithText(text string) (reservation.ImportReport, error) {
	options := ImportOptions{Show: testShow, Overwrites: true}
	report, err := Import(l.t.Context(), l, mustParse(l.t, text, ParseOptions{}), options)
	return report.ImportReport, err
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// listSeats returns every section's label, and every seat's label and state, in index order.
func (l *localInventory) listSeats() (names []string) {
	ctx := l.t.Context()
	for section := range requireValue(l.GetShow(ctx, testShow)).SectionIDEnd {
		lookups := reservation.NewLookupSectionLabel(testShow, section)
		availability := requireValue(l.GetAvailability(ctx, testShow, section))
		names = append(names,
			fmt.Sprintf("[%s %d]", reservation.JoinLabel(requireValue(l.Read(ctx, lookups[:]))), availability.Capacity))
		for seat := uint32(0); seat < availability.Capacity && !availability.IsPool; seat++ {
			lookups = reservation.NewLookupSeatLabel(testShow, section, seat)
			row, name := reservation.JoinLabel(requireValue(l.Read(ctx, lookups[:]))).SplitRowAndSeat()
			names = append(names,
				fmt.Sprint(row, name, ":", requireValue(l.Lookup(ctx, testShow, section, seat)).State))
		}
	}
	return names
}

const header = "section,row,first_seat,last_seat,capacity,blocked\n"

func TestInterruptedImportIsCompletedByTheNext(t *testing.T) {
	const text = header + "Stalls,A,1,200\nStalls,B,1,100,,yes\nLawn,,,,50\nBox,A,1,100\n"
	complete := newLocalInventory(t)
	report := requireValue(complete.importText(text))
	if report != (reservation.ImportReport{IsShowCreated: true, CreatedSectionCount: 3, CreatedSeatCount: 400}) {
		t.Fatalf("report = %+v", report)
	}
	requestCount := complete.requestCount
	expected := complete.listSeats()
	for failedNumber := 1; failedNumber <= requestCount; failedNumber++ {
		local := newLocalInventory(t)
		local.failedNumber = failedNumber
		if _, err := local.importText(text); !errors.Is(err, errInjected) {
			t.Fatalf("request %d: error = %v, expected the injected one", failedNumber, err)
		}
		// Only the second request creates the show, so no seat of an incomplete show was on sale.
		report := requireValue(local.importText(text))
		if failedNumber > 2 && failedNumber < requestCount && !report.IsSalePaused {
			t.Fatalf("after a failure of request %d: report = %+v, expected a paused sale", failedNumber, report)
		}
		if actual := local.listSeats(); !slices.Equal(actual, expected) {
			t.Fatalf("after a failure of request %d: seats = %v, expected %v", failedNumber, actual, expected)
		}
	}
}

func TestReimportKeepsHeldAndSoldSeats(t *testing.T) {
	local, ctx, id := newLocalInventory(t), t.Context(), reservation.ID{1}
	requireValue(local.overwriteWithText(header + "Stalls,A,1,3\nStalls,B,1,2\nLawn,,,,50\n"))
	requireValue(local.Hold(ctx, reservation.Seats{Show: testShow, Seat: 2, Quantity: 2}, id, id, 0))
	requireValue(local.Confirm(ctx, reservation.Seats{Show: testShow, Seat: 3, Quantity: 1}, id))
	requireValue(local.Hold(ctx, reservation.Seats{Show: testShow, Section: 1, Quantity: 10}, id, id, 0))

	before := local.listSeats()
	for text, expected := range map[string]string{
		"Box,A,1,1\nLawn,,,,9\n":   `line 3: pool "Lawn" has capacity 9, but 10 tickets are held or sold`,
		"Box,A,1,1\nStalls,,,,9\n": `line 3: section "Stalls" cannot change`,
	} {
		_, err := local.overwriteWithText(header + text)
		if err == nil || !strings.Contains(err.Error(), expected) || !slices.Equal(local.listSeats(), before) {
			t.Fatalf("error = %v, expected %q and no change", err, expected)
		}
	}

	report := requireValue(local.overwriteWithText(header +
		"Box,A,1,1\nLawn,,,,10\nStalls,Z,1,2\nStalls,A,1,2\nStalls,B,1,2,,yes\n"))
	expectedReport := reservation.ImportReport{CreatedSectionCount: 1, ResizedPoolCount: 1, CreatedSeatCount: 3,
		ExistingSeatCount: 4, UnlistedSeatCount: 1, TakenBlockedSeatCount: 1}
	expected := "[Stalls 7] A1:free A2:free A3:held B1:sold B2:blocked Z1:free Z2:free [Lawn 10] [Box 1] A1:free"
	if actual := strings.Join(local.listSeats(), " "); actual != expected || report != expectedReport {
		t.Fatalf("seats = %s, report = %+v; expected %s, %+v", actual, report, expected, expectedReport)
	}
}

func TestBestAvailableRespectsImportedRowsAndAisles(t *testing.T) {
	local, ctx := newLocalInventory(t), t.Context()
	requireValue(local.importText(header + "Stalls,A,1,2\nStalls,A,3,4\nStalls,B,1,2\nStalls,C,1,3\n"))
	result := requireValue(local.HoldBestAvailable(ctx, testShow, 0, 3, reservation.ID{1}, reservation.ID{1}, 0))
	if expected := requireValue(local.ResolveSeat(ctx, testShow, 0, "C", "1")); result.Seat != expected {
		t.Fatalf("seat = %d, expected %d", result.Seat, expected)
	}
}

func TestImportAppliesSettingsToAnExistingShow(t *testing.T) {
	local, ctx := newLocalInventory(t), t.Context()
	requireValue(local.importText(header + "Stalls,A,1,3\n"))
	parsed := mustParse(t, header+"Stalls,A,1,4\n", ParseOptions{})
	options := ImportOptions{Show: testShow, CustomerLimit: new(uint32(2)), HoldLimitSeconds: new(uint32(60)),
		IsPaused: true}

	seats := reservation.Seats{Show: testShow, Quantity: 1}
	requireValue(local.Hold(ctx, seats, reservation.ID{1}, reservation.ID{1}, 0))
	before := local.listSeats()
	_, err := Import(ctx, local, parsed, options)
	if client.GetRejectionStatus(err) != reservation.StatusShowInUse || !slices.Equal(local.listSeats(), before) {
		t.Fatalf("error = %v, expected show_in_use and no change", err)
	}

	requireValue(local.Release(ctx, seats, reservation.ID{1}))
	requireValue(Import(ctx, local, parsed, options))
	requireValue(Import(ctx, local, parsed, ImportOptions{Show: testShow}))
	show := requireValue(local.GetShow(ctx, testShow))
	if show.SaleState != reservation.SalePaused || show.CustomerLimit != 2 || show.HoldLimitSeconds != 60 {
		t.Fatalf("show = %+v, expected a paused sale with the limits 2 and 60", show)
	}
}

func TestBlockedSeatsAreNeverFreeInAnOpenSale(t *testing.T) {
	const first = header + "Stalls,A,1,2\n"
	const second = first + "Stalls,B,1,2,,yes\nStalls,C,1,40\nBox,A,1,2,,yes\nBox,B,1,4000\nBox,C,1,2,,yes\n"
	blockedSeats := [][2]uint32{{0, 2}, {0, 3}, {1, 0}, {1, 1}, {1, 4002}, {1, 4003}} // Section and seat index.
	reference := newLocalInventory(t)
	requireValue(reference.importText(second))
	expected := reference.listSeats()

	for failedNumber, isInterrupted := 1, true; isInterrupted; failedNumber += 1 + failedNumber/12*20 {
		local := newLocalInventory(t)
		requireValue(local.importText(first))
		local.requestCount, local.failedNumber = 0, failedNumber
		local.afterRequest = func() {
			for _, seat := range blockedSeats {
				if local.execute(reservation.NewLookup(testShow, seat[0], seat[1]))[0].State == reservation.SeatFree {
					t.Errorf("seat %v is free after request %d", seat, local.requestCount)
				}
			}
			if local.execute(reservation.NewLookupShow(testShow))[0].GetShow().SaleState != reservation.SaleOpen {
				t.Errorf("the sale is not open after request %d", local.requestCount)
			}
		}
		_, err := local.importText(second)
		isInterrupted, local.failedNumber = err != nil, 0
		requireValue(local.importText(second))
		local.afterRequest = nil
		if !slices.Equal(local.listSeats(), expected) || t.Failed() {
			t.Fatalf("after a failure of request %d the seats differ from those of one import", failedNumber)
		}
	}
}

func TestReimportRejectsAnotherSpelling(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText(header + "Stalls,A,01,03\n"))
	before := local.listSeats()
	for text, expected := range map[string]string{
		"Stalls,A,1,3\n":   `line 2: section "Stalls" row "A" seat "`,
		"STALLS,A,01,03\n": `line 2: section "STALLS" is new, but the show has "Stalls"`,
	} {
		_, err := local.importText(header + text)
		if err == nil || !strings.Contains(err.Error(), expected) || !slices.Equal(local.listSeats(), before) {
			t.Errorf("error = %v, expected %q and no change", err, expected)
		}
	}
}

// BenchmarkParse reads a million seats, one per line.
func BenchmarkParse(b *testing.B) {
	var text strings.Builder
	text.WriteString("section,row,seat\n")
	for seat := range 1_000_000 {
		fmt.Fprintf(&text, "Section %d,R%d,%d\n", seat/2000, seat%2000/40, seat%40+1)
	}
	for b.Loop() {
		mustParse(b, text.String(), ParseOptions{})
	}
}

// The result of a lookup in a session is part of the replicated state.
func TestLabelLookupShowsAGapOnlyFromRulesVersion2(t *testing.T) {
	for version, expectedQuantity := range map[wire.RulesVersion]uint16{wire.RulesVersion1: 0, wire.RulesVersion2: 1} {
		local := newLocalInventory(t)
		requireValue(local.importText(header + "Stalls,A,1,2\nStalls,A,3,4\n"))
		local.machine.AdvanceTime(2, version)
		results := local.execute(
			reservation.NewLookupSeatLabel(testShow, 0, 1)[0], reservation.NewLookupSeatLabel(testShow, 0, 2)[0])
		if results[0].Quantity != 0 || results[1].Quantity != expectedQuantity {
			t.Errorf("rules version %d: results = %+v, expected the quantities 0 and %d", version, results,
				expectedQuantity)
		}
	}
}

func TestPausedImportKeepsAShowCancelled(t *testing.T) {
	local := newLocalInventory(t)
	local.execute(reservation.NewCreateShow(testShow, 0),
		reservation.NewSetSaleState(testShow, reservation.SaleCancelled))
	parsed := mustParse(t, "section,seat\nStalls,1\n", ParseOptions{})
	requireValue(Import(t.Context(), local, parsed, ImportOptions{Show: testShow, IsPaused: true}))
	if show := requireValue(local.GetShow(t.Context(), testShow)); show.SaleState != reservation.SaleCancelled {
		t.Fatalf("sale state = %v, expected cancelled", show.SaleState)
	}
}
