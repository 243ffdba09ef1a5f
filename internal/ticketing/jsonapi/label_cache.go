package jsonapi

import (
	"sync"

	"github.com/palomar-seats/packlog/reservation"
)

// maxCachedLabelCount bounds the label cache at about 60 MB.
const maxCachedLabelCount = 1 << 18

// incarnation is a reservation.Show.Incarnation, or missingShow.
type incarnation int64

// missingShow is the incarnation of a show that did not exist. Nothing is cached for it.
const missingShow incarnation = -1

// cacheKey qualifies a key with the incarnation of its show.
type cacheKey[T any] struct {
	incarnation incarnation
	key         T
}

// labelCache is shared by all requests. Within an incarnation of a show a label never changes and a section
// never changes its kind, so entries need no invalidation. An absent label is not cached, because an
// import can add it.
type labelCache struct {
	mutex     sync.RWMutex
	locations map[cacheKey[labelKey]]location
	labels    map[cacheKey[location]]reservation.Label
	pools     map[cacheKey[location]]bool
	// incarnations has, by show, that of the newest entry.
	incarnations map[uint32]incarnation
}

func newLabelCache() *labelCache {
	return &labelCache{
		locations: map[cacheKey[labelKey]]location{},
		labels:    map[cacheKey[location]]reservation.Label{},
		pools:     map[cacheKey[location]]bool{},

		incarnations: map[uint32]incarnation{},
	}
}

func newSectionKey(version incarnation, at location) cacheKey[location] {
	return cacheKey[location]{version, location{show: at.show, section: at.section}}
}

func (c *labelCache) findLocation(version incarnation, key labelKey) (at location, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	at, isCached = c.locations[cacheKey[labelKey]{version, key}]
	return at, isCached
}

// findLastIncarnation returns missingShow unless the cache has an entry of show.
func (c *labelCache) findLastIncarnation(show uint32) incarnation {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if version, isCached := c.incarnations[show]; isCached {
		return version
	}
	return missingShow
}

// findLabel returns the zero label as cached for a ticket of a pool.
func (c *labelCache) findLabel(version incarnation, at location) (label reservation.Label, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	label, isCached = c.labels[cacheKey[location]{version, at}]
	return label, isCached || at.isSeat && c.pools[newSectionKey(version, at)]
}

func (c *labelCache) addLabel(version incarnation, at location, label reservation.Label) {
	c.addEntry(at.show, version, func() {
		c.labels[cacheKey[location]{version, at}] = label
		c.locations[cacheKey[labelKey]{version, newLabelKey(at, label)}] = at
	})
}

// addPool records that the seats in the section of at have no labels.
func (c *labelCache) addPool(version incarnation, at location) {
	c.addEntry(at.show, version, func() { c.pools[newSectionKey(version, at)] = true })
}

func (c *labelCache) addEntry(show uint32, version incarnation, insert func()) {
	if version == missingShow {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.labels)+len(c.pools) >= maxCachedLabelCount {
		clear(c.labels)
		clear(c.locations)
		clear(c.pools)
		clear(c.incarnations)
	}
	c.incarnations[show] = version
	insert()
}
