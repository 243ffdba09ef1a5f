package operations_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/ticketing"
)

const year = 365 * 24 * time.Hour

// runReplicasInProcess runs the replicas with clockError in all wall clocks, which no flag of a replica can set.
func (d *deployment) runReplicasInProcess(clockError *atomic.Int64) {
	ctx, cancel := context.WithCancel(context.Background())
	var replicas sync.WaitGroup
	d.t.Cleanup(func() {
		cancel()
		replicas.Wait()
	})
	for index := range d.cluster.Replicas {
		cluster, err := config.Load(filepath.Join(d.machines[config.NewReplicaID(index)].directory, config.FileName))
		require.NoError(d.t, err)
		options := server.ReplicaOptions{
			ProcessOptions: server.ProcessOptions{Application: ticketing.NewApplication(),
				Cluster: cluster, Index: index,
				Logger: slog.New(slog.DiscardHandler)},
			GetWallClockError: func() time.Duration { return time.Duration(clockError.Load()) },
		}
		replicas.Go(func() {
			if err := server.RunReplica(ctx, options); err != nil {
				d.t.Errorf("replica %d: %v", index, err)
			}
		})
	}
}

func (d *deployment) waitForClockSkew(expected time.Duration) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		for _, report := range d.getStatus().Replicas {
			if report.Status == nil {
				return fmt.Errorf("%s gives no status", report.Node)
			}
			skew := time.Duration(report.Status.Replica.ClockSkewSeconds * 1e9)
			if (skew - expected).Abs() > time.Second/2 {
				return fmt.Errorf("%s has a clock skew of %s, expected %s", report.Node, skew, expected)
			}
		}
		return nil
	})
}

func TestWrongClocksAndTheirCorrectionEndNoHold(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	clockError := &atomic.Int64{}
	d.runReplicasInProcess(clockError)
	d.runCommand(0, "bootstrap")
	d.waitUntilHealthy()
	d.createSeats()
	d.holdSeat(0)
	session := d.connectClient("sales")
	lookUpSeat := func(seat uint32) reservation.Result {
		results, err := session.ApplyAll(t.Context(), reservation.NewLookup(1, 0, seat))
		require.NoError(t, err)
		return results[0]
	}
	original := lookUpSeat(0)
	expectHold := func(shift time.Duration) {
		t.Helper()
		actual, expected := lookUpSeat(0), original.GetExpiryTime().Add(shift)
		if actual.State != reservation.SeatHeld || !actual.GetExpiryTime().Equal(expected) {
			t.Fatalf("the seat is %s until %s, expected held until %s", actual.State, actual.GetExpiryTime(), expected)
		}
	}
	requireText(t, d.runCommand(0, "correct-time"), "Nothing has changed")

	var previous time.Duration
	for index, offset := range []time.Duration{year, 0} {
		clockError.Store(int64(offset))
		d.waitForClockSkew(offset - previous)
		d.waitForStatusText(exitCodeDegraded, "run 'packlog correct-time'")
		d.runCommand(0, "transfer-primary")
		expectHold(previous)
		requireText(t, d.runCommand(0, "correct-time"), " by 8760h0m0s")
		expectHold(offset)
		previous = offset

		// The feed shows the same times as the results, and short holds still expire.
		d.holdSeat(10 + index)
		expiry := new(lookUpSeat(uint32(10 + index))).GetExpiryTime()
		changes := d.runCommand(0, "tail")
		requireText(t, changes, `"expires_at":"`+expiry.Format(time.RFC3339))
		requireText(t, changes, `"time":"`+expiry.Format("2006"))
		d.holdSeat(1, "--hold-timeout", "1s")
		waitUntil(t, func() error {
			if state := lookUpSeat(1).State; state != reservation.SeatFree {
				return fmt.Errorf("the seat is %s, expected free", state)
			}
			return nil
		})
	}
	d.waitUntilHealthy()
}

func TestLongOutageSuspendsHoldsUntilTheTimeIsCorrected(t *testing.T) {
	t.Parallel()
	for finalClockError, expected := range map[time.Duration]reservation.Status{
		0: reservation.StatusOK, time.Hour: reservation.StatusHoldExpired,
	} {
		d := initializeCluster(t, 3, 0)
		d.startAndBootstrap()
		d.createSeats()
		seats, id := reservation.Seats{Show: 1, Quantity: 1}, reservation.ID{1}
		expectStatus := func(event reservation.Event, expected reservation.Status) {
			t.Helper()
			results, err := d.connectClient("sales").Submit(t.Context(), event)
			require.NoError(t, err)
			if results[0].Status != expected {
				t.Fatalf("%s has status %s, expected %s", event.Operation, results[0].Status, expected)
			}
		}
		expectStatus(reservation.NewHold(seats, id, id, 900), reservation.StatusOK)
		for _, replicaID := range d.getReplicaIDs() {
			d.powerOffMachine(replicaID)
		}
		clockError := &atomic.Int64{}
		clockError.Store(int64(time.Hour))
		d.runReplicasInProcess(clockError)
		d.waitUntilHealthy()
		expectStatus(reservation.NewConfirm(seats, id), reservation.StatusHoldSuspended)
		expectStatus(reservation.NewHold(seats, reservation.ID{2}, id, 900), reservation.StatusSeatHeld)

		clockError.Store(int64(finalClockError))
		d.waitForClockSkew(finalClockError - time.Hour)
		requireText(t, d.runCommand(0, "correct-time"), "None is suspended")
		expectStatus(reservation.NewConfirm(seats, id), expected)
	}
}

func TestArchiveRetentionContinuesAfterTheTimeIsSetBack(t *testing.T) {
	t.Parallel()
	l := &lifecycle{archiveDirectory: t.TempDir()}
	l.deployment = initializeCluster(t, 3, 0, getArchiveStoresSetting(l.archiveDirectory), "archive_retention=1s")
	clockError := &atomic.Int64{}
	clockError.Store(int64(year))
	l.runReplicasInProcess(clockError)
	l.runCommand(0, "bootstrap")
	l.waitUntilHealthy()
	load := l.startLoad()
	l.waitForExpiry()
	clockError.Store(0)
	l.waitForClockSkew(-year)
	requireText(t, l.runCommand(0, "correct-time"), " by 8760h0m0s")
	l.waitForExpiry()
	load.isStopping.Store(true)
	require.NoError(t, load.group.Wait())
}
