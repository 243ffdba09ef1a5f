package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	shedWriterCount = 8
	// minShedCount requests must get client.ErrOverloaded before and after each fault.
	minShedCount = 100
	commitPause  = 100 * time.Millisecond
)

// shedDuringFaults records requests that wait behind a flood for longer than their timeouts allow.
func (f *injector) shedDuringFaults() {
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	var shedCount, httpShedCount, releaseCount atomic.Int64
	waitForShedding := func() {
		expectedCount := shedCount.Load() + minShedCount
		f.setError(waitUntil(f.ctx, "an overload refuses requests", func() bool {
			// A fast machine serves the flood within the timeouts, unless its commits are interrupted.
			f.pauseDuring(func() { sleepFor(f.ctx, commitPause) }, f.getBlockingBackups()...)
			sleepFor(f.ctx, commitPause/2)
			return shedCount.Load() >= expectedCount
		}))
	}
	f.floodDuring(32, func() {
		for index := range shedWriterCount {
			config, clientIndex, events := f.load.getWriterConfig(index), f.load.newClientIndex(), f.load.newGenerator()
			writers.Go(func() { f.load.runShedWriter(ctx, config, clientIndex, events, &shedCount) })
			httpEvents, urgentEvents := f.load.newGenerator(), f.load.newGenerator()
			writers.Go(func() { f.load.runShedHTTPWriter(ctx, httpEvents, &httpShedCount) })
			if !f.load.isEventLog && index%2 == 0 {
				writers.Go(func() { f.load.runUrgentWriter(ctx, config, urgentEvents, &releaseCount) })
			}
		}
		waitForShedding()
		for _, name := range []string{"pause_majority", "pause_gateway", "drop_replies", "kill_primary"} {
			randomFaults[name](f)
			waitForShedding()
		}
	})
	cancel()
	writers.Wait()
	log.Printf("an overload has refused %d requests of Go clients and %d over HTTP; %d releases followed a hold",
		shedCount.Load(), httpShedCount.Load(), releaseCount.Load())
}

// runShedWriter submits bursts of the largest requests, which share the lane of a flood, with timeouts of 8 to 512 ms.
func (w *workload) runShedWriter(
	ctx context.Context, config client.Config, clientIndex int, events *generator, shedCount *atomic.Int64,
) {
	session, err := w.newSession(config)
	if err != nil {
		w.addFailure(err)
		return
	}
	defer session.Close()
	var pending sync.WaitGroup
	defer pending.Wait()
	for sleepFor(ctx, time.Duration(events.IntN(200))*time.Millisecond) {
		for range 1 + events.IntN(8) {
			requestContext, cancel := context.WithTimeout(ctx, 8*time.Millisecond<<events.IntN(7))
			request := events.drawRequestOfSize(events.maxEventCount, true)
			waitForOutcome := w.submitRequest(requestContext, session, clientIndex, request)
			pending.Go(func() {
				defer cancel()
				if errors.Is(waitForOutcome(), client.ErrOverloaded) {
					shedCount.Add(1)
				}
			})
		}
	}
}

// runShedHTTPWriter posts the largest requests with stated timeouts of 4 to 256 ms. One in two has an idempotency key.
func (w *workload) runShedHTTPWriter(ctx context.Context, events *generator, shedCount *atomic.Int64) {
	caller := w.newHTTPCaller(events)
	defer caller.transport.CloseIdleConnections()
	for sleepFor(ctx, time.Duration(events.IntN(100))*time.Millisecond) {
		caller.statedTimeout = 4 * time.Millisecond << events.IntN(7)
		drawn, key := events.drawRequestOfSize(events.maxEventCount, false), ""
		if events.IntN(2) == 0 {
			key = drawn[0].ReservationID.String()
		}
		sent := caller.postRequest(ctx, key, drawn, false)
		if sent.Outcome == outcomeNotApplied && strings.Contains(sent.Error, "overloaded") {
			shedCount.Add(1)
		}
		w.addRequest(sent)
	}
}

// runUrgentWriter submits a hold in the lane of a flood, and at once its release, which is urgent and must not pass it.
// A marker would end that urgency, so these requests are not recorded, and their own results are checked.
func (w *workload) runUrgentWriter(
	ctx context.Context, config client.Config, draws *generator, releaseCount *atomic.Int64,
) {
	session, err := client.New(config)
	if err != nil {
		w.addFailure(err)
		return
	}
	defer session.Close()
	seats := reservation.Seats{Show: w.show - 4, Quantity: 1}
	_, err = session.ApplyAll(ctx, reservation.NewCreateShow(seats.Show, 0),
		reservation.NewCreatePool(seats.Show, 0, reservation.MaxPoolCapacity))
	if err != nil && ctx.Err() == nil {
		w.addFailure(err)
	}
	for sleepFor(ctx, time.Duration(draws.IntN(50))*time.Millisecond) {
		id := draws.newID(seats)
		events := []reservation.Event{reservation.NewHold(seats, id, reservation.ID{}, 600)}
		for len(events) < client.MaxEventCount {
			events = append(events, draws.drawDenseHold(reservation.Seats{Show: w.show - 1, Quantity: 1}))
		}
		holdContext, cancel := context.WithTimeout(ctx, 8*time.Millisecond<<draws.IntN(9))
		hold := session.SubmitAsync(holdContext, events...)
		releaseResults, releaseError := session.SubmitAsync(ctx, reservation.NewRelease(seats, id)).Wait()
		_, holdError := hold.Wait()
		cancel()
		laterResults, laterError := session.Submit(ctx, reservation.NewConfirm(seats, id))
		if releaseError != nil || laterError != nil {
			continue
		}
		releaseCount.Add(1)
		isReleased := releaseResults[0].Status == reservation.StatusOK
		if laterResults[0].Status.IsSuccess() || holdError == nil && !isReleased ||
			errors.Is(holdError, client.ErrNotApplied) && isReleased {
			w.addFailure(fmt.Errorf("the hold of %s has the error %q, its release %v, and a later confirmation %v", id,
				fmt.Sprint(holdError), releaseResults[0].Status, laterResults[0].Status))
		}
	}
}
