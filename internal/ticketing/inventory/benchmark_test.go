package inventory

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// benchmarkMachine runs prepares as the executor does, and times them.
type benchmarkMachine struct {
	*Machine
	testing.TB
	store     *arraystore.Store
	now       time.Duration
	random    *rand.Rand
	events    []reservation.Event
	results   []reservation.Result
	requests  [][]reservation.Event
	commands  []byte
	offsets   []int // Of each request in commands, and of their end.
	durations []time.Duration
}

func newBenchmarkMachine(b testing.TB) *benchmarkMachine {
	store := arraystore.New(arraystore.Options{})
	b.Cleanup(store.Close)
	return &benchmarkMachine{
		Machine: New((*statestore.Store)(store), Limits{}), TB: b, store: store, now: startTime,
		random: rand.New(rand.NewPCG(1, 2)),
		events: make([]reservation.Event, 0, 8192), results: make([]reservation.Result, 8192),
	}
}

func (m *benchmarkMachine) drawID() (id reservation.ID) {
	binary.LittleEndian.PutUint64(id[:], m.random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], m.random.Uint64())
	return id
}

func (m *benchmarkMachine) addRequest(events ...reservation.Event) {
	m.events = append(m.events, events...)
	m.requests = append(m.requests, m.events[len(m.events)-len(events):])
}

// executePrepare executes the added requests. The returned slices are valid until addRequest.
func (m *benchmarkMachine) executePrepare() ([]reservation.Event, []reservation.Result) {
	events, results := m.events, m.results
	m.commands, m.offsets = m.commands[:0], append(m.offsets[:0], 0)
	for _, request := range m.requests {
		m.commands = m.CompileBatch(m.commands, eventview.ViewEventBytes(request))
		m.offsets = append(m.offsets, len(m.commands))
	}
	const groupRequestCount = 4
	started := time.Now()
	m.AdvanceTime(int64(m.now), wire.LatestRulesVersion)
	m.BeginPrefetch(m.commands)
	for index, request := range m.requests {
		if index%groupRequestCount == 0 {
			m.PrefetchAhead(m.offsets[index])
		}
		m.Execute(m.commands[m.offsets[index]:m.offsets[index+1]], eventview.ViewResultBytes(results[:len(request)]),
			true)
		results = results[len(request):]
	}
	m.durations = append(m.durations, time.Since(started))
	m.events, m.requests = m.events[:0], m.requests[:0]
	return events, m.results[:len(events)]
}

// applyEvent executes one event, which must succeed.
func (m *benchmarkMachine) applyEvent(event reservation.Event) reservation.Result {
	m.addRequest(event)
	_, results := m.executePrepare()
	if !results[0].Status.IsSuccess() {
		m.Fatalf("%v: status %v", event.Operation, results[0].Status)
	}
	return results[0]
}

func (m *benchmarkMachine) getDurationPercentile(percent int) float64 {
	slices.Sort(m.durations)
	return float64(m.durations[(len(m.durations)-1)*percent/100])
}

const (
	sectionsPerShow = 100
	seatsPerSection = 1000
)

// onSaleTraffic draws the traffic of workloads/on_sale.json.
type onSaleTraffic struct {
	*benchmarkMachine
	cumulativeWeights []float64
	sections          []int
	holds             [][]reservation.Event // By client, oldest first.
	eventCount        int
}

func newOnSaleTraffic(b testing.TB, showCount int, customerLimit uint32) *onSaleTraffic {
	m := newBenchmarkMachine(b)
	traffic := &onSaleTraffic{benchmarkMachine: m, sections: m.random.Perm(showCount * sectionsPerShow),
		holds: make([][]reservation.Event, 60_000)}
	var weight float64
	for index := range uint32(len(traffic.sections)) {
		m.applyEvent(reservation.NewCreateShow(index/sectionsPerShow, customerLimit))
		m.applyEvent(reservation.NewCreateSection(index/sectionsPerShow, index%sectionsPerShow, seatsPerSection))
		weight += math.Pow(float64(index+1), -0.9)
		traffic.cumulativeWeights = append(traffic.cumulativeWeights, weight)
	}
	return traffic
}

func (t *onSaleTraffic) addRandomRequest() {
	client, eventCount, choice := t.random.IntN(len(t.holds)), 1+t.random.IntN(8), t.random.Float64()
	var events [8]reservation.Event
	if choice < 0.45 && len(t.holds[client]) >= eventCount {
		for index := range copy(events[:eventCount], t.holds[client]) {
			events[index].Operation = reservation.OperationRelease
			if choice < 0.01 {
				events[index].Operation = reservation.OperationConfirm
			}
		}
		t.holds[client] = t.holds[client][eventCount:]
	} else {
		rank := 0
		if t.random.Float64() >= 0.05 {
			rank = sort.SearchFloat64s(t.cumulativeWeights, t.random.Float64()*t.cumulativeWeights[len(t.sections)-1])
		}
		seats := reservation.Seats{
			Show: uint32(t.sections[rank] / sectionsPerShow), Section: uint32(t.sections[rank] % sectionsPerShow),
			Seat: uint32(t.random.IntN(seatsPerSection - eventCount + 1)), Quantity: 1,
		}
		var customerID reservation.ID
		binary.LittleEndian.PutUint32(customerID[:], uint32(client))
		reservationID := t.drawID()
		for index := range eventCount {
			events[index] = reservation.NewHold(seats, reservationID, customerID, 7200)
			if choice >= 0.9 {
				events[index] = reservation.NewLookup(seats.Show, seats.Section, seats.Seat)
			}
			binary.LittleEndian.PutUint64(events[index].UserData[:], t.random.Uint64())
			seats.Seat++
		}
	}
	for index := range eventCount {
		if t.random.Float64() < 0.005 {
			events[index].Seat += seatsPerSection
		}
	}
	t.addRequest(events[:eventCount]...)
}

func (t *onSaleTraffic) executeRandomPrepare(requestCount int) {
	for range requestCount {
		t.addRandomRequest()
	}
	t.now += time.Duration(requestCount) * time.Second / 400_000
	events, results := t.executePrepare()
	t.eventCount += len(events)
	for index, event := range events {
		switch status := results[index].Status; {
		case event.Seat >= seatsPerSection && status == reservation.StatusSeatNotFound:
		case event.Operation == reservation.OperationHold && status == reservation.StatusOK:
			client := binary.LittleEndian.Uint32(event.CustomerID[:])
			t.holds[client] = append(t.holds[client], event)
		case event.Operation == reservation.OperationHold &&
			(status == reservation.StatusSeatHeld || status == reservation.StatusSeatSold):
		case event.Seat >= seatsPerSection || status != reservation.StatusOK:
			t.Fatalf("event %+v has status %v", event, status)
		}
	}
}

// BenchmarkOnSale reports the median prepare, which preemption does not affect. Drawing and checking
// the traffic is not timed, and evicts cache lines as a replica's other work does.
func BenchmarkOnSale(b *testing.B) {
	for _, c := range []struct {
		name                    string
		showCount, requestCount int
		customerLimit           uint32
		isRecording             bool
		refundCount             int
	}{
		{name: "seats=1M", showCount: 10, requestCount: 500},
		{name: "seats=10M", showCount: 100, requestCount: 500},
		{name: "small_prepares", showCount: 100, requestCount: 50},
		{name: "customer_limit", showCount: 100, requestCount: 500, customerLimit: reservation.MaxCustomerLimit},
		{name: "recording", showCount: 100, requestCount: 500, isRecording: true},
		{name: "tombstones", showCount: 100, requestCount: 500, refundCount: 1_000_000},
	} {
		b.Run(c.name, func(b *testing.B) {
			traffic := newOnSaleTraffic(b, c.showCount, c.customerLimit)
			traffic.SetChangeRecording(c.isRecording)
			for index := range c.refundCount {
				seats, id := reservation.Seats{Show: uint32(index % c.showCount), Quantity: 1}, traffic.drawID()
				traffic.addRequest(newHold(seats, id), reservation.NewConfirm(seats, id),
					reservation.NewRefund(seats, id))
				traffic.executePrepare()
			}
			for range 2000 {
				traffic.executeRandomPrepare(500)
			}
			traffic.durations, traffic.eventCount = nil, 0
			for b.Loop() {
				traffic.executeRandomPrepare(c.requestCount)
			}
			totalDuration := traffic.getDurationPercentile(50) * float64(len(traffic.durations))
			b.ReportMetric(totalDuration/float64(traffic.eventCount), "ns/event")
			b.ReportMetric(float64(traffic.GetStatistics().TicketCount), "tickets")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkBestAvailable holds and releases 2 seats of a 50,000-seat section whose only fitting block
// is the last, behind free blocks of the given length at the given period.
func BenchmarkBestAvailable(b *testing.B) {
	const seatCount = 50_000
	for _, c := range []struct{ blockLength, period uint32 }{{0, 64}, {1, 100}, {1, 2}, {3, 4}} {
		b.Run(fmt.Sprintf("free=%d_of_%d", c.blockLength, c.period), func(b *testing.B) {
			m := newBenchmarkMachine(b)
			m.applyEvent(reservation.NewCreateShow(0, 0))
			m.applyEvent(reservation.NewCreateSection(0, 0, seatCount))
			for seat := range uint32(seatCount - 2) {
				if seat%c.period >= c.blockLength || seat == seatCount-3 {
					m.applyEvent(reservation.NewHold(reservation.Seats{Seat: seat, Quantity: 1}, m.drawID(),
						reservation.ID{}, 0))
				}
			}
			for b.Loop() {
				id := m.drawID()
				m.addRequest(reservation.NewHoldBestAvailable(0, 0, 2, id, id, 0),
					reservation.NewRelease(reservation.Seats{Seat: seatCount - 2, Quantity: 2}, id))
				if _, results := m.executePrepare(); results[1].Status != reservation.StatusOK {
					b.Fatalf("results = %+v", results)
				}
			}
		})
	}
}

// BenchmarkMassExpiry expires a million holds at once. The first prepare reads the availability of
// all 1000 sections; the others are empty and only sweep.
func BenchmarkMassExpiry(b *testing.B) {
	for _, operation := range []reservation.Operation{reservation.OperationCreateSection,
		reservation.OperationCreatePool} {
		b.Run(operation.String(), func(b *testing.B) {
			const sectionCount, quantity = 1000, 4
			m := newBenchmarkMachine(b)
			m.applyEvent(reservation.NewCreateShow(0, 0))
			for section := range uint32(sectionCount) {
				m.applyEvent(reservation.Event{Operation: operation, Section: section, Value: seatsPerSection})
			}
			for b.Loop() {
				for _, index := range m.random.Perm(sectionCount * seatsPerSection / quantity) {
					seats := reservation.Seats{Section: uint32(index % sectionCount), Quantity: quantity}
					if operation == reservation.OperationCreateSection {
						seats.Seat = uint32(index / sectionCount * quantity)
					}
					m.applyEvent(reservation.NewHold(seats, m.drawID(), reservation.ID{}, 1))
				}
				m.executePrepare()
				m.now, m.durations = m.now+time.Second, nil
				for section := range uint32(sectionCount) {
					m.addRequest(reservation.NewLookupAvailability(0, section))
				}
				if _, results := m.executePrepare(); results[sectionCount-1].GetAvailability().Free != seatsPerSection {
					b.Fatalf("availability = %+v, expected only free seats", results[sectionCount-1].GetAvailability())
				}
				b.ReportMetric(float64(m.durations[0].Microseconds()), "first-prepare-µs")
				for m.durations = nil; m.getNextSweepTime() <= int64(m.now); {
					m.executePrepare()
				}
				b.ReportMetric(float64(len(m.durations)), "sweep-prepares")
				b.ReportMetric(m.getDurationPercentile(50)/1000, "median-sweep-µs")
				b.ReportMetric(m.getDurationPercentile(100)/1000, "max-sweep-µs")
				for m.now += 2 * time.Hour; m.getNextSweepTime() != 0; {
					m.executePrepare()
				}
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkSoldOut sells 10 million seats and reports the size of the state.
func BenchmarkSoldOut(b *testing.B) {
	for _, quantity := range []uint16{1, 4} {
		b.Run(fmt.Sprintf("seats_per_reservation=%d", quantity), func(b *testing.B) {
			for b.Loop() {
				m := newOnSaleTraffic(b, 100, 0)
				for index := 0; index < len(m.sections)*seatsPerSection; index += int(quantity) {
					section, id := uint32(index/seatsPerSection), m.drawID()
					seats := reservation.Seats{Show: section / sectionsPerShow, Section: section % sectionsPerShow,
						Seat: uint32(index % seatsPerSection), Quantity: quantity}
					m.applyEvent(reservation.NewHold(seats, id, id, 0))
					m.applyEvent(reservation.NewConfirm(seats, id))
					m.durations = m.durations[:0]
				}
				size, snapshot := 0, m.store.BeginSnapshot()
				err := snapshot.ForEachDirtyChunk(func(_ uint64, data []byte) error { size += len(data); return nil })
				snapshot.Finish(true)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(size>>20), "state-MiB")
			}
		})
	}
}

// BenchmarkBestAvailablePrepare times a full prepare of searches for 2 seats in a 50,000-seat section
// whose only suitable block is the last. Each other block has blockLength seats.
func BenchmarkBestAvailablePrepare(b *testing.B) {
	const seatCount, eventCount = 50_000, 8000
	lastSeats := reservation.Seats{Seat: seatCount - 2, Quantity: 2}
	// Each follower modifies the search, or returns further events, so that the section stays as it is.
	followers := map[string]func(search *reservation.Event) []reservation.Event{
		"release": func(search *reservation.Event) []reservation.Event {
			return []reservation.Event{reservation.NewRelease(lastSeats, search.ReservationID)}
		},
		"failed_chain": func(search *reservation.Event) []reservation.Event {
			search.Flags |= reservation.FlagLinked
			return []reservation.Event{reservation.NewLookupShow(1)}
		},
		"customer_limit": func(search *reservation.Event) []reservation.Event {
			search.CustomerID = reservation.ID{1}
			return nil
		},
	}
	for _, name := range slices.Sorted(maps.Keys(followers)) {
		for _, blockLength := range []uint32{1, 3} {
			b.Run(fmt.Sprintf("%s/block_length=%d", name, blockLength), func(b *testing.B) {
				m := newBenchmarkMachine(b)
				m.applyEvent(reservation.NewCreateShow(0, 2))
				m.applyEvent(reservation.NewCreateSection(0, 0, seatCount))
				m.applyEvent(reservation.NewHold(reservation.Seats{Seat: seatCount - 3, Quantity: 1}, m.drawID(),
					reservation.ID{1}, 0))
				for seat := blockLength; seat < seatCount-3; seat += blockLength + 1 {
					m.applyEvent(reservation.NewHold(reservation.Seats{Seat: seat, Quantity: 1}, m.drawID(), m.drawID(),
						0))
				}
				m.durations = nil
				for b.Loop() {
					for len(m.events) < eventCount {
						search := reservation.NewHoldBestAvailable(0, 0, 2, m.drawID(), m.drawID(), 0)
						rest := followers[name](&search)
						m.addRequest(append([]reservation.Event{search}, rest...)...)
					}
					m.executePrepare()
				}
				b.ReportMetric(m.getDurationPercentile(50)/1e6, "ms/prepare")
			})
		}
	}
}
