package operations_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

// lifecycleSeatsPerSection lasts for 10 minutes at loadInterval.
const lifecycleSeatsPerSection = 300_000

// lifecycleWorkload keeps its acknowledgements across the clusters of a lifecycle.
type lifecycleWorkload interface {
	initializeState(d *deployment)
	startClients(d *deployment)
	waitForProgress()
	stopClients()
	// requireAcknowledgedData checks the requests that were acknowledged before the call.
	requireAcknowledgedData(d *deployment)
	// recordPrune exempts the events of the current history up to lastOp from later checks.
	recordPrune(lastOp uint64)
	// recordExpiry is recordPrune for all histories.
	recordExpiry(lastOp uint64)
}

// recordingLoad runs clients and keeps one Record per acknowledged request. Only stopClients may fail a request.
type recordingLoad[Record any] struct {
	t       *testing.T
	cancel  context.CancelFunc
	clients sync.WaitGroup
	mutex   sync.Mutex
	records []Record
}

func (l *recordingLoad[Record]) runClients(
	t *testing.T, connect func(clientIndex uint32) (sendRequest func(context.Context) (Record, error)),
) {
	ctx, cancel := context.WithCancel(t.Context())
	l.t, l.cancel = t, cancel
	t.Cleanup(l.stopClients)
	for clientIndex := range uint32(loadClientCount) {
		sendRequest := connect(clientIndex)
		l.clients.Go(func() {
			for ticks := time.Tick(loadInterval); ctx.Err() == nil; <-ticks {
				record, err := sendRequest(ctx)
				if err != nil {
					if ctx.Err() == nil {
						t.Errorf("a request of client %d failed: %v", clientIndex, err)
					}
					return
				}
				l.addRecord(record)
			}
		})
	}
}

func (l *recordingLoad[Record]) addRecord(record Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records = append(l.records, record)
}

func (l *recordingLoad[Record]) getRecords() []Record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.records)
}

func (l *recordingLoad[Record]) waitForProgress() {
	expectedCount := len(l.getRecords()) + 400
	waitUntil(l.t, func() error {
		if count := len(l.getRecords()); count < expectedCount {
			return fmt.Errorf("%d requests are acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (l *recordingLoad[Record]) stopClients() {
	l.cancel()
	l.clients.Wait()
}

// saleWorkload sells the seats of one section per client.
type saleWorkload struct {
	recordingLoad[reservation.Seats]
	nextSeats [loadClientCount]uint32
}

func (*saleWorkload) initializeState(d *deployment) {
	events := []reservation.Event{reservation.NewCreateShow(loadShow, 0)}
	for section := range uint32(loadClientCount) {
		events = append(events, reservation.NewCreateSection(loadShow, section, lifecycleSeatsPerSection))
	}
	_, err := d.connectClient("admin").ApplyAll(d.t.Context(), events...)
	require.NoError(d.t, err)
}

func (*saleWorkload) recordPrune(uint64) {}

func (*saleWorkload) recordExpiry(uint64) {}

func (w *saleWorkload) startClients(d *deployment) {
	d.runCommand(0, "sale", "open", "--show", strconv.Itoa(loadShow))
	w.runClients(d.t, func(section uint32) func(context.Context) (reservation.Seats, error) {
		session := d.connectClient("sales")
		return func(ctx context.Context) (reservation.Seats, error) {
			seats := reservation.Seats{Show: loadShow, Section: section, Seat: w.nextSeats[section], Quantity: 1}
			w.nextSeats[section]++
			id := getReservationID(section, seats.Seat)
			_, err := session.ApplyAll(ctx, reservation.NewHold(seats, id, id, 3600), reservation.NewConfirm(seats, id))
			return seats, err
		}
	})
}

func (w *saleWorkload) requireAcknowledgedData(d *deployment) {
	session, sales := d.connectClient("admin"), w.getRecords()
	var lookups sync.WaitGroup
	for chunk := range slices.Chunk(sales, 64) {
		lookups.Go(func() {
			var events []reservation.Event
			for _, seats := range chunk {
				events = append(events, reservation.NewLookup(loadShow, seats.Section, seats.Seat))
			}
			results, err := session.ApplyAll(d.t.Context(), events...)
			if err != nil {
				d.t.Errorf("look up the sales from %+v: %v", chunk[0], err)
				return
			}
			for index, seats := range chunk {
				result, expectedID := results[index], getReservationID(seats.Section, seats.Seat)
				if result.State != reservation.SeatSold || result.ReservationID != expectedID {
					d.t.Errorf("the lookup of %+v returned %+v, expected a sale to %v", seats, result, expectedID)
					return
				}
			}
		})
	}
	lookups.Wait()
	d.t.Logf("checked %d sales", len(sales))
}

// eventRecord is an acknowledged event, and a line of the output of tail.
type eventRecord struct {
	Offset   logclient.Offset `json:"offset"`
	Sequence uint64           `json:"sequence"`
	Text     string           `json:"text"`
}

// eventWorkload appends events with unique texts.
type eventWorkload struct {
	recordingLoad[eventRecord]
	eventCount atomic.Uint64
	// prunedOps is indexed by logclient.Offset.Cluster.
	prunedOps map[[4]byte]uint64
}

func (w *eventWorkload) initializeState(*deployment) { w.prunedOps = map[[4]byte]uint64{} }

func (w *eventWorkload) recordPrune(lastOp uint64) {
	records := w.getRecords()
	w.prunedOps[records[len(records)-1].Offset.Cluster] = lastOp
}

func (w *eventWorkload) recordExpiry(lastOp uint64) {
	for _, record := range w.getRecords() {
		w.prunedOps[record.Offset.Cluster] = lastOp
	}
}

func (w *eventWorkload) startClients(d *deployment) {
	w.runClients(d.t, func(uint32) func(context.Context) (eventRecord, error) { return w.connectAppender(d) })
}

func (w *eventWorkload) connectAppender(d *deployment) func(context.Context) (eventRecord, error) {
	session := d.connectEventLog()
	d.t.Cleanup(func() { _ = session.Shutdown(d.t.Context()) }) // Close would wait for the stopped cluster.
	return func(ctx context.Context) (eventRecord, error) {
		var event eventlog.Event
		text := fmt.Sprintf("event %0100d", w.eventCount.Add(1))
		copy(event[:], text)
		positions, err := session.Append(ctx, event)
		if err != nil {
			return eventRecord{}, err
		}
		return eventRecord{positions[0].Offset, positions[0].Sequence, text}, nil
	}
}

// requireAcknowledgedData first appends an event, whose sequence is a duplicate if a restore has omitted one.
func (w *eventWorkload) requireAcknowledgedData(d *deployment) {
	newest, err := w.connectAppender(d)(d.t.Context())
	require.NoError(d.t, err)
	w.addRecord(newest)
	records, recordsByHistory := w.getRecords(), map[[4]byte][]eventRecord{}
	slices.SortFunc(records, func(a, b eventRecord) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for index, record := range records {
		if index > 0 && record.Sequence == records[index-1].Sequence {
			d.t.Fatalf("%+v and %+v have the same sequence", records[index-1], record)
		}
		if history := record.Offset.Cluster; record.Offset.Op > w.prunedOps[history] {
			recordsByHistory[history] = append(recordsByHistory[history], record)
		}
	}
	d.waitUntilCommitsAreArchived()
	for _, expected := range recordsByHistory {
		d.requireTailRecords(expected, "--archive", d.cluster.GetArchiveRoots()[0], expectAnyOpFlag)
	}
	d.requireTailRecords(recordsByHistory[newest.Offset.Cluster])
	d.t.Logf("checked %d events", len(records))
}

func (d *deployment) requireTailRecords(expected []eventRecord, flags ...string) {
	output := d.runCommand(0, append([]string{"tail", "--from", expected[0].Offset.String()}, flags...)...)
	isPrinted := map[eventRecord]bool{}
	for line := range strings.Lines(output) {
		var record eventRecord
		if json.Unmarshal([]byte(line), &record) != nil {
			continue // The output includes standard error.
		}
		if isPrinted[record] {
			d.t.Fatalf("tail %q prints %+v twice", flags, record)
		}
		isPrinted[record] = true
	}
	for _, record := range expected {
		if !isPrinted[record] {
			d.t.Fatalf("the %d events of tail %q lack %+v", len(isPrinted), flags, record)
		}
	}
}
