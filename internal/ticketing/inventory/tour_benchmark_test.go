package inventory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

const tourLevelCount = 6

// tourTraffic draws the traffic of workloads/tour_pipelined.json, without redeliveries and invalid events.
type tourTraffic struct {
	*benchmarkMachine
	shows                  *rand.Zipf
	sectionCount, capacity uint32
	checkouts              map[time.Duration][]reservation.Event // By the time of their prepare.
}

func getTourClass(level uint32) reservation.Class {
	return reservation.Class{PriceLevel: reservation.ClassName{'P', '0' + byte(level%tourLevelCount)}}
}

// listTourSetup returns the events that create a show whose first section has the price level firstLevel.
func listTourSetup(show, sectionCount, capacity, firstLevel uint32) []reservation.Event {
	events := []reservation.Event{reservation.NewCreateShow(show, 8)}
	for section := range sectionCount {
		seats := reservation.Seats{Show: show, Section: section, Quantity: 25}
		creation := reservation.NewCreateSection(show, section, capacity)
		creation.Quantity = seats.Quantity
		for events = append(events, creation); seats.Seat < capacity; seats.Seat += uint32(seats.Quantity) {
			class := getTourClass(firstLevel + section*tourLevelCount/sectionCount + 2*seats.Seat/capacity)
			events = append(events, reservation.NewSetSeatClass(seats, class, false))
		}
	}
	return events
}

func newTourTraffic(b testing.TB, showCount, sectionCount, capacity uint32) *tourTraffic {
	m := newBenchmarkMachine(b)
	for show := range showCount {
		for _, event := range listTourSetup(show, sectionCount, capacity, 0) {
			m.applyEvent(event)
		}
	}
	return &tourTraffic{
		m, rand.NewZipf(m.random, 1.001, 1, uint64(showCount-1)), sectionCount, capacity,
		map[time.Duration][]reservation.Event{},
	}
}

// drawEvent draws a hold in a show with the probability searchFraction, and otherwise from the rest of the mix.
func (t *tourTraffic) drawEvent(searchFraction float64) reservation.Event {
	seats := reservation.Seats{
		Show: uint32(t.shows.Uint64()), Section: t.random.Uint32N(1 + t.random.Uint32N(t.sectionCount)),
		Seat: t.random.Uint32N(t.capacity - 8), Quantity: uint16("11222222223344444468"[t.random.IntN(20)] - '0'),
	}
	class := getTourClass(seats.Section*tourLevelCount/t.sectionCount + t.random.Uint32N(2))
	switch choice := t.random.IntN(55); {
	case t.random.Float64() < searchFraction:
		class = getTourClass(t.random.Uint32())
		return reservation.NewHoldInShow(seats.Show, seats.Quantity, t.drawID(), t.drawID(), 20).WithClass(class)
	case choice < 10:
		return reservation.NewHold(seats, t.drawID(), t.drawID(), 20)
	case choice < 35:
		return reservation.NewLookupAvailability(seats.Show, seats.Section).WithClass(class)
	}
	return reservation.NewLookup(seats.Show, seats.Section, seats.Seat)
}

// runPrepare executes requestCount requests in one millisecond of logged time, and counts its successful holds.
func (t *tourTraffic) runPrepare(requestCount int, searchFraction float64) (holdCount int) {
	t.now += time.Millisecond
	for _, event := range t.checkouts[t.now] {
		t.addRequest(event)
	}
	delete(t.checkouts, t.now)
	for len(t.requests) < requestCount {
		t.addRequest(t.drawEvent(searchFraction))
	}
	events, results := t.executePrepare()
	for index := range events {
		if !events[index].Operation.IsHold() || results[index].Status != reservation.StatusOK {
			continue
		}
		holdCount++
		checkout, choice := reservation.NewReleaseReservation(events[index].ReservationID), t.random.IntN(1000)
		if choice < 5 {
			checkout.Operation = reservation.OperationConfirmReservation
		}
		if due := t.now + time.Duration(2000+t.random.IntN(16000))*time.Millisecond; choice < 600 {
			t.checkouts[due] = append(t.checkouts[due], checkout.WithOperationID(t.drawID()))
		}
	}
	return holdCount
}

// reportRequestTime reports the mean and, for a loaded machine, the median over the prepares.
func (m *benchmarkMachine) reportRequestTime(b *testing.B, requestsPerPrepare int) {
	var sum time.Duration
	for _, duration := range m.durations {
		sum += duration
	}
	b.ReportMetric(float64(sum)/float64(len(m.durations)*requestsPerPrepare), "ns/request")
	b.ReportMetric(m.getDurationPercentile(50)/float64(requestsPerPrepare), "p50-ns/request")
}

// BenchmarkTour measures the peak phase. Run it with -benchtime 25000x.
func BenchmarkTour(b *testing.B) {
	t, holdCount := newTourTraffic(b, 52, 100, 500), 0
	for range 5000 {
		t.runPrepare(1000, 0.45)
	}
	for t.durations = nil; b.Loop(); {
		holdCount += t.runPrepare(3000, 0.45)
	}
	t.reportRequestTime(b, 3000)
	b.ReportMetric(float64(holdCount)/float64(b.N*3000), "holds/request")
}

// BenchmarkTourOpening measures the opening phase, in which many holds succeed. Run it with -benchtime 5000x.
func BenchmarkTourOpening(b *testing.B) {
	t := newTourTraffic(b, 52, 100, 500)
	t.SetChangeRecording(true)
	for t.durations = nil; b.Loop(); {
		t.runPrepare(1000, 0.45)
	}
	t.reportRequestTime(b, 1000)
}

// BenchmarkRejectedHoldInShow searches a show whose seats are all held.
func BenchmarkRejectedHoldInShow(b *testing.B) {
	for _, size := range [][2]uint32{{4, 125}, {100, 500}, {4000, 25}} {
		b.Run(fmt.Sprintf("sections=%d", size[0]), func(b *testing.B) {
			t := newTourTraffic(b, 1, size[0], size[1])
			for range 500 {
				t.runPrepare(1000, 1)
			}
			for t.durations = nil; b.Loop(); {
				t.now -= time.Millisecond
				t.runPrepare(1000, 1)
			}
			t.reportRequestTime(b, 1000)
		})
	}
}

// BenchmarkIndexShow searches a range of 4,000 ranked sections after a change of a ranking, and after a restart.
func BenchmarkIndexShow(b *testing.B) {
	t := newTourTraffic(b, 1, 4000, 25)
	for section := range t.sectionCount {
		t.applyEvent(reservation.NewSetSectionRanking(0, section, reservation.SectionRanking{Rank: t.random.Uint32()}))
	}
	for name, discardIndex := range map[string]func(){
		"ranking": func() { t.discardIndexedShow(t.findShow(0)) }, "restart": t.ReloadState,
	} {
		b.Run(name, func(b *testing.B) {
			for t.durations = nil; b.Loop(); t.executePrepare() {
				discardIndex()
				t.addRequest(reservation.NewHoldInShow(0, 30, alice, alice, 20).WithSectionRange(1, 3000))
			}
			t.reportRequestTime(b, 1)
		})
	}
}

// BenchmarkMassExpiryInShow expires 1,000,000 holds of one show in one second. No row has 30 seats, so a search for
// that quantity needs the exact counts of every section.
func BenchmarkMassExpiryInShow(b *testing.B) {
	for _, quantity := range []uint16{2, 30} {
		b.Run(fmt.Sprint("quantity=", quantity), func(b *testing.B) {
			t := newTourTraffic(b, 1, 1000, 1000)
			searchShow := func(quantity uint16, requestCount int) {
				for range requestCount {
					t.addRequest(reservation.NewHoldInShow(0, quantity, t.drawID(), t.drawID(), 20))
				}
				t.executePrepare()
			}
			for b.Loop() {
				for range 1001 {
					searchShow(1, 1000)
				}
				t.now, t.durations = t.now+time.Minute, nil
				for searchShow(quantity, 100); t.isSweepDue(); {
					searchShow(quantity, 100)
				}
			}
			b.ReportMetric(float64(t.durations[0])/1e6, "first-ms/prepare")
			b.ReportMetric(t.getDurationPercentile(50)/1e6, "p50-ms/prepare")
			b.ReportMetric(float64(len(t.durations)), "prepares")
		})
	}
}
