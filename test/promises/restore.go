package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// restoration is what a cluster serves that was restored from the run's first backup and the archive.
type restoration struct {
	Next client.Offset // The offset after the restored op.
	// Changes has the entries of an event log, or a snapshot of the seats.
	Changes []client.Change
}

var backupOpPattern = regexp.MustCompile(`op (\d+)`)

// takeBackups runs until the load stops. Every second backup may be stale, and comes from one replica.
func (f *injector) takeBackups() {
	w := f.load
	for number := 0; number == 0 || sleepFor(w.loadContext, 2*time.Second); number++ {
		path, allowsStale := f.getPath(fmt.Sprintf("backup-%d.packlog", number)), number%2 == 1
		arguments := []string{"backup", path, "--config", f.getPath("cluster.toml")}
		if allowsStale {
			indexes := w.endpoints.Load().memberIndexes
			arguments = append(arguments, "--allow-stale", "--index", strconv.Itoa(indexes[number/2%len(indexes)]))
		}
		start := w.getTime()
		output, err := exec.CommandContext(w.loadContext, f.binaryPath, arguments...).Output()
		if err != nil {
			continue
		}
		match := backupOpPattern.FindSubmatch(output)
		if match == nil {
			w.addFailure(fmt.Errorf("packlog backup printed no op: %s", output))
			return
		}
		lastOp, _ := strconv.ParseUint(string(match[1]), 10, 64) // The pattern matches only digits.
		next := client.Offset{Op: lastOp + 1}
		// As an empty range, the backup is subject to feed_end and feed_commit.
		saved := feedRange{Replica: allReplicas, From: next, Next: next, Start: start, End: w.getTime(),
			IsComplete: !allowsStale}
		w.updateRecord(func(history *record) {
			history.Ranges, history.BackupPaths = append(history.Ranges, saved), append(history.BackupPaths, path)
		})
	}
}

// restoreArchive kills every node once the archive has the last complete op of history. The archive must continue each
// backup. It then restores that op into a new cluster, and sets history.Restored.
func (f *injector) restoreArchive(history *record) {
	lastOp, store := strconv.FormatUint(history.FeedEnd.Op-1, 10), f.getPath("archive")
	var output []byte
	if err := waitUntil(f.ctx, "the archive has op "+lastOp, func() bool {
		var err error
		output, err = exec.Command(f.binaryPath, "verify", history.BackupPaths[0], store,
			"--expect-through", lastOp).CombinedOutput()
		return err == nil
	}); err != nil {
		f.setError(fmt.Errorf("%w: %s", err, output))
		return
	}
	for index := range f.nodes {
		f.stopNodes(syscall.SIGKILL, index)
	}
	for _, path := range history.BackupPaths {
		f.runCommand(f.binaryPath, "verify", path, store, "--expect-through", lastOp)
	}
	settings := f.options
	settings.usesVolumes = false
	settings.restoreArguments = []string{history.BackupPaths[0], "--archive", store, "--to-op", lastOp}
	f.setError(os.Mkdir(f.getPath("restored"), 0o700))
	nodes := startCluster(f.ctx, settings, f.getPath("restored"))
	defer nodes.closeCluster()
	if f.setError(nodes.err); f.err != nil {
		return
	}
	f.load.endpoints.Store(nodes.endpoints)
	changes, err := f.load.readRestoredChanges(f.ctx)
	f.setError(err)
	history.Restored = &restoration{client.Offset{Op: history.FeedEnd.Op}, changes}
}

func (w *workload) readRestoredChanges(ctx context.Context) (changes []client.Change, err error) {
	config := w.getSubscribeConfig(allReplicas, client.Offset{}, client.StartSnapshot)
	config.Timeout = recoveryTimeout
	if w.isEventLog {
		config.Start, config.StopsAtEnd = client.StartOldest, true
	}
	err = w.receiveBatches(ctx, config, func(batch feedBatch) bool {
		changes = append(changes, batch.Changes...)
		return w.isEventLog || batch.NextOffset.IsInSnapshot()
	})
	if errors.Is(err, io.EOF) {
		return changes, nil
	}
	return changes, err
}

// verifyRestore compares the restored entries, or the restored sales, with the feed. Holds may have expired since.
func (c *checker) verifyRestore() {
	if c.Restored == nil {
		return
	}
	expected, actual := c.Feed[:c.findFeedIndex(c.Restored.Next)], c.Restored.Changes
	if c.IsEventLog {
		if !slices.Equal(actual, expected) {
			c.addViolation(checkRestore, "the %d restored entries differ from the %d before %s", len(actual),
				len(expected), c.Restored.Next)
		}
		return
	}
	tickets := map[seatKey]ticket{}
	for _, change := range expected {
		c.applyChange(tickets, change)
	}
	for _, change := range actual {
		key := newSeatKey(change.Event.Section, change.Event.Seat, change.Event.ReservationID)
		if current := tickets[key]; current.state != change.State || current.owner != change.Event.ReservationID {
			c.addViolation(checkRestore, "the restore has %s, expected %+v", formatChanges([]client.Change{change}),
				current)
		}
		delete(tickets, key)
	}
	for key, current := range tickets {
		if current.state == reservation.SeatSold {
			c.addViolation(checkRestore, "the restore lacks seat %+v with %+v", key, current)
		}
	}
}
