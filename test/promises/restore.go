package main

import (
	"context"
	"encoding/hex"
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
	// Changes has the entries of an event log from record.RetainedStart on, or a snapshot of the seats.
	Changes []client.Change
}

type backup struct {
	Path  string
	Start time.Duration
	Next  client.Offset // The offset after its last op.
}

var backupOpPattern = regexp.MustCompile(`op (\d+)`)
var historyIDPattern = regexp.MustCompile(`history ([0-9a-f]{8})`)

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
		start, binaryPath := w.getTime(), f.binaryPath
		if number == 0 {
			binaryPath = f.getFirstBinary()
		}
		output, err := exec.CommandContext(w.loadContext, binaryPath, arguments...).Output()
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
		if match := historyIDPattern.FindSubmatch(output); match != nil {
			_, _ = hex.Decode(next.Cluster[:], match[1]) // The pattern matches only hexadecimal digits.
		}
		// As an empty range, the backup is subject to feed_end and feed_commit.
		saved := feedRange{Replica: allReplicas, From: next, Next: next, Start: start, End: w.getTime(),
			IsComplete: !allowsStale}
		w.updateRecord(func(history *record) {
			history.Ranges = append(history.Ranges, saved)
			history.Backups = append(history.Backups, backup{path, start, next})
		})
	}
}

// classifyBackup reports whether the present history has every op of saved, and whether it lacks one. Neither is known
// if saved ends after a fork that may lose ops, and no replica has served a lost change up to its end.
func (r *record) classifyBackup(saved backup) (isKept, hasLostChange bool) {
	for _, ended := range r.Forks {
		if saved.Next.Cluster != ended.Replaced || saved.Next.Op <= ended.LastOp+1 {
			continue
		}
		isLost := func(change client.Change) bool {
			return change.Offset.Op < saved.Next.Op && !slices.ContainsFunc(r.Feed, func(kept client.Change) bool {
				return kept.Offset.Op == change.Offset.Op && kept.Timestamp == change.Timestamp
			})
		}
		isListed := len(ended.Listed) > 0 && ended.Listed[0].Offset.Op < saved.Next.Op
		firstOfEachOp := slices.CompactFunc(slices.Clone(ended.Abandoned), func(a, b client.Change) bool {
			return a.Offset.Op == b.Offset.Op
		})
		return ended.IsLossless, isListed || slices.ContainsFunc(firstOfEachOp, isLost)
	}
	return true, false
}

// verifyBackups requires the archive to continue each backup whose ops are kept, and none with a lost change.
func (f *injector) verifyBackups(history *record, flags []string) {
	for _, saved := range history.Backups {
		if saved.Next.Op < history.Backups[0].Next.Op { // It is stale, so a prune may have passed it.
			continue
		}
		output, err := exec.Command(f.binaryPath, append([]string{"verify", saved.Path}, flags...)...).CombinedOutput()
		if isKept, hasLostChange := history.classifyBackup(saved); err != nil && isKept ||
			err == nil && hasLostChange {
			f.setError(fmt.Errorf("packlog verify of %+v (lost changes: %t) prints %s", saved, hasLostChange, output))
		}
	}
}

// getLastCompleteOffset returns the start of the op before r.FeedEnd.
func (r *record) getLastCompleteOffset() client.Offset {
	return client.Offset{Cluster: r.FeedEnd.Cluster, Op: r.FeedEnd.Op - 1}
}

// restoreArchive kills every node once the archive has the last complete op of history. It then reads the archive
// without a cluster, restores that op into a new one, and sets history.Listings and history.Restored.
func (f *injector) restoreArchive(history *record) {
	lastOffset, store := history.getLastCompleteOffset().String(), f.getPath("archive")
	var historyFlags, backupPaths []string
	if len(history.Forks) > 0 {
		historyFlags = []string{"--history", hex.EncodeToString(history.HistoryID[:])}
	}
	if !f.hasRetention {
		backupPaths = []string{history.Backups[0].Path}
	}
	verifyFlags := append([]string{store, "--expect-through", lastOffset}, historyFlags...)
	var output []byte
	if err := waitUntil(f.ctx, "the archive has offset "+lastOffset, func() bool {
		var err error
		output, err = exec.Command(f.binaryPath,
			slices.Concat([]string{"verify"}, backupPaths, verifyFlags)...).CombinedOutput()
		return err == nil
	}); err != nil {
		f.setError(fmt.Errorf("%w: %s", err, output))
		return
	}
	for index := range f.nodes {
		f.stopNodes(syscall.SIGKILL, index)
	}
	if f.hasRetention {
		history.RetainedStart = f.load.getRetainedStart()
	} else {
		f.verifyBackups(history, verifyFlags)
	}
	f.listArchive(history)
	settings := f.options
	settings.usesVolumes, settings.usesStandbys, settings.opensSales, settings.releasePath = false, false, false, ""
	settings.restoreArguments = slices.Concat(backupPaths, []string{"--archive", store, "--to-op", lastOffset},
		historyFlags)
	f.setError(os.Mkdir(f.getPath("restored"), 0o700))
	nodes := startCluster(f.ctx, settings, f.getPath("restored"))
	defer nodes.closeCluster()
	if f.setError(nodes.err); f.err != nil {
		return
	}
	f.load.endpoints.Store(nodes.endpoints)
	changes, err := f.load.readRestoredChanges(f.ctx, history.RetainedStart)
	f.setError(err)
	history.Restored = &restoration{client.Offset{Op: history.FeedEnd.Op}, changes}
}

func (w *workload) readRestoredChanges(
	ctx context.Context, from client.Offset,
) (changes []client.Change, err error) {
	config := w.getSubscribeConfig(allReplicas, client.Offset{}, client.StartSnapshot)
	config.Timeout = recoveryTimeout
	if w.isEventLog {
		config.From, config.Start, config.StopsAtEnd = from, client.StartOldest, true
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
		if expected = expected[findOffsetIndex(expected, c.RetainedStart):]; !slices.Equal(actual, expected) {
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
