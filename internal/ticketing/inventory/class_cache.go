package inventory

import (
	"math/bits"
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

const (
	// The table starts with minClassSlotsPerShow slots for each show, and grows up to maxClassSlotsPerShow.
	minClassSlotsPerShow, maxClassSlotsPerShow = 8, 64
	// spareClassShowCount is added to the number of shows, so that one show can have many classes.
	spareClassShowCount = 64
	// A table with fewer than minDenseClassSlotCount slots is at most an eighth full, so that few keys collide.
	minDenseClassSlotCount = 4096
	// maxClassProbeCount bounds the cost of keys that collide.
	maxClassProbeCount = 8
)

// classCache is the part of the seatIndex that maps the show and the class of an event to their numbers. It is a hash
// table with linear probing and one cache line for each slot. At its size limit a new key replaces another.
type classCache struct {
	slots     []resolvedClass // The length is 0 or a power of 2.
	usedCount int
	// generations counts the changes of the names and sections of each show, by show index.
	generations []uint16
}

// classNameWords is the allocation and the price level of an event.
type classNameWords [4]uint64

// resolvedClass is a result of findSearchClasses.
type resolvedClass struct {
	names     classNameWords
	scope     uint64 // See getClassKeyParts. It is 0 in an empty slot.
	showIndex uint32
	// generation is the show's element of classCache.generations, unless the entry is stale.
	generation uint16
	code       reservation.ClassCode
	levels     uint64
	// class is set by the first search of a whole show at one level.
	class *indexedClass
}

// getClassKeyParts returns all that findSearchClasses reads of event, and its hash, which is even.
// The low byte of scope has further bits of the hash.
func getClassKeyParts(event *reservation.Event) (names *classNameWords, scope uint64, hash uint32) {
	names, scope = (*classNameWords)(unsafe.Pointer(&event.UserData)), makeKey(event.Show, uint32(event.Flags)<<8|1)
	if event.Operation.IsHold() {
		names = (*classNameWords)(unsafe.Pointer(&event.TargetReservationID)) // OperationID follows it.
	}
	isSearch := toBit(event.Operation == reservation.OperationHoldInShow)
	scope |= uint64(event.Section&reservation.SearchPriceLevels&-isSearch) << 16
	high, low := bits.Mul64(names[2]+names[1]*5+0xa0761d6478bd642f, scope+names[0]*3+names[3]*9+0xe7037ed1a0b428db)
	product := (high ^ low) * 0x9e3779b97f4a7c15
	return names, scope | product>>56, uint32(product>>24) &^ 1
}

// invalidateShow makes the entries of a show stale.
func (c *classCache) invalidateShow(showIndex uint32) {
	if int(showIndex) >= len(c.generations) {
		return
	}
	if c.generations[showIndex]++; c.generations[showIndex] == 0 { // An old entry would be valid again.
		clear(c.slots)
		c.usedCount = 0
	}
}

func (c *classCache) getSlotIndex(hash uint32) uint32 { return hash & uint32(len(c.slots)-1) }

// findSlot returns the slot with the key of event, which may be stale. Otherwise it returns the slot for that key,
// which is nil in a table without slots.
func (c *classCache) findSlot(event *reservation.Event) (slot *resolvedClass, hasKey bool) {
	names, scope, hash := getClassKeyParts(event)
	for count := 0; count < maxClassProbeCount && len(c.slots) != 0; count++ {
		slot = &c.slots[c.getSlotIndex(hash+uint32(count))]
		hasKey = (slot.scope^scope)|(slot.names[0]^names[0])|(slot.names[1]^names[1])|(slot.names[2]^names[2])|
			(slot.names[3]^names[3]) == 0
		if hasKey || slot.scope == 0 {
			return slot, hasKey
		}
	}
	if slot != nil {
		slot = &c.slots[c.getSlotIndex(hash)]
	}
	return slot, false
}

// guessSlot is findSlot for the prefetcher. It compares no names, and returns nil if no slot has scope.
func (c *classCache) guessSlot(scope uint64, hash uint32) *resolvedClass {
	for count := 0; count < maxClassProbeCount && len(c.slots) != 0; count++ {
		switch slot := &c.slots[c.getSlotIndex(hash+uint32(count))]; slot.scope {
		case scope:
			return slot
		case 0:
			return nil
		}
	}
	return nil
}

// probeClass returns the cached entry of event, or nil. It writes nothing.
func (m *Machine) probeClass(event *reservation.Event) *resolvedClass {
	c := &m.seatIndex.classCache
	entry, hasKey := c.findSlot(event)
	if !hasKey || entry.generation != c.generations[entry.showIndex] || m.isShowDeleted(entry.showIndex) {
		return nil
	}
	return entry
}

// resolveClass returns nil if the show or one of the names does not exist. The result is valid until the next call.
func (m *Machine) resolveClass(event *reservation.Event) *resolvedClass {
	if cached := m.probeClass(event); cached != nil {
		return cached
	}
	showIndex := m.findShow(event.Show)
	if showIndex == 0 {
		return nil
	}
	code, levels, exists := m.findSearchClasses(showIndex, event)
	if !exists {
		return nil
	}
	c := &m.seatIndex.classCache
	m.seatIndex.growClassCache(m.shows.getEntryCount())
	c.generations = append(c.generations, make([]uint16, max(0, int(showIndex)+1-len(c.generations)))...)
	names, scope, _ := getClassKeyParts(event)
	entry, _ := c.findSlot(event)
	c.usedCount += int(toBit(entry.scope == 0))
	*entry = resolvedClass{
		names: *names, scope: scope, showIndex: showIndex, generation: c.generations[showIndex], code: code,
		levels: levels,
	}
	return entry
}

// growClassCache replaces a table that is too full by a larger, empty one. Copying the entries would delay one
// request by the page faults of the whole table.
func (index *seatIndex) growClassCache(showCount int) {
	c := &index.classCache
	slotCount := len(c.slots)
	isFull := 2*c.usedCount >= slotCount || 8*c.usedCount >= slotCount && slotCount < minDenseClassSlotCount
	if isFull && 2*slotCount <= maxClassSlotsPerShow*(showCount+spareClassShowCount) {
		slotCount = max(2*slotCount, 1<<bits.Len(uint(minClassSlotsPerShow*showCount)))
		index.discardedSize += len(c.slots) * int(unsafe.Sizeof(resolvedClass{}))
		c.slots, c.usedCount = allocateSlice[resolvedClass](index, slotCount), 0
	}
}
