package inventory

import (
	"math/bits"
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

const (
	// A cache whose slots are half used is emptied, and doubles them. A season has some 30,000 classes.
	minClassSlotCount, maxClassSlotCount = 1 << 13, 1 << 17
	// maxClassProbeCount bounds the cost of keys that collide.
	maxClassProbeCount = 4
)

// classCache is the part of the seatIndex that maps the show and the class of an event to their numbers, with one cache
// line for each. Any change of a show's names or sections empties it.
type classCache struct {
	entries []resolvedClass // Element 0 matches no event.
	numbers []uint16        // Indexes of entries, by hash.
}

// classNameWords is the allocation and the price level of an event.
type classNameWords [4]uint64

// resolvedClass is a result of findSearchClasses.
type resolvedClass struct {
	names     classNameWords
	scope     uint64 // See getClassKeyParts.
	showIndex uint32
	code      reservation.ClassCode
	// hasPools says that a pool has the class, so that the seated sections alone cannot reject a search.
	hasPools bool
	levels   uint64
	// class and hasPools are set by the first search of a whole show at one level.
	class *indexedClass
}

// getClassKeyParts returns all that findSearchClasses reads of a commandSearch or a commandCount, and its hash.
func getClassKeyParts(event *reservation.Event) (names *classNameWords, scope, hash uint64) {
	names, scope = (*classNameWords)(unsafe.Pointer(&event.UserData)), makeKey(event.Show, uint32(event.Flags)<<8|1)
	if event.Operation == reservation.OperationHoldInShow {
		names = (*classNameWords)(unsafe.Pointer(&event.TargetReservationID)) // OperationID follows it.
		scope |= uint64(event.Section&reservation.SearchPriceLevels) << 16
	}
	high, low := bits.Mul64(names[2]+names[1]*5+0xa0761d6478bd642f, scope+names[0]*3+names[3]*9+0xe7037ed1a0b428db)
	return names, scope, (high ^ low) * 0x9e3779b97f4a7c15 >> 32
}

func (c *classCache) removeAll() {
	if len(c.entries) > 1 {
		clear(c.entries)
		clear(c.numbers)
		c.entries = c.entries[:1]
	}
}

func (c *classCache) getSlot(hash uint64) *uint16 { return &c.numbers[hash&uint64(len(c.numbers)-1)] }

// guessNumber returns the index of the entry that resolveClass reads first.
func (c *classCache) guessNumber(event *reservation.Event) uint16 {
	if c.numbers == nil {
		return 0
	}
	_, _, hash := getClassKeyParts(event)
	return *c.getSlot(hash)
}

// probeClass returns the cached entry of event, or else nil and the hash for a new one. It writes nothing.
func (m *Machine) probeClass(event *reservation.Event) (*resolvedClass, uint64) {
	c := &m.seatIndex.classCache
	names, scope, hash := getClassKeyParts(event)
	for count := 0; count < maxClassProbeCount && c.numbers != nil; count++ {
		number := *c.getSlot(hash)
		entry := &c.entries[number]
		if (entry.scope^scope)|(entry.names[0]^names[0])|(entry.names[1]^names[1])|(entry.names[2]^names[2])|
			(entry.names[3]^names[3]) == 0 && !m.isShowDeleted(entry.showIndex) {
			return entry, hash
		}
		hash += uint64(toBit(number != 0))
	}
	return nil, hash
}

// resolveClass returns nil if the show or one of the names does not exist. The result is valid until the next call.
func (m *Machine) resolveClass(event *reservation.Event) *resolvedClass {
	cached, hash := m.probeClass(event)
	if cached != nil {
		return cached
	}
	c := &m.seatIndex.classCache
	if c.numbers == nil {
		c.numbers, c.entries = make([]uint16, minClassSlotCount), make([]resolvedClass, 1)
	}
	names, scope, firstHash := getClassKeyParts(event)
	entry, exists := resolvedClass{names: *names, scope: scope, showIndex: m.findShow(event.Show)}, false
	if entry.showIndex != 0 {
		entry.code, entry.levels, exists = m.findSearchClasses(entry.showIndex, event)
	}
	if !exists {
		return nil
	}
	if len(c.entries) == len(c.numbers)/2 {
		if c.removeAll(); len(c.numbers) < maxClassSlotCount {
			c.numbers = make([]uint16, 2*len(c.numbers))
		}
		hash = firstHash
	}
	if hash == firstHash+maxClassProbeCount {
		hash = firstHash
	}
	*c.getSlot(hash), c.entries = uint16(len(c.entries)), append(c.entries, entry)
	return &c.entries[len(c.entries)-1]
}
