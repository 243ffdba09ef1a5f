package arraystore

import (
	"fmt"
	"os"
	"reflect"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

// The log's own tables have the array IDs in these two ranges, and the state machine the others.
const (
	FirstReservedID = 100
	LastReservedID  = 129
	// The arrays of the second range are written only from rules version 4 on.
	FirstSystemID uint32 = 0xffffff00
	LastSystemID  uint32 = 0xffffff7f
)

// MaxElementSize is the limit in bytes of a checkpoint's chunk, which holds at least one element.
const MaxElementSize = 1 << 20

// IsReservedID reports whether id is in one of those ranges.
func IsReservedID(id uint32) bool {
	return id >= FirstReservedID && id <= LastReservedID || id >= FirstSystemID && id <= LastSystemID
}

// Array is a fixed-capacity array of a Store. Its elements start as zero and use
// memory only where they were touched. An index out of range panics.
type Array[T any] struct {
	elements []T
	region
}

// NewArray adds an array of maxLength elements to store. The id is part of the
// checkpoint format and must be unique in the store. T must contain neither pointers nor
// implicit padding. See Store.Reserve for a lack of address space.
func NewArray[T any](store *Store, id uint32, maxLength int) *Array[T] {
	if err := CheckFlatType(reflect.TypeFor[T](), "element"); err != nil {
		panic(fmt.Sprintf("statestore: array %d of %v: %v", id, reflect.TypeFor[T](), err))
	}
	return NewPaddedArray[T](store, id, maxLength)
}

// NewPaddedArray is NewArray for a struct T whose fields pass CheckFlatType. The caller must assign only fields and
// never a whole element, so that the padding between them stays zero.
func NewPaddedArray[T any](store *Store, id uint32, maxLength int) *Array[T] {
	store.requireNoSnapshot("NewArray")
	elementType := reflect.TypeFor[T]()
	switch _, exists := store.regions[id]; {
	case exists:
		panic(fmt.Sprintf("statestore: ID %d is already that of %s", id, store.DescribeArray(id)))
	case elementType.Size() == 0:
		panic(fmt.Sprintf("statestore: array %d: element type %v is empty", id, elementType))
	case elementType.Size() > MaxElementSize:
		panic(fmt.Sprintf("statestore: array %d: element type %v has %d bytes, expected at most %d; "+
			"use more and smaller elements", id, elementType, elementType.Size(), MaxElementSize))
	case maxLength < 0:
		panic(fmt.Sprintf("statestore: array %d: length %d is negative", id, maxLength))
	}
	array := &Array[T]{region: newRegion(store, id, int(elementType.Size()), maxLength)}
	array.elements = unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(array.memory))), maxLength)
	array.elementType = elementType
	store.regions[id] = &array.region
	return array
}

// FixOuterFields makes Store.CheckLayouts refuse a field that moves from one field of the struct T into another.
func (a *Array[T]) FixOuterFields() { a.hasFixedOuterFields = true }

// Omit makes Store.LoadChunk and Prefault skip the array, which then takes no memory unless it is written.
// The store must take no snapshot afterwards.
func (a *Array[T]) Omit() { a.isOmitted = true }

// IsOmitted reports whether Omit was called.
func (a *Array[T]) IsOmitted() bool { return a.isOmitted }

// GetMaxLength returns the number of elements.
func (a *Array[T]) GetMaxLength() int { return len(a.elements) }

// Get returns an element for reading. Writing through the pointer corrupts snapshots.
func (a *Array[T]) Get(index int) *T { return &a.elements[index] }

// GetRange returns count elements from firstIndex for reading.
func (a *Array[T]) GetRange(firstIndex, count int) []T { return a.elements[firstIndex:][:count:count] }

// Mutate returns an element for writing. The pointer may be written through until
// the next BeginSnapshot or Reset.
func (a *Array[T]) Mutate(index int) *T {
	element := &a.elements[index]
	a.callUnlessWritable((*region).prepareWrite, index)
	return element
}

// MutateRange is Mutate for count consecutive elements. Outside a snapshot it takes one step per chunk.
func (a *Array[T]) MutateRange(firstIndex, count int) []T {
	elements := a.GetRange(firstIndex, count)
	for index := firstIndex; index < firstIndex+count; index++ {
		if a.IsWritable(index) {
			index |= 1<<a.chunkShift - 1 // The last element of the chunk.
		} else {
			a.prepareWrite(index)
		}
	}
	return elements
}

// ReleaseRange sets count elements from firstIndex to zero, and returns their whole pages to the kernel.
func (a *Array[T]) ReleaseRange(firstIndex, count int) {
	elements, pageSize := a.MutateRange(firstIndex, count), os.Getpagesize()
	start, end := firstIndex*a.elementSize, (firstIndex+count)*a.elementSize
	pagesStart, pagesEnd := roundUp(start, pageSize), end/pageSize*pageSize
	if a.store.options.UseHeap || pagesStart >= pagesEnd {
		clear(elements)
		return
	}
	clear(a.memory[start:pagesStart])
	zeroMemory(a.memory[pagesStart:pagesEnd])
	clear(a.memory[pagesEnd:end])
}

// callUnlessWritable takes the slow path as a parameter because the compiler charges
// less for such a call than for a direct one, which lets it inline Mutate.
func (r *region) callUnlessWritable(slowPath func(*region, int), index int) {
	if !r.IsWritable(index) {
		slowPath(r, index)
	}
}

// IsWritable reports that Mutate(index) would do no more than Get(index).
func (r *region) IsWritable(index int) bool { return r.isWritable[index>>(r.chunkShift&63)] }

// GetWritableFlags returns the operands of IsWritable, which are valid for the life of the array.
func (r *region) GetWritableFlags() (isWritable []bool, chunkShift uint) {
	return r.isWritable, r.chunkShift
}

// PrefetchAll is Prefetch for many elements of at most 64 bytes, without a call for each.
func (a *Array[T]) PrefetchAll(indexes []uint32) {
	prefetch.LoadElements(unsafe.Pointer(unsafe.SliceData(a.elements)), unsafe.Sizeof(a.elements[0]), indexes)
}

// Prefault declares that the first length elements will be written soon. A
// background goroutine makes them resident, so that the writer takes no page
// faults. It changes no state, is cheap to repeat, and does nothing on small arrays.
// Its one caller need not be the writer.
func (a *Array[T]) Prefault(length int) {
	if size := length * a.elementSize; size > a.prefaultedSize && !a.isOmitted {
		a.prefault(size)
	}
}
