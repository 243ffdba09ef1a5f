package inventory

import (
	"unsafe"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/statestore"
)

// table is an array whose writes can be rolled back while a linked chain executes. Every write
// goes through mutate, so a rollback restores every counter and index without knowing any rule.
type table[T any] struct {
	array    statestore.Array[T]
	elements []T // For reading only.
	tableWriter
}

// tableWriter is the untyped part of mutate.
type tableWriter struct {
	guard statestore.WriteGuard
	undo  *undoLog
	// mutateBytes calls Array.Mutate and returns the element's bytes.
	mutateBytes func(index uint32) []byte
}

// tableFactory assigns consecutive array IDs.
type tableFactory struct {
	store  *statestore.Store
	undo   *undoLog
	lastID uint32
}

func newTable[T any](factory *tableFactory, length int) table[T] {
	factory.lastID++
	array := statestore.NewArray[T](factory.store, factory.lastID, length)
	return table[T]{array: *array, elements: array.GetRange(0, length), tableWriter: tableWriter{
		guard: array.GetWriteGuard(),
		undo:  factory.undo,
		mutateBytes: func(index uint32) []byte {
			element := array.Mutate(int(index))
			return unsafe.Slice((*byte)(unsafe.Pointer(element)), unsafe.Sizeof(*element))
		},
	}}
}

func (t *table[T]) get(index uint32) *T { return &t.elements[index] }

func (t *table[T]) getRange(firstIndex, count uint32) []T { return t.elements[firstIndex:][:count] }

func (t *table[T]) mutate(index uint32) *T {
	t.callUnlessWritable((*tableWriter).prepareWrite, index)
	return &t.elements[index]
}

// mutateRange is mutate for count > 0 consecutive elements.
func (t *table[T]) mutateRange(firstIndex, count uint32) []T {
	if t.undo.isActive || !t.guard.IsRangeWritable(int(firstIndex), int(firstIndex+count-1)) {
		t.prepareRangeWrite(firstIndex, count)
	}
	return t.getRange(firstIndex, count)
}

func (t *table[T]) prepareRangeWrite(firstIndex, count uint32) {
	elements := t.array.MutateRange(int(firstIndex), int(count))
	if t.undo.isActive {
		t.undo.saveBytes(viewBytes(elements))
	}
}

// mutateZeroRange is mutateRange for elements that have been zero since the current chain started. A
// rollback needs no copy of them.
func (t *table[T]) mutateZeroRange(firstIndex, count uint32) []T {
	elements := t.array.MutateRange(int(firstIndex), int(count))
	if t.undo.isActive {
		t.undo.zeroTargets = append(t.undo.zeroTargets, viewBytes(elements))
	}
	return elements
}

// clearElement sets an element to zero, without a write if it is zero.
func clearElement[T comparable](t *table[T], index uint32) {
	var zero T
	if *t.get(index) != zero {
		*t.mutate(index) = zero
	}
}

func viewBytes[T any](elements []T) []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), len(elements)*int(unsafe.Sizeof(element)))
}

// callUnlessWritable takes the slow path as a parameter, which lets the compiler inline mutate.
func (w *tableWriter) callUnlessWritable(slowPath func(*tableWriter, uint32), index uint32) {
	if w.undo.isActive || !w.guard.IsWritable(int(index)) {
		slowPath(w, index)
	}
}

//go:noinline
func (w *tableWriter) prepareWrite(index uint32) {
	if element := w.mutateBytes(index); w.undo.isActive {
		w.undo.saveBytes(element)
	}
}

func (t *table[T]) prefetch(index uint32) { t.array.Prefetch(int(index)) }

func (t *table[T]) prefetchAll(indexes []uint32) { t.array.PrefetchAll(indexes) }

// getAddress accepts any index.
func (t *table[T]) getAddress(index uint32) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(t.elements))) + uintptr(index)*unsafe.Sizeof(t.elements[0])
}

// queueElement adds the first and the last byte of an element.
func (t *table[T]) queueElement(queue *prefetch.Queue, index uint32) {
	queue.AddPair(t.getAddress(index), unsafe.Sizeof(t.elements[0])-1)
}

func (t *table[T]) queueRange(queue *prefetch.Queue, firstIndex, count uint32) {
	queue.AddRange(t.getAddress(firstIndex), uintptr(count)*unsafe.Sizeof(t.elements[0]))
}

// prefaultMargin is how far ahead of its allocator a growing table is made resident.
const prefaultMargin = 4 << 20

// largeInventorySlotCount is the size from which the tables that a sale fills are prefaulted in advance.
const largeInventorySlotCount = 1 << 14

// prefaultAfter keeps the page faults of a table that is filled in index order off this thread.
// A small table is left alone unless expectsGrowth is set.
func (t *table[T]) prefaultAfter(index uint32, expectsGrowth bool) {
	var element T
	if size := int(unsafe.Sizeof(element)); expectsGrowth || int(index)*size >= prefaultMargin/4 {
		t.array.Prefault(int(index) + prefaultMargin/size)
	}
}

// maxUndoSize bounds the undo log of a chain under wire.RulesVersion1 (FuzzRequestCost).
const maxUndoSize = 32 << 20

// undoLog holds the old bytes of the elements that the current linked chain has modified. Its
// buffers are reused, so it allocates only when a chain is larger than all earlier ones.
type undoLog struct {
	isActive bool
	targets  [][]byte
	oldBytes []byte
	// zeroTargets were zero before the chain.
	zeroTargets [][]byte
	// peakSize is the largest size in bytes that a chain has needed.
	peakSize int
}

func (log *undoLog) saveBytes(target []byte) {
	log.targets = append(log.targets, target)
	log.oldBytes = append(log.oldBytes, target...)
}

func (log *undoLog) rollBack() {
	end := len(log.oldBytes)
	for index := len(log.targets) - 1; index >= 0; index-- {
		target := log.targets[index]
		end -= len(target)
		copy(target, log.oldBytes[end:])
	}
	for _, target := range log.zeroTargets {
		clear(target)
	}
}

func (log *undoLog) reset() {
	entryCount := len(log.targets) + len(log.zeroTargets)
	log.peakSize = max(log.peakSize, len(log.oldBytes)+entryCount*int(unsafe.Sizeof(log.oldBytes)))
	log.isActive, log.targets, log.oldBytes = false, log.targets[:0], log.oldBytes[:0]
	log.zeroTargets = log.zeroTargets[:0]
}
