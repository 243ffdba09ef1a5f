package inventory

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/reservation"
)

// worstCase prepares a state and returns the requests of one connection.
type worstCase func(b *testing.B) (*harness, [][]reservation.Event)

func buildRequests(count uint32, build func(index uint32) []reservation.Event) (requests [][]reservation.Event) {
	for index := range count {
		requests = append(requests, build(index))
	}
	return requests
}

func newShowWithSections(b *testing.B, sectionCount, capacity uint32) *harness {
	h := newLargeHarness(b, Limits{})
	h.machine.SetChangeRecording(false)
	h.expectOK(reservation.NewCreateShow(0, reservation.MaxCustomerLimit))
	for section := range sectionCount {
		h.expectOK(reservation.NewCreateSection(0, section, capacity))
	}
	h.advanceTime(0)
	return h
}

// newFilteredSearches returns a window of failing searches, which each scan and count a section with classes.
func newFilteredSearches(t testing.TB, capacity uint32) (*harness, [][]reservation.Event) {
	h := newLargeHarness(t, Limits{})
	creation := reservation.NewCreateSection(0, 0, capacity)
	creation.Quantity = 1 // No two seats are adjacent.
	h.expectOK(reservation.NewCreateShow(0, 0), creation,
		reservation.NewSetSeatClass(selectSeats(0, 0, 1), gold, false))
	return h, buildRequests(wire.ClientMaxInFlight, func(uint32) []reservation.Event {
		return slices.Repeat([]reservation.Event{reservation.NewHoldBestAvailable(0, 0, 2, bob, bob, 60)}, 8)
	})
}

var worstCases = map[string]worstCase{
	"filtered_searches_of_the_largest_section": func(b *testing.B) (*harness, [][]reservation.Event) {
		return newFilteredSearches(b, reservation.MaxClassifiedCapacity)
	},
	"filtered_searches_without_a_hint": func(b *testing.B) (*harness, [][]reservation.Event) {
		return newFilteredSearches(b, admission.LargeClassifiedSectionSeatCount)
	},
	"linked_create_section": func(b *testing.B) (*harness, [][]reservation.Event) {
		events := buildRequest(func(index uint32) reservation.Event { return newLargestSection(index, 1) })
		return newShowWithSections(b, 0, 0), [][]reservation.Event{reservation.LinkEvents(events)}
	},
	"linked_growth": func(b *testing.B) (*harness, [][]reservation.Event) {
		return newShowWithSections(b, 30, 1_000_000), [][]reservation.Event{buildFailingChains(
			func(index uint32) reservation.Event { return reservation.NewSetCapacity(0, index, 1<<20) })}
	},
	"linked_shrinking_of_blocked_seats": func(b *testing.B) (*harness, [][]reservation.Event) {
		h := newShowWithSections(b, 1, 1<<20)
		for seat := uint32(0); seat < 1<<20; seat += 64 {
			h.expectOK(reservation.NewBlock(selectSeats(0, seat, 64)))
		}
		return h, [][]reservation.Event{buildFailingChains(
			func(uint32) reservation.Event { return reservation.NewSetCapacity(0, 0, 0) })}
	},
	"linked_deletion_of_65536_sections": func(b *testing.B) (*harness, [][]reservation.Event) {
		h := newShowWithSections(b, 1<<16, 1)
		h.expectOK(reservation.NewSetSaleState(0, reservation.SaleClosed))
		return h, [][]reservation.Event{buildFailingChains(
			func(uint32) reservation.Event { return reservation.NewDeleteShow(0, false) })}
	},
	"availability_in_mass_expiry": func(b *testing.B) (*harness, [][]reservation.Event) {
		return newMassExpiry(b, 32, wire.LatestRulesVersion), buildRequests(64, func(uint32) []reservation.Event {
			return buildFailingChains(
				func(index uint32) reservation.Event { return reservation.NewLookupAvailability(0, index) })
		})
	},
	"failing_searches_in_mass_expiry": func(b *testing.B) (*harness, [][]reservation.Event) {
		return newMassExpiry(b, 32, wire.LatestRulesVersion), buildRequests(64, func(index uint32) []reservation.Event {
			return []reservation.Event{reservation.NewHoldBestAvailable(0, index%32, 64, bob, bob, 60)}
		})
	},
	"rolled_back_best_available": func(b *testing.B) (*harness, [][]reservation.Event) {
		events := reservation.LinkEvents(buildRequest(func(index uint32) reservation.Event {
			return reservation.NewHoldBestAvailable(0, 0, 64, makeID(index), makeID(index), 60)
		}))
		events[len(events)-1].Operation = 0
		return newShowWithSections(b, 1, 50_000), [][]reservation.Event{events}
	},
	"scattered_full_reservations": func(b *testing.B) (*harness, [][]reservation.Event) {
		const reservationCount = 4096
		h := newShowWithSections(b, 1, 1<<20)
		for seat := range uint32(reservationCount * reservation.MaxReservationSeatCount) {
			round := seat / reservationCount
			h.expectOK(newHold(selectSeats(0, seat, 1), makeID((seat+round*round*31)%reservationCount)))
		}
		return h, buildRequests(9, func(request uint32) []reservation.Event {
			return buildRequest(func(index uint32) reservation.Event {
				return reservation.NewLookupReservation(makeID((request*64+index)*7%reservationCount), 0)
			})
		})
	},
}

func readThreadTime(b *testing.B) time.Duration {
	var value unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}

// BenchmarkWorstRequests reports the CPU time for which one connection's requests delay all others.
func BenchmarkWorstRequests(b *testing.B) {
	for name, prepare := range worstCases {
		b.Run(name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var total time.Duration
			for range b.N {
				h, requests := prepare(b)
				computeWeight := h.newWeigher()
				startTime := readThreadTime(b)
				for weight := int32(0); len(requests) > 0 && weight < packlog.MaxInFlightWeight; {
					weight += computeWeight(requests[0])
					h.executeRequest(requests[0], true)
					requests = requests[1:]
				}
				total += readThreadTime(b) - startTime
				h.store.Close()
			}
			b.ReportMetric(total.Seconds()*1000/float64(b.N), "delay-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
