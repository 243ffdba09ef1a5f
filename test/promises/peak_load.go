package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// These scenarios reach the code that only a high rate of data uses.

// denseHoldBytes is the number of random bytes in a result of drawDenseHold.
const denseHoldBytes = 56

func (g *generator) drawDenseHold(seats reservation.Seats) reservation.Event {
	hold := reservation.NewHold(seats, g.newID(seats), reservation.ID{}, 60)
	for _, field := range [][]byte{hold.CustomerID[:], hold.UserData[:]} {
		for word := range slices.Chunk(field, 8) {
			binary.LittleEndian.PutUint64(word, g.Uint64())
		}
	}
	return hold
}

// catchUpThroughSpool withholds the repair responses to a lagging backup until it spools live prepares, so its gap
// stays open at any rate of the flood. The second time, the primary is killed at that moment.
func (f *injector) catchUpThroughSpool() {
	for _, killsPrimary := range []bool{false, true} {
		primary := f.waitUntilHealthy()
		backup := (primary + 1) % f.replicaCount
		f.floodWithHolds(32, (*generator).drawDenseHold, func() {
			f.stopNodes(syscall.SIGKILL, backup)
			f.requireSustainedService()
			for index := range f.replicaCount {
				f.getLink(backup, index).delay.Store(int64(500 * time.Millisecond))
				f.getLink(index, backup).dropsRepair.Store(true)
			}
			f.startNodes(backup)
			f.setError(waitUntil(f.ctx, fmt.Sprintf("replica-%d spools prepares", backup), func() bool {
				replicas := f.getStatus().Replicas
				return len(replicas) > backup && replicas[backup].Status.Replica.SpooledPrepareCount >= 100
			}))
			f.restoreLinks()
			if killsPrimary {
				f.stopNodes(syscall.SIGKILL, primary)
				f.requireService()
				f.startNodes(primary)
			}
			f.waitUntilHealthy()
		})
	}
}

// cutPowerRepeatedly discards the unsynced data of all replicas, or of a minority, while they overwrite recycled
// log segments.
func (f *injector) cutPowerRepeatedly() {
	f.floodWithHolds(4, (*generator).drawDenseHold, func() {
		for round := range 6 {
			f.waitForTruncation(f.replicas[0])
			if round%3 == 2 {
				f.cutPower(f.drawMinority())
			} else {
				f.cutPower(f.replicas)
			}
			f.startStoppedNodes()
			f.waitUntilHealthy()
			if f.err != nil {
				return
			}
		}
	})
}

func (f *injector) cutPower(indexes []int) {
	const ext4Shutdown, withoutLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	// A running replica would exit by itself at its first failed write.
	f.signalNodes(syscall.SIGSTOP, indexes...)
	for _, index := range indexes {
		// This directory exists only inside the mounted volume, so the call cannot reach the host's file system.
		volume, err := os.Open(filepath.Join(f.volumes[index], "lost+found"))
		if err == nil {
			err = errors.Join(unix.IoctlSetPointerInt(int(volume.Fd()), ext4Shutdown, withoutLogFlush), volume.Close())
		}
		f.setError(err)
	}
	f.crashMachines(indexes...)
	for _, index := range indexes {
		f.runCommand("umount", f.volumes[index])
		// Another mount namespace may keep the shut-down file system alive, and mount would reuse it for the same file.
		image := f.volumes[index] + ".img"
		f.runCommand("cp", image, image+".new")
		f.setError(os.Rename(image+".new", image))
		f.runCommand("mount", "-o", "loop", image, f.volumes[index])
	}
}

// failStripedFeed kills and pauses each replica after every stream has passed the size from which it is striped.
func (f *injector) failStripedFeed() {
	const stripedStreamBytes = 12 << 20
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	var randomBytes atomic.Int64
	for range 8 {
		writers.Go(func() {
			if err := f.load.fillFeed(ctx, &randomBytes); ctx.Err() == nil {
				f.load.addFailure(err)
			}
		})
	}
	waitForStripes := func() {
		target := randomBytes.Load() + stripedStreamBytes
		f.setError(waitUntil(ctx, "the feed is striped", func() bool { return randomBytes.Load() >= target }))
	}
	f.isFlooded = true
	for _, index := range f.replicas {
		waitForStripes()
		f.pauseDuring(f.requireService, index)
		waitForStripes()
		f.stopNodes(syscall.SIGKILL, index)
		f.requireService()
		f.startNodes(index)
		f.waitUntilHealthy()
	}
	f.isFlooded = false
	cancel()
	writers.Wait()
	log.Printf("the feed carried %d MiB of random data", randomBytes.Load()>>20)
}

// fillFeed holds and releases tickets of another show until an error occurs, and counts their incompressible bytes.
func (w *workload) fillFeed(ctx context.Context, randomBytes *atomic.Int64) error {
	session, err := client.New(w.getClientConfig())
	if err != nil {
		return err
	}
	defer session.Close()
	seats, draws := reservation.Seats{Show: w.show - 2, Quantity: 1}, w.newGenerator()
	_, err = session.ApplyAll(ctx, reservation.NewCreateShow(seats.Show, 0),
		reservation.NewCreatePool(seats.Show, 0, 1))
	for err == nil {
		var call *client.Call
		for range 32 {
			var events []reservation.Event
			for range client.MaxEventCount / 2 {
				hold := draws.drawDenseHold(seats)
				events = append(events, hold, reservation.NewRelease(seats, hold.ReservationID))
				randomBytes.Add(denseHoldBytes)
			}
			call = session.SubmitAsync(ctx, events...)
		}
		_, err = call.Wait()
	}
	return err
}
