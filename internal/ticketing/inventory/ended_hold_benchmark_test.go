package inventory

import (
	"fmt"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	checkoutsPerPrepare      = 60 // With one prepare per millisecond.
	checkoutSectionCount     = 8000
	checkoutTimeoutSeconds   = 20
	releaseDelayPrepareCount = 10_000
)

// checkoutLoad holds three best available seats per order. It releases 60% of the orders with an operation ID, and
// abandons the others.
type checkoutLoad struct {
	*harness
	prepareCount uint32
	events       []reservation.Event
	commands     []byte
	results      [2 * checkoutsPerPrepare]reservation.Result
}

func newCheckoutLoad(t testing.TB) *checkoutLoad {
	h := newLargeHarness(t, Limits{SeatCountCeiling: GetSeatCountCeiling(1 << 25)})
	h.machine.SetChangeRecording(false)
	h.expectOK(reservation.NewCreateShow(0, 0))
	for section := range uint32(checkoutSectionCount) {
		h.expectOK(reservation.NewCreateSection(0, section, 500))
	}
	return &checkoutLoad{harness: h}
}

// executePrepare returns the time that the machine has taken.
func (l *checkoutLoad) executePrepare(releaseDelay uint32) time.Duration {
	l.now, l.events = l.now+time.Millisecond, l.events[:0]
	for offset := range uint32(checkoutsPerPrepare) {
		id, section := l.makeDatedID(offset, 0), (l.prepareCount*checkoutsPerPrepare+offset)%checkoutSectionCount
		l.events = append(l.events, reservation.NewHoldBestAvailable(0, section, 3, id, id, checkoutTimeoutSeconds))
		if l.prepareCount >= releaseDelay && offset%5 < 3 {
			id = l.makeDatedID(offset, -time.Duration(releaseDelay)*time.Millisecond)
			l.events = append(l.events, reservation.NewReleaseReservation(id).WithOperationID(id))
		}
	}
	l.prepareCount++
	l.commands = l.machine.CompileBatch(l.commands[:0], eventview.ViewEventBytes(l.events))
	start := time.Now()
	l.machine.AdvanceTime(int64(l.now), wire.LatestRulesVersion)
	l.machine.BeginPrefetch(l.commands)
	l.machine.PrefetchAhead(0)
	l.machine.Execute(l.commands, eventview.ViewResultBytes(l.results[:len(l.events)]), false)
	duration := time.Since(start)
	l.requireSuccesses()
	return duration
}

func TestCheckoutsDoNotAllocate(t *testing.T) {
	load := newCheckoutLoad(t)
	if count := testing.AllocsPerRun(100, func() { load.executePrepare(0) }); count != 0 {
		t.Errorf("%v allocations per prepare, expected 0", count)
	}
}

// BenchmarkSustainedCheckouts executes one minute of logged time per iteration.
func BenchmarkSustainedCheckouts(b *testing.B) {
	const pageSize = recordsPerPage * (1 + unsafe.Sizeof(endedHoldRecord{}))
	load := newCheckoutLoad(b)
	var durations []time.Duration
	var mebibytesByMinute []int
	header := load.machine.endedHolds.header.get(0)
	for b.Loop() {
		for range 60_000 {
			durations = append(durations, load.executePrepare(releaseDelayPrepareCount))
		}
		mebibytesByMinute = append(mebibytesByMinute, int(header.PageEnd)*int(pageSize)>>20)
	}
	b.Log("MiB of pages by minute:", mebibytesByMinute)
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs/prepare")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs/prepare")
	b.ReportMetric(float64(header.PageEnd)*float64(pageSize)/float64(header.Counts.RecordCount), "B/record")
	b.ReportMetric(float64(header.Counts.RecordCount), "records")
	b.ReportMetric(float64(load.machine.header.get(0).TicketEnd), "tickets")
}

// BenchmarkSustainedReleases executes one minute of logged time per iteration. Its rates are those of the releases
// in the workloads soak, on_sale at 750,000 requests per second, and pipelined. Each hold lasts for one second.
func BenchmarkSustainedReleases(b *testing.B) {
	const pageSize = recordsPerPage * (1 + unsafe.Sizeof(endedHoldRecord{}))
	for _, releasesPerPrepare := range []uint32{170, 330, 1100} {
		b.Run(fmt.Sprintf("rate=%d", 1000*releasesPerPrepare), func(b *testing.B) {
			load := newCheckoutLoad(b)
			var durations []time.Duration
			var mebibytesByMinute []int
			for b.Loop() {
				for range 60_000 {
					durations = append(durations, load.executeReleases(releasesPerPrepare))
				}
				pageCount := load.machine.endedHolds.header.get(0).PageEnd
				mebibytesByMinute = append(mebibytesByMinute, int(pageCount)*int(pageSize)>>20)
			}
			b.Log("MiB of pages by minute:", mebibytesByMinute)
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs/prepare")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs/prepare")
			if date := load.machine.currentDates.ForgottenBefore; date != 0 {
				b.ReportMetric(float64(load.machine.getCurrentDate()-date), "remembered-s")
			}
		})
	}
}

// executeReleases executes a prepare with count holds of a named seat, and the releases of those of a second ago.
func (l *checkoutLoad) executeReleases(count uint32) time.Duration {
	const delayPrepareCount, ordersPerRequest = 1000, 10
	l.now += time.Millisecond
	start := time.Now()
	l.machine.AdvanceTime(int64(l.now), wire.LatestRulesVersion)
	duration := time.Since(start)
	for first := uint32(0); first < count; first += ordersPerRequest {
		l.events = l.events[:0]
		for offset := first; offset < first+ordersPerRequest; offset++ {
			seatIndex, id := l.prepareCount%delayPrepareCount*count+offset, l.makeDatedID(offset, 0)
			seat := selectSeats(seatIndex/500, seatIndex%500, 1)
			if l.prepareCount >= delayPrepareCount {
				l.events = append(l.events, reservation.NewRelease(seat, l.makeDatedID(offset, -time.Second)))
			}
			l.events = append(l.events, reservation.NewHold(seat, id, id, checkoutTimeoutSeconds))
		}
		l.commands = l.machine.CompileBatch(l.commands[:0], eventview.ViewEventBytes(l.events))
		start = time.Now()
		l.machine.BeginPrefetch(l.commands)
		l.machine.PrefetchAhead(0)
		l.machine.Execute(l.commands, eventview.ViewResultBytes(l.results[:len(l.events)]), false)
		duration += time.Since(start)
		l.requireSuccesses()
	}
	l.prepareCount++
	return duration
}

func (l *checkoutLoad) requireSuccesses() {
	for index := range l.events {
		if status := l.results[index].Status; status != reservation.StatusOK {
			l.Fatalf("prepare %d: %v has status %v, expected ok", l.prepareCount, l.events[index].Operation, status)
		}
	}
}
