package httpapi

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// maxShowCacheSize bounds each showCache in bytes.
	maxShowCacheSize = 128 << 20
	// showEntrySize is charged for each entry, which bounds the entries of shows that do not exist.
	showEntrySize = 16 << 10
	loadTimeout   = 8 * time.Second
	// failureLifetime is how long a failed load answers the requests that have no value to use.
	failureLifetime = 100 * time.Millisecond
)

var errCacheFull = errors.New("the cache is full")

// showCache holds one value per show. Requests drive its refreshes, so an idle cache costs the replicas nothing.
type showCache[T any] struct {
	// A request starts a load if the value is older than refreshAge, and waits for it beyond maxAge.
	refreshAge, maxAge time.Duration
	// load returns a new value and its size in bytes. previous may be nil.
	load func(ctx context.Context, show uint32, previous *T) (value *T, size int, err error)
	// getReadTime, unless it is nil, replaces the start of the load as the time of a value.
	getReadTime func(*T) time.Time
	// evictionInterval is the time after an eviction in which a further show gets errCacheFull.
	evictionInterval time.Duration
	// isCurrent, unless it is nil, exempts a value from refreshes.
	isCurrent func(value *T, now time.Time) bool

	mutex        sync.Mutex
	entries      map[uint32]*showEntry[T]
	totalSize    int
	evictionTime time.Time
}

type showEntry[T any] struct {
	value       *T
	size        int
	valueTime   time.Time // The start of the load of value.
	failure     error
	failureTime time.Time
	// loaded is closed when the running load ends. It is nil while none runs.
	loaded chan struct{}
}

// getValue returns a value whose load started at most maxAge before the call.
func (c *showCache[T]) getValue(ctx context.Context, show uint32) (*T, error) {
	for requestTime := time.Now(); ; {
		value, loaded, err := c.pollEntry(show, requestTime)
		if loaded == nil {
			return value, err
		}
		select {
		case <-loaded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// pollEntry returns a value, the load to wait for, or an error.
func (c *showCache[T]) pollEntry(show uint32, requestTime time.Time) (*T, <-chan struct{}, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[show]
	if entry == nil {
		if c.evictionInterval > 0 && requestTime.Sub(c.evictionTime) < c.evictionInterval {
			return nil, nil, errCacheFull
		}
		entry = &showEntry[T]{}
		c.entries[show] = entry
	}
	age, hasFailed := requestTime.Sub(entry.valueTime), requestTime.Sub(entry.failureTime) < failureLifetime
	isCurrent := age <= c.refreshAge ||
		c.isCurrent != nil && entry.value != nil && c.isCurrent(entry.value, requestTime)
	if !isCurrent && entry.loaded == nil && !hasFailed {
		entry.loaded = make(chan struct{})
		go c.refreshEntry(show, entry, entry.value)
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

func (c *showCache[T]) refreshEntry(show uint32, entry *showEntry[T], previous *T) {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	startTime := time.Now()
	value, size, err := c.load(ctx, show, previous)
	if err == nil && c.getReadTime != nil {
		startTime = c.getReadTime(value)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totalSize -= entry.size
	if err == nil {
		entry.value, entry.size, entry.valueTime = value, size+showEntrySize, startTime
	} else {
		entry.failure, entry.size, entry.failureTime = err, max(entry.size, showEntrySize), time.Now()
	}
	c.totalSize += entry.size
	c.evictEntries()
	close(entry.loaded)
	entry.loaded = nil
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
