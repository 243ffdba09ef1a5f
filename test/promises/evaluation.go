package main

import (
	"context"
	"fmt"
	"log"
	"sync"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// A replica evaluates only requests without an effect, so none with a marker, and only those of large prepares.

const (
	// serialReplicaIndex has no workers, so the comparison of the replicas' results includes a serial execution.
	serialReplicaIndex = 2
	// Each other replica must evaluate minEvaluatedCount requests, before and after the faults. One trial reaches that
	// even if the replica then prefers serial execution. minPauseCount pauses give it time for further trials.
	minEvaluatedCount, minPauseCount = 100, 20
	contendedSeatCount               = 256
)

// getProcessorCount returns the GOMAXPROCS of a node.
func (c *cluster) getProcessorCount(started *node) int {
	if c.usesWorkers && started.role == "replica" && started.index != serialReplicaIndex {
		return 6
	}
	return 2
}

// evaluateDuringFaults records lookups within a flood of requests of one event.
func (f *injector) evaluateDuringFaults() {
	ctx, cancel := context.WithCancel(f.ctx)
	var readers sync.WaitGroup
	for range 32 {
		draws := f.load.newGenerator()
		readers.Go(func() {
			if err := f.load.floodWithSingleEvents(ctx, draws); ctx.Err() == nil {
				f.load.addFailure(err)
			}
		})
	}
	f.isFlooded = true
	f.waitForEvaluation()
	for _, name := range []string{"kill_primary", "isolate_primary", "kill_all"} {
		f.injectOneOf(name)
	}
	f.waitForEvaluation()
	f.isFlooded = false
	cancel()
	readers.Wait()
}

// waitForEvaluation pauses the primary repeatedly, because the requests that arrive meanwhile form large prepares.
func (f *injector) waitForEvaluation() {
	f.shuffleReplicas()
	for index := range f.replicaCount {
		if index == serialReplicaIndex || f.err != nil {
			continue
		}
		var status replicaReport
		pauseCount := 0
		f.setError(waitUntil(f.ctx, fmt.Sprintf("replica-%d evaluates requests", index), func() bool {
			f.signalNodes(syscall.SIGSTOP, f.replicas[0])
			sleepFor(f.ctx, 40*time.Millisecond)
			f.signalNodes(syscall.SIGCONT, f.replicas[0])
			status = f.getStatus().findReport(f.nodes[index].getName())
			pauseCount++
			return status.Status.Replica.EvaluatedCount >= minEvaluatedCount && pauseCount >= minPauseCount ||
				f.err != nil
		}))
		log.Printf("replica-%d has evaluated %d requests after %d pauses", index,
			status.Status.Replica.EvaluatedCount, pauseCount)
	}
}

// floodWithSingleEvents sends lookups of the recorded seats, and lookups and holds of another show with few free seats.
func (w *workload) floodWithSingleEvents(ctx context.Context, draws *generator) error {
	session, err := client.New(w.getClientConfig())
	if err != nil {
		return err
	}
	defer session.Close()
	show := w.show - 5
	_, err = session.ApplyAll(ctx, reservation.NewCreateShow(show, 0),
		reservation.NewCreateSection(show, 0, contendedSeatCount))
	var events [64]reservation.Event
	var calls [len(events)]*client.Call
	for err == nil {
		start := w.getTime()
		for index := range events {
			events[index] = draws.drawSingleEvent(show)
			calls[index] = session.SubmitAsync(ctx, events[index])
		}
		for index, event := range events {
			if results, err := calls[index].Wait(); err == nil && event.Show == w.show {
				w.addRead(start, event.Seat, results[0])
			}
		}
		err = ctx.Err()
	}
	return err
}

func (g *generator) drawSingleEvent(contendedShow uint32) reservation.Event {
	seats := reservation.Seats{Show: contendedShow, Seat: g.Uint32N(contendedSeatCount), Quantity: 1}
	switch g.IntN(8) {
	case 0:
		return reservation.NewLookup(g.show, seatedSection, g.drawSeat())
	case 1, 2:
		return reservation.NewHoldInShow(contendedShow, 2, g.newID(seats), reservation.ID{}, 1)
	case 3, 4:
		return reservation.NewHold(seats, g.newID(seats), reservation.ID{}, 1)
	}
	return reservation.NewLookup(contendedShow, 0, seats.Seat)
}
