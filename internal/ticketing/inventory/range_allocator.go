package inventory

import "math/bits"

const (
	sizeClassCount = 32
	// maxFitProbeCount bounds the ranges that allocate examines in the size class of the request.
	maxFitProbeCount = 8
)

// rangeAllocator allocates ranges of consecutive units in constant time. It merges adjacent free
// ranges, and keeps one list of them for each power of two of their length. The units from the
// caller's end onwards are unused, and no free range touches them.
type rangeAllocator struct {
	header table[rangeHeader]
	tags   table[rangeTag] // Per unit.
}

// A rangeLink is the first unit of a free range plus one, or 0 for none.
type rangeLink uint32

type rangeHeader struct {
	Lists     [sizeClassCount]rangeLink
	FreeCount uint32 // The units in all lists.
}

// rangeTag is zero except at the first and the last unit of a free range. Only the first has links.
type rangeTag struct {
	Length         uint32
	Next, Previous rangeLink
}

func newRangeAllocator(factory *tableFactory, unitCount int) rangeAllocator {
	return rangeAllocator{header: newTable[rangeHeader](factory, 1), tags: newTable[rangeTag](factory, unitCount)}
}

func getSizeClass(length uint32) int { return bits.Len32(length) - 1 }

func (a *rangeAllocator) getFreeCount() uint32 { return a.header.get(0).FreeCount }

// allocate returns the first of length > 0 units, and the end of the used units afterwards.
func (a *rangeAllocator) allocate(length, end uint32) (first, newEnd uint32, isAllocated bool) {
	link := a.findFreeRange(length)
	if link == 0 {
		return end, end + length, int(end)+int(length) <= len(a.tags.elements)
	}
	first = uint32(link - 1)
	if freeLength := a.removeFreeRange(first); freeLength > length {
		a.insertFreeRange(first+length, freeLength-length)
	}
	return first, end, true
}

func (a *rangeAllocator) findFreeRange(length uint32) rangeLink {
	lists, sizeClass := &a.header.get(0).Lists, getSizeClass(length)
	link := lists[sizeClass]
	for probeCount := 0; link != 0 && probeCount < maxFitProbeCount; probeCount++ {
		tag := a.tags.get(uint32(link - 1))
		if tag.Length >= length {
			return link
		}
		link = tag.Next
	}
	for _, link := range lists[sizeClass+1:] {
		if link != 0 {
			return link
		}
	}
	return 0
}

// release frees length > 0 units from first, which may be part of an allocation, and returns the end
// of the used units afterwards.
func (a *rangeAllocator) release(first, length, end uint32) (newEnd uint32) {
	if first > 0 && a.tags.get(first-1).Length != 0 {
		first -= a.tags.get(first - 1).Length
		length += a.removeFreeRange(first)
	}
	if first+length == end {
		return first
	}
	if a.tags.get(first+length).Length != 0 {
		length += a.removeFreeRange(first + length)
	}
	a.insertFreeRange(first, length)
	return end
}

func (a *rangeAllocator) insertFreeRange(first, length uint32) {
	header := a.header.mutate(0)
	list := &header.Lists[getSizeClass(length)]
	a.tags.mutate(first + length - 1).Length = length
	*a.tags.mutate(first) = rangeTag{Length: length, Next: *list}
	if *list != 0 {
		a.tags.mutate(uint32(*list - 1)).Previous = rangeLink(first + 1)
	}
	*list = rangeLink(first + 1)
	header.FreeCount += length
}

func (a *rangeAllocator) removeFreeRange(first uint32) (length uint32) {
	header, tag := a.header.mutate(0), *a.tags.get(first)
	if tag.Previous == 0 {
		header.Lists[getSizeClass(tag.Length)] = tag.Next
	} else {
		a.tags.mutate(uint32(tag.Previous - 1)).Next = tag.Next
	}
	if tag.Next != 0 {
		a.tags.mutate(uint32(tag.Next - 1)).Previous = tag.Previous
	}
	*a.tags.mutate(first) = rangeTag{}
	*a.tags.mutate(first + tag.Length - 1) = rangeTag{}
	header.FreeCount -= tag.Length
	return tag.Length
}
