package generator

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func requireNear(t *testing.T, name string, value, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(value-expected) <= tolerance) {
		t.Errorf("%s is %v, expected %v within %v", name, value, expected, tolerance)
	}
}

func TestSectionsFollowTheSkew(t *testing.T) {
	const drawCount = 400_000
	compiler := newTrafficCompiler(3, 1, 4)
	model := compiler.compileTraffic(workload.Traffic{
		EventsPerRequest: map[string]float64{"3": 1}, OperationMix: workload.OperationMix{Hold: 1},
		Skew: workload.Skew{ZipfExponent: 1, HotSectionFraction: 0.5},
	})
	random := venue.NewRandom(1, 1)
	var counts [4]float64
	for range drawCount {
		counts[model.sections.drawIndex(&random)]++
		if eventCount := model.eventCounts.drawIndex(&random); eventCount != 3 {
			t.Fatalf("drew the event count %d, whose probability is 0", eventCount)
		}
	}
	for rankIndex, expected := range []float64{0.5 + 0.24, 0.12, 0.08, 0.06} {
		requireNear(t, "the share of a section", counts[compiler.sectionsByRank[rankIndex]]/drawCount, expected, 0.003)
	}
}

func TestShowsAreRankedBeforeTheirSections(t *testing.T) {
	for exponent, expected := range map[float64][]float64{0: {0.5, 0.5}, 2: {0.2, 0.8}} {
		skew := workload.Skew{ZipfExponent: 1, ShowZipfExponent: &exponent}
		var showWeights []float64
		for weights := range slices.Chunk(newTrafficCompiler(3, 2, 2).getSectionWeights(skew), 2) {
			requireNear(t, "the ratio of a show's sections", slices.Max(weights)/slices.Min(weights), 2, 1e-9)
			showWeights = append(showWeights, weights[0]+weights[1])
		}
		requireNear(t, "the share of the last show", slices.Min(showWeights), expected[0], 1e-9)
		requireNear(t, "the share of the first show", slices.Max(showWeights), expected[1], 1e-9)
	}
}

func TestPhaseReplacesRequestFractions(t *testing.T) {
	s := newTestStream(t, 0, workload.Group{Name: "fans", ClientFraction: 0.5, RequestFraction: 1, MaxInFlight: 1},
		workload.Group{Name: "bots", ClientFraction: 0.5, MaxInFlight: 1})
	flood := map[string]float64{"fans": 0, "bots": 1}
	for index, fractions := range []map[string]float64{nil, flood, nil} {
		s.distributeRequests(&workload.Phase{RequestFractions: fractions})
		for range 100 {
			if group := s.takeNextSender().group; group != &s.groups[index%2] {
				t.Fatalf("group %s sends in phase %d, in which its fraction is 0", group.Name, index)
			}
		}
	}
}

// collectArrivals merges the arrivals of four streams that share 1,000 requests per second for 10 s.
func collectArrivals(kind workload.Arrival) (times []time.Duration) {
	const streamCount = 4
	phase := &workload.Phase{DurationS: 10, BurstPeriodMs: 500}
	for index := range streamCount {
		process := newArrivalProcess(rand.New(rand.NewPCG(uint64(index), 0)), kind, phase, time.Hour,
			1000.0/streamCount, (float64(index)+0.5)/streamCount)
		for ; process.next != never; process.advance() {
			times = append(times, process.next-time.Hour)
		}
	}
	slices.Sort(times)
	return times
}

func TestArrivalProcesses(t *testing.T) {
	uniform, burst, poisson := collectArrivals(workload.ArrivalUniform), collectArrivals(workload.ArrivalBurst),
		collectArrivals(workload.ArrivalPoisson)
	if len(uniform) != 10_000 || len(burst) != 10_000 {
		t.Fatalf("there are %d uniform and %d burst arrivals, expected 10000", len(uniform), len(burst))
	}
	for index := range uniform {
		requireNear(t, "a uniform arrival in ms", uniform[index].Seconds()*1000, float64(index)+0.5, 0.001)
		requireNear(t, "a burst arrival in ms", burst[index].Seconds()*1000, float64(index/500*500), 0.001)
	}
	longGapCount := 0.0
	for index := 1; index < len(poisson); index++ {
		if poisson[index]-poisson[index-1] > time.Millisecond {
			longGapCount++
		}
	}
	requireNear(t, "the number of Poisson arrivals", float64(len(poisson)), 10_000, 400)
	requireNear(t, "the fraction of gaps above the mean", longGapCount/float64(len(poisson)), 1/math.E, 0.02)
}

func newTestStream(t testing.TB, streamIndex int, groups ...workload.Group) *stream {
	t.Helper()
	w := workload.Workload{
		Inventory: workload.Inventory{ShowCount: 3, SectionsPerShow: 100, SeatsPerSection: 1000},
		Traffic: workload.Traffic{
			EventsPerRequest: map[string]float64{"1": 1, "2": 1, "3": 1, "4": 1, "5": 1, "6": 1, "7": 1, "8": 1},
			OperationMix:     workload.OperationMix{Hold: 0.45, Confirm: 0.01, Release: 0.44, Lookup: 0.1},
			Skew:             workload.Skew{ZipfExponent: 0.9, HotSectionFraction: 0.05},
		},
	}
	assignment := &Assignment{
		Clients: workload.Clients{Count: 100, Groups: groups}, Layout: venue.NewLayout(w.Inventory, 5),
		Addresses: []string{"127.0.0.1:1"}, TotalStreamCount: 7,
	}
	s, err := newStream(assignment, Environment{}, streamIndex)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.loop.Close)
	s.distributeRequests(&workload.Phase{})
	w.Traffic.InvalidEventFraction = 0.1
	s.run.traffic = newTrafficCompiler(1, w.Inventory.ShowCount, w.Inventory.SectionsPerShow).compileTraffic(w.Traffic)
	return s
}

func TestStreamsPartitionClientsAndRate(t *testing.T) {
	var clientIndexes []uint32
	totalShare := 0.0
	for streamIndex := range 7 {
		s := newTestStream(t, streamIndex,
			workload.Group{ClientFraction: 0.03, RequestFraction: 0.9, MaxInFlight: 1},
			workload.Group{ClientFraction: 0.97, RequestFraction: 0.1, MaxInFlight: 1})
		totalShare += s.requestShare
		for index := range s.clients {
			c := &s.clients[index]
			clientIndexes = append(clientIndexes, c.index)
			if (c.index < 3) != (c.group == &s.groups[0]) {
				t.Errorf("client %d is in the wrong group", c.index)
			}
		}
	}
	requireNear(t, "the sum of the request shares", totalShare, 1, 1e-9)
	slices.Sort(clientIndexes)
	if len(clientIndexes) != 100 || len(slices.Compact(clientIndexes)) != 100 || clientIndexes[99] != 99 {
		t.Errorf("the clients are %v", clientIndexes)
	}
}

func TestRequestContent(t *testing.T) {
	s := newTestStream(t, 0, workload.Group{ClientFraction: 1, RequestFraction: 1, MaxInFlight: 1})
	c, layout := &s.clients[0], &s.assignment.Layout
	var expectedHolds []reservation.Event
	userData, reservationIDs := map[[32]byte]bool{}, map[reservation.ID]bool{}
	var eventCount, invalidCount, holdRequestCount int
	for range 5000 {
		r := c.drawRequest()
		if r.events[0].Operation == reservation.OperationHold {
			holdRequestCount++
			reservationIDs[r.events[0].ReservationID] = true
		}
		for index, event := range r.events {
			eventCount++
			userData[event.UserData] = true
			isConsuming := event.Operation == reservation.OperationRelease ||
				event.Operation == reservation.OperationConfirm
			switch isInvalid := r.invalidMask>>index&1 != 0; {
			case event.CustomerID != c.customerID ||
				(event.Seat >= layout.SeatsPerSection) != (isInvalid && !isConsuming):
				t.Fatalf("event %+v is wrong; invalid: %v", event, isInvalid)
			case isInvalid:
				invalidCount++
			case isConsuming:
				oldest := &expectedHolds[0]
				if event.ReservationID != oldest.ReservationID ||
					layout.GetSeatIndex(&event) != layout.GetSeatIndex(oldest) {
					t.Fatalf("event %+v does not consume the oldest hold %+v", event, oldest)
				}
				expectedHolds = expectedHolds[1:]
			case event.Operation == reservation.OperationHold:
				expectedHolds = append(expectedHolds, event)
				c.holds.push(newHold(&event, layout.GetSeatIndex(&event)))
			}
		}
		s.requests.release(r)
	}
	if len(userData) != eventCount || len(reservationIDs) != holdRequestCount {
		t.Errorf("%d events have %d user data values, and %d holds have %d IDs", eventCount, len(userData),
			holdRequestCount, len(reservationIDs))
	}
	requireNear(t, "the mean event count", float64(eventCount)/5000, 4.5, 0.15)
	requireNear(t, "the invalid fraction", float64(invalidCount)/float64(eventCount), 0.1, 0.01)
}

func TestIncompressibleEventsDifferInEveryFreeWord(t *testing.T) {
	s := newTestStream(t, 0, workload.Group{ClientFraction: 1, RequestFraction: 1, MaxInFlight: 1})
	s.run.traffic.HasIncompressibleEvents = true
	c, customerIDs := &s.clients[0], map[reservation.ID]reservation.ID{}
	var events []reservation.Event
	for range 1000 {
		r := c.drawRequest()
		events = append(events, r.events...)
		for index, event := range r.events {
			switch {
			case r.invalidMask>>index&1 != 0 || event.Operation == reservation.OperationLookup:
			case event.Operation == reservation.OperationHold:
				customerIDs[event.ReservationID] = event.CustomerID
				c.holds.push(newHold(&event, s.assignment.Layout.GetSeatIndex(&event)))
			case event.CustomerID != customerIDs[event.ReservationID]:
				t.Fatalf("event %+v does not have the customer of its hold", event)
			}
		}
	}
	encodedEvents, err := binary.Append(nil, binary.LittleEndian, events)
	if err != nil {
		t.Fatal(err)
	}
	// A 2-byte mask and 13 words: the other 3 must be zero. A tenth of the events are lookups, with 12.
	compressedSize := len(multibatch.AppendCompressedEvents(nil, encodedEvents))
	requireNear(t, "the compressed size of an event", float64(compressedSize)/float64(len(events)), 105.2, 1)
}

func TestTimerHeapPopsInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var heap timerHeap
	var expected []time.Duration
	for range 2000 {
		if len(heap) == 0 || random.IntN(5) < 3 {
			deadline := time.Duration(random.IntN(100))
			heap.push(sessionTimer{deadline: deadline})
			expected = append(expected, deadline)
			continue
		}
		slices.Sort(expected)
		if deadline := heap.pop().deadline; deadline != expected[0] {
			t.Fatalf("popped %v, expected %v", deadline, expected[0])
		}
		expected = expected[1:]
	}
}

func TestWatermarkWaitsForTheOldestRequest(t *testing.T) {
	var counter unrecordedCounter
	counter.advanceWatermark(time.Hour)
	oldest, newest := time.Hour+time.Second, time.Hour+2*time.Second
	counter.add(oldest)
	counter.add(newest)
	counter.remove(newest)
	watermark := counter.advanceWatermark(2 * time.Hour)
	if watermark > oldest || watermark <= oldest-watermarkSlotDuration {
		t.Errorf("the watermark is %v, expected just below %v", watermark, oldest)
	}
	counter.remove(oldest)
	if watermark := counter.advanceWatermark(2 * time.Hour); watermark <= 2*time.Hour-watermarkSlotDuration {
		t.Errorf("the watermark is %v although every request is recorded", watermark)
	}
}

func TestFloodingGroupHasItsOwnStreams(t *testing.T) {
	assignment := Assignment{
		Clients: workload.Clients{Count: 10,
			Groups: []workload.Group{{ClientFraction: 0.5}, {ClientFraction: 0.5}}},
		TotalStreamCount: 5, FloodStreamCount: 2, FloodGroupMask: 0b10,
	}
	for index, expected := range [][][]uint32{
		{{0, 3}, nil}, {{1, 4}, nil}, {{2}, nil}, {nil, {6, 8}}, {nil, {5, 7, 9}},
	} {
		if actual := assignment.listClients(index); !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("stream %d has the clients %v, expected %v", index, actual, expected)
		}
	}
}

func TestArrivalQueuesShareAPoolAndKeepTheirOrder(t *testing.T) {
	var segments blockPool[arrivalSegment]
	var expected [2]queue[arrival]
	queues, random := [2]arrivalQueue{{segments: &segments}, {segments: &segments}}, venue.NewRandom(1, 0)
	for step := range time.Duration(50_000) {
		index := random.DrawIndex(2)
		if queues[index].length == 0 || random.DrawBool(0.9-float64(step)/50_000) {
			queues[index].push(arrival{scheduled: step})
			expected[index].push(arrival{scheduled: step})
		} else if actual, oldest := queues[index].pop(), expected[index].pop(); actual != oldest {
			t.Fatalf("queue %d returned %v, expected %v", index, actual, oldest)
		}
	}
}
