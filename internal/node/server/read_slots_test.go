package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startReads starts 100 reads of the credential agency, and counts their refusals.
func startReads(t *testing.T, slots *readSlots, getDuration func() time.Duration) (waitForRefusals func() int64) {
	var reads sync.WaitGroup
	var refusalCount atomic.Int64
	for range 100 {
		reads.Go(func() {
			err := slots.runRead(t.Context(), credentials.Principal{ID: 1, Name: "agency"}, func() error {
				time.Sleep(getDuration())
				return nil
			})
			if errors.Is(err, gateway.ErrOverloaded) {
				refusalCount.Add(1)
			}
		})
	}
	synctest.Wait()
	return func() int64 {
		reads.Wait()
		return refusalCount.Load()
	}
}

func TestReadsOfOneCredentialDelayOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = 300 * time.Millisecond
		var reportedName atomic.Value
		slots := newReadSlots(2, func(name string, _ time.Duration) { reportedName.Store(name) })
		waitForRefusals := startReads(t, slots, func() time.Duration { return readDuration })
		startTime := time.Now()
		require.NoError(t, slots.runRead(t.Context(), credentials.Principal{ID: 2}, func() error { return nil }))
		if wait := time.Since(startTime); wait > readDuration {
			t.Errorf("the other credential has waited for %v of simulated time, expected %v", wait, readDuration)
		}
		count := waitForRefusals()
		if count != 86 || reportedName.Load() != "agency" || slots.turns.GetQueueCount() != 0 {
			t.Errorf("%d reads are refused, %v is reported and %d queues remain, expected 86, agency and 0", count,
				reportedName.Load(), slots.turns.GetQueueCount())
		}
	})
}

func TestReadsBehindAStalledReplicaAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endTime, slots := time.Now().Add(slowReadTimeout), newReadSlots(2, func(string, time.Duration) {})
		if count := startReads(t, slots, func() time.Duration { return time.Until(endTime) })(); count != 0 {
			t.Errorf("%d reads are refused, expected 0", count)
		}
	})
}
