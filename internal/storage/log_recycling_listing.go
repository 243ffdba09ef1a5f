package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A segment is recycled only if a listing that began for that purpose has found its ops in a store. An earlier listing
// may show objects that have been deleted since. One store suffices, because the others are refilled from it.

const (
	// minRecyclingListingInterval and listedObjectsPerSecond bound the work of those listings.
	minRecyclingListingInterval = 100 * time.Millisecond
	listedObjectsPerSecond      = 5000
	// maxRecyclingListingWait is how long a log over its disk limit accepts writes while it waits for a listing.
	maxRecyclingListingWait = time.Second
)

// recyclingListing is the part of an uploader that serves archiver.isListingDue.
type recyclingListing struct {
	// confirmedRanges are the ops of such a listing, until retireSegments has used them. Log.mutex guards it.
	confirmedRanges []catalog.OpRange
	// confirmationTime is when the last one ended. It is zero without Options.UseGoroutines.
	confirmationTime time.Time
}

// isListedInStore reports whether the confirmedRanges of a store allow the recycling of s. The caller holds mutex.
func (l *Log) isListedInStore(s *segment) bool {
	ops := []catalog.OpRange{{FirstOp: s.firstOp, LastOp: s.lastOp}}
	// See awaitsGapFill and shouldRetireOldest.
	toleratesGap := s.repairEndPassCount != 0 || !l.options.KeepsUnarchivedOps && s.lastOp < l.findOldestOp()
	return s.lastOp < s.firstOp || slices.ContainsFunc(l.archiver.uploaders, func(u *uploader) bool {
		return u.confirmedRanges != nil && u.archivedOp >= s.lastOp && (toleratesGap ||
			len(catalog.IntersectOpRanges(l.view.catalog.FindMissingRanges(u.confirmedRanges, s.lastOp), ops)) == 0)
	})
}

// setIsListingDue ends the use of all confirmedRanges. The caller holds mutex.
func (l *Log) setIsListingDue(isDue, hasRecycled bool) {
	for _, u := range l.archiver.uploaders {
		u.confirmedRanges = nil
	}
	if isDue && !l.archiver.isListingDue {
		l.wakeUploaders()
	}
	if l.options.UseGoroutines && (hasRecycled || !l.archiver.isListingDue) {
		l.archiver.listingDueTime = time.Now()
	}
	l.archiver.isListingDue = isDue
}

// isListingOverdue reports that no listing has allowed a recycling in time. The caller holds mutex.
func (l *Log) isListingOverdue() bool {
	return l.options.UseGoroutines && l.archiver.isListingDue &&
		time.Since(l.archiver.listingDueTime) > maxRecyclingListingWait
}

func (l *Log) isListingDue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiver.isListingDue
}

// listAndRetireSegments is retireSegments for a log whose uploaders have no goroutines.
func (l *Log) listAndRetireSegments() {
	if l.retireSegments(); !l.isListingDue() {
		return
	}
	for _, u := range l.archiver.uploaders {
		if u.historyID.IsZero() {
			continue
		}
		err := u.openStore()
		if err == nil {
			err = u.listFiles()
		}
		if err != nil {
			l.mutex.Lock()
			u.lastError, u.isListed = fmt.Errorf("list %s: %w", u.store, err), false
			l.mutex.Unlock()
		}
	}
	l.retireSegments()
}

// shouldListForRecycling reports whether the goroutine of u starts such a listing now.
func (u *uploader) shouldListForRecycling() bool {
	l, interval := u.log, minRecyclingListingInterval
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.space.IsOverDiskLimit {
		interval = max(interval, time.Duration(len(u.files))*(time.Second/listedObjectsPerSecond))
	}
	return l.options.UseGoroutines && l.archiver.isListingDue && time.Since(u.confirmationTime) >= interval
}

// confirmListedRanges follows the acceptance of a listing that began while archiver.isListingDue was set.
func (u *uploader) confirmListedRanges() {
	l := u.log
	if l.options.UseGoroutines {
		u.confirmationTime = time.Now()
	}
	l.mutex.Lock()
	u.confirmedRanges = append(slices.Clip(u.listedRanges), catalog.OpRange{FirstOp: 0, LastOp: u.prunedOp})
	l.mutex.Unlock()
	l.wakeMaintenance()
}
