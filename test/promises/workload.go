package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/reservation"
)

// recoveryTimeout bounds every wait for something that must happen.
const recoveryTimeout = 90 * time.Second

func waitUntil(ctx context.Context, description string, isSatisfied func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for !isSatisfied() {
		if !sleepFor(ctx, 20*time.Millisecond) {
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		}
	}
	return nil
}

// sleepFor reports whether ctx outlasted duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// workload runs the clients of one run and records what they observe.
type workload struct {
	options    options
	endpoints  atomic.Pointer[endpoints]
	isEventLog bool
	show       uint32
	startTime  time.Time
	owners     ownerTable
	orders     orderTable

	httpCallerCount    atomic.Int64
	generatorCount     atomic.Uint64
	acknowledgedCounts []atomic.Int64 // Per Go client.
	expiredCount       atomic.Int64   // Requests that failed with ErrSessionExpired.
	dropsReplies       atomic.Bool
	// isForkPending is set while a fork may lose the requests that are acknowledged.
	isForkPending atomic.Bool
	// acknowledgedStartTime is the submission time of the request that was acknowledged last.
	acknowledgedStartTime atomic.Int64
	// pendingEndReaderCount counts the calls of readToEndRepeatedly that have had no complete read yet.
	pendingEndReaderCount atomic.Int64

	loadContext, consumerContext context.Context
	stopLoad, stopConsumers      context.CancelFunc
	load, consumers              sync.WaitGroup
	// isPausePending makes restricted clients set request.MayMeetPause.
	isPausePending atomic.Bool

	mutex   sync.Mutex
	history record
}

func (w *workload) getTime() time.Duration { return time.Since(w.startTime) }

func (w *workload) updateRecord(update func(history *record)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(&w.history)
}

func (w *workload) addFailure(err error) {
	w.updateRecord(func(history *record) { history.Failures = append(history.Failures, err.Error()) })
}

func (w *workload) addRequest(sent *request) {
	w.updateRecord(func(history *record) { history.Requests = append(history.Requests, sent) })
}

func (w *workload) newGenerator() *generator {
	return &generator{rand.New(rand.NewPCG(w.options.seed, w.generatorCount.Add(1))), w.show, &w.owners, w.isEventLog,
		w.getMaxEventCount(), w.options.releasePath != ""}
}

// getMaxEventCount leaves room for the marker, and for the event of prependSaleOpening.
func (w *workload) getMaxEventCount() int {
	switch {
	case w.isEventLog:
		return client.MaxEventCount
	case w.options.opensSales:
		return client.MaxEventCount - 3
	}
	return client.MaxEventCount - 2
}

// lossyConnection loses replies that the cluster has already sent.
type lossyConnection struct {
	net.Conn
	dropsReplies *atomic.Bool
}

// Read discards some of the data and closes the connection while dropsReplies is set.
func (c lossyConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.dropsReplies.Load() && rand.IntN(8) == 0 {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return byteCount, err
}

func (w *workload) dialConnection(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return lossyConnection{connection, &w.dropsReplies}, nil
}

func (w *workload) getClientConfig() client.Config {
	target := w.endpoints.Load()
	config := client.Config{
		Addresses: target.clientAddresses, CredentialFile: target.credentialFile, RequestTimeout: recoveryTimeout,
	}
	if !w.options.usesDatagrams {
		config.Transport = client.TransportTCP
	}
	return config
}

// getWriterConfig gives one writer in 4 a TCP connection that can lose replies, and one in 8 only UDP.
func (w *workload) getWriterConfig(clientIndex int) client.Config {
	config := w.getClientConfig()
	if clientIndex%4 == 2 {
		config.Dial = w.dialConnection
	} else if clientIndex%8 == 3 && w.options.usesDatagrams {
		config.Transport = client.TransportUDP
	}
	return config
}

// startWorkload starts the consumers and the load. After an error nothing runs.
func startWorkload(ctx context.Context, settings options, target *endpoints) (*workload, error) {
	w := &workload{options: settings, show: 1<<31 | rand.Uint32(), startTime: time.Now(),
		acknowledgedCounts: make([]atomic.Int64, settings.clientCount)}
	w.endpoints.Store(target)
	w.isEventLog = target.Application == eventlog.ApplicationName
	w.history.StartTime, w.history.IsEventLog = w.startTime, w.isEventLog
	if target.credentialFile != "" {
		w.history.DefaultCredential = "admin"
	}
	from, err := w.prepareApplication(ctx)
	if err != nil {
		return nil, err
	}
	w.startConsumers(ctx, from)

	ctx, w.stopLoad = context.WithCancel(ctx)
	w.loadContext = ctx
	rate := float64(settings.requestRate) / float64(settings.clientCount)
	for clientIndex := range settings.clientCount {
		events := w.newGenerator()
		w.startWriter(writer{w.getWriterConfig(clientIndex), clientIndex, rate, events, func() *request {
			return &request{Events: events.drawRequest(true)}
		}})
	}
	for range 3 {
		readEvents, httpEvents := w.newGenerator(), w.newGenerator()
		w.load.Go(func() { w.runHTTPClient(ctx, httpEvents) })
		if !w.isEventLog {
			w.load.Go(func() { w.runReader(ctx, readEvents) })
		}
	}
	for _, events := range []*generator{w.newGenerator(), w.newGenerator()} {
		w.load.Go(func() { w.runRedeliverer(ctx, events) })
		if !w.isEventLog {
			w.load.Go(func() { w.readSeatMaps(ctx) })
		}
	}
	if !w.isEventLog && settings.releasePath == "" {
		w.startVenueLoad()
	}
	return w, nil
}

func (w *workload) startVenueLoad() {
	w.startVenueClients(w.getClientConfig(), "", w.endpoints.Load().token)
	events := w.newGenerator()
	w.load.Go(func() { w.readReplicaState(w.loadContext, events) })
}

// openVenue adds the venue, and payments with operation IDs, to a run that has begun without them.
func (w *workload) openVenue(ctx context.Context) error {
	admin, err := client.Connect(ctx, w.getClientConfig())
	if err != nil {
		return err
	}
	defer admin.Close()
	if err = createVenue(ctx, admin, w.getVenueShow()); err == nil {
		w.startVenueLoad()
		events := w.newGenerator()
		events.usesOldRules = false
		w.load.Go(func() { w.runRedeliverer(w.loadContext, events) })
	}
	return err
}

// startVenueClients starts a Go client and an HTTP client. credential is as in request.
func (w *workload) startVenueClients(config client.Config, credential, token string) {
	events, httpEvents := w.newVenueGenerator(credential), w.newVenueGenerator(credential)
	events.changesSeats = credential == ""
	w.startWriter(writer{config, w.newClientIndex(), venueRequestRate, events.generator, events.drawVenueRequest})
	w.load.Go(func() { w.runVenueHTTPClient(w.loadContext, httpEvents, token) })
}

// prepareApplication creates the shows of a ticketing run, and returns the offset at which the record's feed starts.
func (w *workload) prepareApplication(ctx context.Context) (client.Offset, error) {
	config := w.getSubscribeConfig(allReplicas, client.Offset{}, client.StartLatest)
	if w.isEventLog {
		subscription, err := eventlog.Subscribe(ctx, config)
		if err != nil {
			return client.Offset{}, err
		}
		defer subscription.Close()
		return subscription.GetStartOffset(), nil
	}
	admin, err := client.Connect(ctx, w.getClientConfig())
	if err != nil {
		return client.Offset{}, err
	}
	defer admin.Close()
	subscription, err := client.Subscribe(ctx, config)
	if err != nil {
		return client.Offset{}, err
	}
	defer subscription.Close()
	_, err = admin.ApplyAll(ctx, reservation.NewCreateShow(w.show, 0),
		reservation.NewCreateSection(w.show, seatedSection, seatCount),
		reservation.NewCreatePool(w.show, poolSection, poolCapacity),
		reservation.NewCreatePool(w.show, markerSection, reservation.MaxPoolCapacity), newMarkerClass(w.show))
	if err != nil {
		return client.Offset{}, fmt.Errorf("create show %d: %w", w.show, err)
	}
	if w.options.releasePath == "" {
		if err := createVenue(ctx, admin, w.getVenueShow()); err != nil {
			return client.Offset{}, err
		}
	}
	firstBatch, err := subscription.Receive(ctx)
	return firstBatch.NextOffset, err
}

// submitRequest records a request before it is sent, and returns the function that waits for its outcome.
func (w *workload) submitRequest(
	ctx context.Context, session writeSession, clientIndex int, events []reservation.Event,
) func() error {
	return w.submitRecorded(ctx, session, &request{Client: clientIndex, Events: events})
}

func (w *workload) submitRecorded(ctx context.Context, session writeSession, sent *request) func() error {
	sent.Start = w.getTime()
	w.addRequest(sent)
	waitForResponse := session.submitEvents(ctx, sent)
	return func() error {
		err := waitForResponse()
		sent.End, sent.Outcome = w.getTime(), classifyError(err)
		sent.setError(err)
		if err == nil {
			w.acknowledgedStartTime.Store(int64(sent.Start))
		}
		if errors.Is(err, client.ErrSessionExpired) {
			w.expiredCount.Add(1)
		}
		if sent.IsInVenue {
			w.orders.learnOrders(sent)
		} else {
			w.owners.learnOwners(sent.Events, sent.Results)
		}
		return err
	}
}

func classifyError(err error) outcome {
	isNotApplied, isUnknown := errors.Is(err, client.ErrNotApplied), errors.Is(err, client.ErrOutcomeUnknown)
	switch {
	case err == nil:
		return outcomeAcknowledged
	case isNotApplied == isUnknown, errors.Is(err, client.ErrInvalidReply):
		return outcomeUnclassified
	case isNotApplied:
		return outcomeNotApplied
	}
	return outcomeUnknown
}

// writer describes a Go client that writes.
type writer struct {
	config      client.Config
	clientIndex int
	requestRate float64
	events      *generator
	drawRequest func() *request
}

func (w *workload) startWriter(settings writer) {
	w.load.Go(func() { w.runWriter(w.loadContext, settings) })
}

// runWriter submits pipelined bursts without waiting for replies. Some timeouts are so short that
// requests are abandoned in the queue and in flight.
func (w *workload) runWriter(ctx context.Context, settings writer) {
	clientIndex, events := settings.clientIndex, settings.events
	session, err := w.newSession(settings.config)
	if err != nil {
		w.addFailure(err)
		return
	}
	defer session.Close()
	var pending sync.WaitGroup
	defer pending.Wait()
	const meanBurstSize = 4
	meanPause := time.Duration(float64(time.Second*meanBurstSize) / settings.requestRate)
	for sleepFor(ctx, time.Duration(events.Int64N(int64(2*meanPause)+1))) {
		for range 1 + events.IntN(2*meanBurstSize-1) {
			timeout := 3 * time.Second
			if events.IntN(10) == 0 {
				timeout = time.Microsecond << events.IntN(20)
			}
			requestContext, cancel := context.WithTimeout(ctx, timeout)
			sent := settings.drawRequest()
			sent.Client = clientIndex
			waitForOutcome := w.submitRecorded(requestContext, session, sent)
			pending.Go(func() {
				defer cancel()
				if waitForOutcome() == nil && clientIndex < len(w.acknowledgedCounts) {
					w.acknowledgedCounts[clientIndex].Add(1)
				}
			})
		}
	}
}

func (w *workload) addRead(start time.Duration, seat uint32, result reservation.Result) {
	read := seatRead{start, w.getTime(), seat, result.State, result.ReservationID}
	w.updateRecord(func(history *record) { history.Reads = append(history.Reads, read) })
}

func (w *workload) runReader(ctx context.Context, events *generator) {
	config := w.getClientConfig()
	config.RequestTimeout = 300 * time.Millisecond
	session, err := client.New(config)
	if err != nil {
		w.addFailure(err)
		return
	}
	defer session.Close()
	for sleepFor(ctx, 2*time.Millisecond) {
		start, seat := w.getTime(), events.drawSeat()
		if result, err := session.Lookup(ctx, w.show, seatedSection, seat); err == nil {
			w.addRead(start, seat, result)
		} else if client.GetRejectionStatus(err) != 0 {
			w.addFailure(fmt.Errorf("lookup of seat %d: %w", seat, err))
		}
	}
}

// waitForProgress returns when every Go client has new acknowledgements and the feed has followed.
func (w *workload) waitForProgress(ctx context.Context) error {
	if err := w.waitForClients(ctx); err != nil {
		return err
	}
	return w.waitForFeed(ctx, nil)
}

func (w *workload) waitForClients(ctx context.Context) error {
	for clientIndex := range w.acknowledgedCounts {
		count := &w.acknowledgedCounts[clientIndex]
		initialCount := count.Load()
		err := waitUntil(ctx, fmt.Sprintf("client %d is served", clientIndex), func() bool {
			return count.Load() > initialCount
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForFeed submits one request from a new session, and waits until the feed has delivered all of it.
func (w *workload) waitForFeed(ctx context.Context, events []reservation.Event) error {
	session, err := w.newSession(w.getClientConfig())
	if err != nil {
		return err
	}
	defer session.Close()
	events = w.newGenerator().addMarker(events)
	var scannedCount, rewindCount int
	w.updateRecord(func(history *record) { scannedCount, rewindCount = len(history.Feed), history.RewindCount })
	if err := w.submitRequest(ctx, session, w.newClientIndex(), events)(); err != nil {
		return fmt.Errorf("request from a new session: %w", err)
	}
	return waitUntil(ctx, "the feed delivers an acknowledged request", func() (isDelivered bool) {
		w.updateRecord(func(history *record) {
			if history.RewindCount != rewindCount {
				scannedCount, rewindCount = 0, history.RewindCount
			}
			isDelivered = slices.ContainsFunc(history.Feed[scannedCount:], func(change client.Change) bool {
				return change.Event.ReservationID == events[0].ReservationID && w.isRequestEnd(change)
			})
			scannedCount = len(history.Feed)
		})
		return isDelivered
	})
}

func (w *workload) isRequestEnd(change client.Change) bool {
	return change.Event.Section == markerSection && (w.isEventLog || change.State == reservation.SeatFree)
}

func (w *workload) newClientIndex() int { return w.options.clientCount + int(w.generatorCount.Add(1)) }

// waitForRecord returns once isSatisfied is true of the record. It must not read a request, which may be in flight.
func (w *workload) waitForRecord(ctx context.Context, description string, isSatisfied func(*record) bool) error {
	return waitUntil(ctx, description, func() (result bool) {
		w.updateRecord(func(history *record) { result = isSatisfied(history) })
		return result
	})
}

// finishRun stops the load, reads the final state and returns the record.
func (w *workload) finishRun(ctx context.Context) *record {
	if err := w.waitForRecord(ctx, "the venue's counts are read", func(history *record) bool {
		return len(history.Counts) > 0 || w.isEventLog || len(w.endpoints.Load().httpURLs) == 0
	}); err != nil {
		w.addFailure(err)
	}
	w.stopLoad()
	w.load.Wait()
	var lookups []reservation.Event
	for seat := range uint32(seatCount) {
		lookups = append(lookups, reservation.NewLookup(w.show, seatedSection, seat))
	}
	lookups = append(lookups, reservation.NewLookupAvailability(w.show, poolSection))
	for events := range slices.Chunk(lookups, min(w.getMaxEventCount(), client.MaxEventCount-2)) {
		if err := w.waitForFeed(ctx, events); err != nil {
			w.addFailure(err)
			break
		}
	}
	err := waitUntil(ctx, "each reader has reached the end of the feed once", func() bool {
		return w.pendingEndReaderCount.Load() == 0
	})
	if err != nil {
		w.addFailure(err)
	}
	w.stopConsumers()
	w.consumers.Wait()
	// A late request can be in progress at the end of the feed.
	for index, change := range slices.Backward(w.history.Feed) {
		if w.isRequestEnd(change) {
			break
		}
		w.history.Feed, w.history.FeedEnd = w.history.Feed[:index], change.Offset
	}
	w.history.Sequences = w.history.Sequences[:min(len(w.history.Sequences), len(w.history.Feed))]
	return &w.history
}
