package main

import (
	"context"
	"errors"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/client"
)

const (
	shedWriterCount = 8
	// minShedCount requests must get client.ErrOverloaded before and after each fault.
	minShedCount = 100
)

// shedDuringFaults records requests that wait behind a flood for longer than their timeouts allow.
func (f *injector) shedDuringFaults() {
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	var shedCount atomic.Int64
	waitForShedding := func() {
		expectedCount := shedCount.Load() + minShedCount
		f.setError(waitUntil(f.ctx, "an overload refuses requests", func() bool {
			return shedCount.Load() >= expectedCount
		}))
	}
	f.floodDuring(32, func() {
		for index := range shedWriterCount {
			config, clientIndex, events := f.load.getWriterConfig(index), f.load.newClientIndex(), f.load.newGenerator()
			writers.Go(func() { f.load.runShedWriter(ctx, config, clientIndex, events, &shedCount) })
		}
		waitForShedding()
		for _, name := range []string{"pause_majority", "pause_gateway", "drop_replies", "kill_primary"} {
			randomFaults[name](f)
			waitForShedding()
		}
	})
	cancel()
	writers.Wait()
	log.Printf("an overload has refused %d recorded requests", shedCount.Load())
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
