package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	independentShapeName = "independent"
	pipelinedShapeName   = "pipelined"
	// rejectionBackoff is the mean delay after a rejected request.
	rejectionBackoff = 100 * time.Millisecond
	// drainTimeout bounds the wait for requests in flight after the window.
	drainTimeout    = 20 * time.Second
	payloadPoolSize = 16 << 20
)

var errInvalidAcknowledgement = errors.New("invalid acknowledgement")

// shape is a client topology and an event size.
type shape struct {
	Name            string `json:"shape"`
	ConnectionCount int    `json:"connection_count"`
	InFlightCount   int    `json:"in_flight_per_connection"`
	EventSize       int    `json:"event_size,omitempty"`
}

// measurement covers the requests acknowledged inside the window, except
// RejectionCount, FirstRejection and CheckedCount, which cover the whole run.
type measurement struct {
	RequestsPerSecond float64 `json:"requests_per_s"`
	LatencyP50Ms      float64 `json:"latency_p50_ms,omitempty"`
	LatencyP99Ms      float64 `json:"latency_p99_ms,omitempty"`
	ServerCores       float64 `json:"server_cores,omitempty"`
	DriverCores       float64 `json:"driver_cores,omitempty"`
	CheckedCount      int     `json:"checked_count,omitempty"`
	RejectionCount    int     `json:"rejection_count,omitempty"`
	FirstRejection    string  `json:"first_rejection,omitempty"`
}

// loadRun is one closed-loop run: each worker keeps one request in flight.
type loadRun struct {
	payloadPool []byte
	eventSize   int
	isMeasuring atomic.Bool
	isStopping  atomic.Bool
}

// workerRecord is what one worker observed.
type workerRecord struct {
	positions      []uint64
	latencies      []time.Duration
	rejectionCount int
	firstRejection error
}

// runLoad drives the cluster, whose replicas are serverProcessIDs, and checks
// every acknowledgement.
func runLoad(
	ctx context.Context, client driver, clientShape shape, serverProcessIDs []int, options *options,
) (measurement, error) {
	connections, err := openConnections(ctx, client, clientShape)
	defer closeConnections(connections)
	if err != nil {
		return measurement{}, err
	}
	run := &loadRun{payloadPool: make([]byte, payloadPoolSize), eventSize: clientShape.EventSize}
	_, _ = rand.NewChaCha8([32]byte{}).Read(run.payloadPool) // It never fails.

	loadContext, cancelLoad := context.WithCancelCause(ctx)
	defer cancelLoad(nil)
	records := make([]workerRecord, clientShape.ConnectionCount*clientShape.InFlightCount)
	var workers sync.WaitGroup
	startWorker := func(work func(context.Context) error) {
		workers.Go(func() {
			// A context per worker avoids contention on one Done channel.
			workerContext, cancelWorker := context.WithCancel(loadContext)
			defer cancelWorker()
			if err := work(workerContext); err != nil {
				cancelLoad(err)
			}
		})
	}
	for connectionIndex, target := range connections {
		firstIndex := connectionIndex * clientShape.InFlightCount
		ownRecords := records[firstIndex:][:clientShape.InFlightCount]
		if ordered, isOrdered := target.(orderedConnection); isOrdered {
			startWorker(func(ctx context.Context) error {
				return run.runPipeline(ctx, ordered, uint64(firstIndex), ownRecords)
			})
			continue
		}
		for index := range ownRecords {
			startWorker(func(ctx context.Context) error {
				return run.runWorker(ctx, target, uint32(firstIndex+index), &ownRecords[index])
			})
		}
	}
	result, windowDuration, err := run.measureWindow(loadContext, serverProcessIDs, options)
	run.isStopping.Store(true)
	drainTimer := time.AfterFunc(drainTimeout, func() {
		cancelLoad(fmt.Errorf("requests are unanswered %v after the window", drainTimeout))
	})
	workers.Wait()
	drainTimer.Stop()
	if err == nil {
		err = context.Cause(loadContext)
	}
	if err != nil {
		return measurement{}, err
	}
	countContext, cancelCount := context.WithTimeout(ctx, drainTimeout)
	defer cancelCount()
	committedCount, err := client.countCommitted(countContext)
	if err != nil {
		return measurement{}, fmt.Errorf("count committed requests: %w", err)
	}
	err = summarizeRecords(records, committedCount, windowDuration, &result)
	return result, err
}

// openConnections leaves nil entries in its result when it returns an error.
func openConnections(ctx context.Context, client driver, clientShape shape) ([]connection, error) {
	connectionCount := clientShape.ConnectionCount
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	connections := make([]connection, connectionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for index := 0; index < connectionCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			opened, err := client.openConnection(ctx, index, clientShape.InFlightCount)
			if err != nil {
				return fmt.Errorf("open connection %d of %d: %w", index, connectionCount, err)
			}
			connections[index] = opened
			return nil
		})
	}
	err := group.Wait()
	if err == nil && slices.Contains(connections, nil) {
		err = fmt.Errorf("open %d connections: %w", connectionCount, context.Cause(ctx))
	}
	return connections, err
}

func closeConnections(connections []connection) {
	var group sync.WaitGroup
	for _, opened := range connections {
		if opened != nil {
			group.Go(opened.close)
		}
	}
	group.Wait()
}

func (r *loadRun) runWorker(ctx context.Context, target connection, workerIndex uint32, record *workerRecord) error {
	random := rand.New(rand.NewPCG(1, uint64(workerIndex)))
	for sequence := uint32(1); !r.isStopping.Load() && ctx.Err() == nil; sequence++ {
		payload, startTime := r.drawPayload(random), time.Now()
		position, err := target.submitRequest(ctx, requestID{workerIndex, sequence}, payload)
		if errors.Is(err, errInvalidAcknowledgement) {
			return err
		}
		r.recordOutcome(record, startTime, position, err)
		if err != nil {
			time.Sleep(drawBackoff(random))
		}
	}
	return nil
}

// runPipeline replaces one runWorker for each of records. It answers all replies of one read with one write.
func (r *loadRun) runPipeline(
	ctx context.Context, target orderedConnection, seed uint64, records []workerRecord,
) error {
	defer context.AfterFunc(ctx, target.close)()
	random := rand.New(rand.NewPCG(1, seed))
	payloads, startTimes := make([][]byte, len(records)), make([]time.Time, len(records))
	queueRequest := func(index int) {
		payloads[index], startTimes[index] = r.drawPayload(random), time.Now()
		target.queueRequest(payloads[index])
	}
	for index := range records {
		queueRequest(index)
	}
	inFlightCount := len(records)
	for index := 0; inFlightCount > 0 && ctx.Err() == nil; index = (index + 1) % len(records) {
		position, err := target.receiveReply(payloads[index])
		if errors.Is(err, errInvalidAcknowledgement) {
			return err
		}
		r.recordOutcome(&records[index], startTimes[index], position, err)
		if err != nil { // The delay applies to all requests of the connection.
			time.Sleep(drawBackoff(random) / time.Duration(len(records)))
		}
		if r.isStopping.Load() {
			inFlightCount--
		} else {
			queueRequest(index)
		}
	}
	return nil
}

func (r *loadRun) drawPayload(random *rand.Rand) []byte {
	offset := random.IntN(len(r.payloadPool) - maxPayloadSize)
	return r.payloadPool[offset : offset+r.eventSize*(1+random.IntN(maxEventCount))]
}

func drawBackoff(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(2 * rejectionBackoff)))
}

func (r *loadRun) recordOutcome(record *workerRecord, startTime time.Time, position uint64, rejection error) {
	if rejection != nil {
		record.rejectionCount++
		if record.firstRejection == nil {
			record.firstRejection = rejection
		}
		return
	}
	record.positions = append(record.positions, position)
	if r.isMeasuring.Load() {
		record.latencies = append(record.latencies, time.Since(startTime))
	}
}

// measureWindow waits for the warm-up and the window, and fills in the CPU use.
func (r *loadRun) measureWindow(
	ctx context.Context, serverProcessIDs []int, options *options,
) (measurement, time.Duration, error) {
	if err := sleepFor(ctx, options.warmupDuration); err != nil {
		return measurement{}, 0, err
	}
	serverStart, serverStartErr := readCPUSeconds(serverProcessIDs...)
	driverStart, driverStartErr := readCPUSeconds(os.Getpid())
	startTime := time.Now()
	r.isMeasuring.Store(true)
	sleepErr := sleepFor(ctx, options.windowDuration)
	r.isMeasuring.Store(false)
	elapsed := time.Since(startTime)
	serverEnd, serverEndErr := readCPUSeconds(serverProcessIDs...)
	driverEnd, driverEndErr := readCPUSeconds(os.Getpid())
	return measurement{
		ServerCores: (serverEnd - serverStart) / elapsed.Seconds(),
		DriverCores: (driverEnd - driverStart) / elapsed.Seconds(),
	}, elapsed, errors.Join(sleepErr, serverStartErr, driverStartErr, serverEndErr, driverEndErr)
}

// summarizeRecords checks that each worker's positions increase, that no two
// requests share a position and that committedCount matches the
// acknowledgements. A rejected request may or may not have been committed.
func summarizeRecords(
	records []workerRecord, committedCount uint64, windowDuration time.Duration, result *measurement,
) error {
	var positions []uint64
	var latencies []time.Duration
	for workerIndex, record := range records {
		if !slices.IsSorted(record.positions) {
			return fmt.Errorf("%w: the positions of worker %d decrease", errInvalidAcknowledgement, workerIndex)
		}
		positions = append(positions, record.positions...)
		latencies = append(latencies, record.latencies...)
		result.RejectionCount += record.rejectionCount
		if result.FirstRejection == "" && record.firstRejection != nil {
			result.FirstRejection = record.firstRejection.Error()
		}
	}
	result.CheckedCount = len(positions)
	slices.Sort(positions)
	if distinctCount := len(slices.Compact(positions)); distinctCount != result.CheckedCount {
		return fmt.Errorf("%w: %d acknowledgements have %d distinct positions", errInvalidAcknowledgement,
			result.CheckedCount, distinctCount)
	}
	if committedCount < uint64(result.CheckedCount) ||
		committedCount > uint64(result.CheckedCount+result.RejectionCount) {
		return fmt.Errorf("%w: %d requests are committed, but %d were acknowledged and %d rejected",
			errInvalidAcknowledgement, committedCount, result.CheckedCount, result.RejectionCount)
	}
	if len(latencies) == 0 {
		return fmt.Errorf("no request was acknowledged in the window of %v; first rejection: %q", windowDuration,
			result.FirstRejection)
	}
	slices.Sort(latencies)
	result.RequestsPerSecond = float64(len(latencies)) / windowDuration.Seconds()
	result.LatencyP50Ms = latencies[len(latencies)/2].Seconds() * 1000
	result.LatencyP99Ms = latencies[len(latencies)*99/100].Seconds() * 1000
	return nil
}
