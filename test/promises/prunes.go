package main

import (
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
)

const archiveRetention = 20 * time.Second

// readFromOldest records a read from the default start, which must have every change from getRequiredStart on. It
// returns whether the start of the run is gone. An offset from then must be refused, or be served without a gap.
func (f *injector) readFromOldest(getRequiredStart func() client.Offset) (isPruned bool) {
	var first client.Offset
	f.load.updateRecord(func(history *record) { first = history.Feed[0].Offset })
	served, err := f.load.recordRead(f.ctx, client.Offset{})
	if err != nil {
		f.setError(fmt.Errorf("read from the oldest change: %w", err))
		return false
	}
	required := getRequiredStart()
	if compareOffsets(served.From, required) > 0 {
		f.setError(fmt.Errorf("the oldest change is at %s, expected at most %s", served.From, required))
	}
	if _, err := f.load.recordRead(f.ctx, first); err != nil && !errors.Is(err, client.ErrOffsetNotRetained) {
		f.setError(fmt.Errorf("read from the pruned offset %s: %w", first, err))
	}
	log.Printf("the feed starts at %s, and must have %s", served.From, required)
	return compareOffsets(served.From, first) > 0
}

// pruneArchive prunes during a fault, up to a new backup, until the start of the run is gone.
func (f *injector) pruneArchive() {
	for isPruned := false; !isPruned && f.err == nil; f.shuffleReplicas() {
		var kept backup
		var required client.Offset
		start := f.load.getTime()
		f.setError(f.load.waitForRecord(f.ctx, "the consumer has passed a new backup", func(history *record) bool {
			index := slices.IndexFunc(history.Backups, func(saved backup) bool { return saved.Start > start })
			if index < 0 || findOffsetIndex(history.Feed, history.Backups[index].Next) == len(history.Feed) {
				return false
			}
			kept, history.Backups = history.Backups[index], history.Backups[index:]
			required = history.Feed[findOffsetIndex(history.Feed, kept.Next)].Offset
			history.RetainedStart = required
			return true
		}))
		f.runRepeatableCommand(f.interruptChange, "prune-archive", kept.Path, f.getPath("archive"),
			"--config", f.getPath("cluster.toml"))
		f.waitUntilHealthy()
		isPruned = f.readFromOldest(func() client.Offset { return required })
	}
}

// getRetainedStart returns the offset of the first change that is younger than archiveRetention.
func (w *workload) getRetainedStart() (start client.Offset) {
	w.updateRecord(func(history *record) {
		minTimestamp := time.Now().Add(-archiveRetention + clockTolerance).UnixNano()
		index := slices.IndexFunc(history.Feed, func(change client.Change) bool {
			return change.Timestamp >= minTimestamp
		})
		if start = history.FeedEnd; index >= 0 {
			start = history.Feed[index].Offset
		}
	})
	return start
}

// expireArchive injects faults until three of them have followed the deletion of the start of the run.
func (f *injector) expireArchive() {
	f.hasRetention = true
	for prunedCount := 0; prunedCount < 3 && f.err == nil; {
		f.injectOneOf("kill_primary", "kill_all", "isolate_primary", "erase_minority", "crash_loop", "reboot_all")
		if f.readFromOldest(f.load.getRetainedStart) {
			prunedCount++
		} else if f.load.getTime() > archiveRetention+recoveryTimeout {
			f.setError(fmt.Errorf("archive_retention is %v, and has deleted nothing", archiveRetention))
		}
	}
}
