package httpapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/platform/bootclock"
)

const (
	// maxShowCacheSize bounds each showCache in bytes.
	maxShowCacheSize = 128 << 20
	// showEntrySize is charged for each entry, which bounds the entries of shows that do not exist.
	showEntrySize = 16 << 10
	loadTimeout   = 8 * time.Second
	// failureLifetime is how long a failed load answers the requests that have no value to use.
	failureLifetime = 100 * time.Millisecond
	// A show is active until activeShowTimeout after its last request, or until a load fails.
	activeShowTimeout = 5 * time.Second
	// firstLoadTurnCount bounds the loads of shows without a value that one credential has started.
	firstLoadTurnCount = 8
)

var errCacheFull = errors.New("the cache is full")

// showRejection is the error of a load that has read the state at readTime. It becomes stale like a value.
type showRejection struct {
	error
	readTime time.Time
}

func (r *showRejection) Unwrap() error { return r.error }

// showCache holds one value per show. Only recent requests cause refreshes, so an idle cache costs nothing.
type showCache[T any] struct {
	// A request starts a load if the value is older than refreshAge, and waits for it beyond maxAge.
	refreshAge, maxAge time.Duration
	// maxActiveCount shows get a load in each refreshAge even without a request, beside up to maxLoadCount-1 running
	// ones. So their requests do not wait for a slow load (journal/5220-reads-in-an-overload.md).
	maxActiveCount, maxLoadCount int
	// load returns a new value and its size in bytes. previous may be nil.
	load func(ctx context.Context, show uint32, previous *T) (value *T, size int, err error)
	// getReadTime, unless it is nil, replaces the start of the load as the time of a value.
	getReadTime func(*T) time.Time
	// linkValue, unless it is nil, completes a value that replaces previous, which may be nil, and returns its size.
	linkValue func(value, previous *T) (size int)
	// evictionInterval is the time after an eviction in which a further show gets errCacheFull.
	evictionInterval time.Duration
	// firstValueTimeout, unless it is 0, bounds the wait for a turn and the first load together.
	firstValueTimeout time.Duration
	// isCurrent, unless it is nil, exempts a value from refreshes.
	isCurrent func(value *T, now time.Time) bool

	mutex        sync.Mutex
	entries      map[uint32]*showEntry[T]
	totalSize    int
	evictionTime time.Time
	jumpCount    uint64 // The bootclock.GetJumpCount of all entries.
	// A timer runs while activeEntries is not empty.
	activeEntries  []*showEntry[T]
	firstLoadTurns *httpserver.ReadTurns
}

type showEntry[T any] struct {
	show        uint32
	value       *T
	size        int
	valueTime   time.Time // The start of the load of value.
	failure     error
	failureTime time.Time
	requestTime time.Time
	isActive    bool
	loadCount   int
	// loaded is closed when the next load ends. It is nil while none runs.
	loaded chan struct{}
}

// getValue returns a value whose time is at most maxAge before the call.
func (c *showCache[T]) getValue(ctx context.Context, show uint32) (*T, error) {
	return c.getValueFor(ctx, httpserver.GetPrincipal(ctx), show)
}

// getValueFor starts the first load of a show only in a turn of principal, since any number of shows may not exist.
func (c *showCache[T]) getValueFor(ctx context.Context, principal credentials.Principal, show uint32) (*T, error) {
	turns := c.findFirstLoadTurns(show)
	if turns == nil {
		return c.waitForValue(ctx, show)
	}
	return httpserver.WaitWithinCallerTimeout(ctx, func(ctx context.Context) (*T, error) {
		return c.loadFirstValue(ctx, turns, principal, show)
	})
}

func (c *showCache[T]) loadFirstValue(
	ctx context.Context, turns *httpserver.ReadTurns, principal credentials.Principal, show uint32,
) (*T, error) {
	if c.firstValueTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.firstValueTimeout)
		defer cancel()
	}
	var value *T
	err := turns.RunRead(ctx, principal, func() (err error) {
		value, err = c.waitForValue(ctx, show)
		return err
	})
	return value, err
}

// findFirstLoadTurns returns nil if show has a value or a running load.
func (c *showCache[T]) findFirstLoadTurns(show uint32) *httpserver.ReadTurns {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[show]; entry != nil && (entry.value != nil || entry.loaded != nil) {
		return nil
	}
	if c.firstLoadTurns == nil {
		c.firstLoadTurns = &httpserver.ReadTurns{TurnCount: firstLoadTurnCount}
	}
	return c.firstLoadTurns
}

func (c *showCache[T]) waitForValue(ctx context.Context, show uint32) (*T, error) {
	requestTime := time.Now()
	value, loaded, err := c.pollEntry(show, requestTime)
	if loaded == nil {
		return value, err
	}
	return c.waitForLoad(ctx, show, requestTime, loaded)
}

func (c *showCache[T]) waitForLoad(
	ctx context.Context, show uint32, requestTime time.Time, loaded <-chan struct{},
) (*T, error) {
	return httpserver.WaitWithinCallerTimeout(ctx, func(ctx context.Context) (value *T, err error) {
		for loaded != nil {
			select {
			case <-loaded:
				value, loaded, err = c.pollEntry(show, requestTime)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return value, err
	})
}

// pollEntry returns a value, the load to wait for, or an error.
func (c *showCache[T]) pollEntry(show uint32, requestTime time.Time) (*T, <-chan struct{}, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if jumpCount := bootclock.GetJumpCount(); jumpCount != c.jumpCount { // The ages are unknown.
		clear(c.entries)
		c.jumpCount, c.totalSize = jumpCount, 0
	}
	entry := c.entries[show]
	if entry == nil {
		if c.evictionInterval > 0 && requestTime.Sub(c.evictionTime) < c.evictionInterval {
			return nil, nil, errCacheFull
		}
		entry = &showEntry[T]{show: show}
		c.entries[show] = entry
	}
	age, hasFailed := requestTime.Sub(entry.valueTime), requestTime.Sub(entry.failureTime) < failureLifetime
	if rejection, isRejection := errors.AsType[*showRejection](entry.failure); isRejection {
		hasFailed = hasFailed && requestTime.Sub(rejection.readTime) <= c.maxAge
	}
	isCurrent := age <= c.refreshAge || entry.isActive && age <= c.maxAge ||
		c.isCurrent != nil && entry.value != nil && c.isCurrent(entry.value, requestTime)
	if !isCurrent && entry.loaded == nil && !hasFailed {
		c.startLoad(entry)
	}
	if entry.requestTime = requestTime; !entry.isActive && !hasFailed && len(c.activeEntries) < c.maxActiveCount {
		if entry.isActive, c.activeEntries = true, append(c.activeEntries, entry); len(c.activeEntries) == 1 {
			time.AfterFunc(c.refreshAge, c.refreshActiveShows)
		}
	}
	switch {
	case age <= c.maxAge:
		return entry.value, nil, nil
	case hasFailed:
		return nil, nil, entry.failure
	default:
		return nil, entry.loaded, nil
	}
}

// startLoad needs mutex.
func (c *showCache[T]) startLoad(entry *showEntry[T]) {
	if entry.loadCount++; entry.loaded == nil {
		entry.loaded = make(chan struct{})
	}
	go c.refreshEntry(entry, entry.value)
}

func (c *showCache[T]) refreshActiveShows() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.activeEntries = slices.DeleteFunc(c.activeEntries, func(entry *showEntry[T]) bool {
		entry.isActive = c.entries[entry.show] == entry && now.Sub(entry.requestTime) < activeShowTimeout &&
			entry.failureTime.Before(entry.requestTime)
		if entry.isActive && entry.loadCount < c.maxLoadCount {
			c.startLoad(entry)
		}
		return !entry.isActive
	})
	if len(c.activeEntries) > 0 {
		time.AfterFunc(c.refreshAge, c.refreshActiveShows)
	}
}

func (c *showCache[T]) refreshEntry(entry *showEntry[T], previous *T) {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	startTime := time.Now()
	value, size, err := c.load(ctx, entry.show, previous)
	if err == nil && c.getReadTime != nil {
		startTime = c.getReadTime(value)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSize := entry.size
	if err != nil {
		entry.failure, entry.size, entry.failureTime = err, max(entry.size, showEntrySize), time.Now()
	} else if !startTime.Before(entry.valueTime) { // A later load may have ended first.
		if c.linkValue != nil {
			size = c.linkValue(value, entry.value)
		}
		entry.value, entry.size, entry.valueTime = value, size+showEntrySize, startTime
	}
	if c.entries[entry.show] == entry {
		c.totalSize += entry.size - previousSize
	}
	c.evictEntries()
	close(entry.loaded)
	entry.loaded = nil
	if entry.loadCount--; entry.loadCount > 0 {
		entry.loaded = make(chan struct{})
	}
}

// evictEntries removes random entries without a running load until the cache is within maxShowCacheSize.
func (c *showCache[T]) evictEntries() {
	for show, entry := range c.entries {
		if c.totalSize <= maxShowCacheSize {
			return
		}
		if entry.loaded == nil {
			c.totalSize -= entry.size
			delete(c.entries, show)
			c.evictionTime = time.Now()
		}
	}
}
