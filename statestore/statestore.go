// Package statestore holds the replicated state of a packlog.StateMachine in typed arrays. The log saves their
// modified parts in checkpoints without stopping the state machine, loads them at a restart, sends them to a
// replica that lags, and compares their hashes between replicas.
//
// An [Array] has a fixed length and starts as zeros. It is outside the Go heap and uses memory only where it was
// written, in steps of up to 64 KiB, so choose a generous length. A [Map] finds values by key, and iterates in the
// order of the keys.
//
//	type account struct {
//		Balance int64
//		IsOpen  bool
//		_       [7]byte // Padding must be explicit.
//	}
//
//	accounts := statestore.NewArray[account](store, 1, 1<<20)
//	if accounts.Get(index).IsOpen {
//		accounts.Mutate(index).Balance += amount
//	}
//
//	indexesByName := statestore.NewMap[[32]byte, uint32](store, 2, 1<<20)
//	index, exists := indexesByName.Get(name)
//
// # Changing the layout
//
// A checkpoint records the ID, the length and the fields of each array and map, and a build that would misread it
// refuses to start. A build may rename types and fields, replace blank fields such as "_ [16]byte" with named ones,
// and add arrays and maps. It must write to new ones only under a new packlog.Application.RulesVersion. For any
// other change, add an array with another ID, and move the elements there under that version.
//
// A checkpoint also records which field of the state machine holds each array and map, and refuses a build that gives
// that field another ID. So keep those with the same length and element in fields, directly or in structs, slices,
// maps and interfaces. A closure hides them, and the replica then refuses to start. It also refuses a renamed field
// if another new name could hold the same array, unless the field has the tag `statestore:"EARLIER_NAME"`.
package statestore

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// Store is the set of arrays of one state machine. The log creates it and passes it to
// packlog.Application.NewStateMachine.
type Store arraystore.Store

// New returns an empty store, for a unit test of a state machine. The caller must Close it.
func New() *Store { return (*Store)(arraystore.New(arraystore.Options{})) }

// Close releases the memory of a store from New. Its arrays must not be used afterwards.
func (s *Store) Close() { (*arraystore.Store)(s).Close() }

// ReserveScratch returns an empty buffer to append to, which is not part of the state and lives as long as the
// store. Up to capacity bytes it uses huge pages if it can, and so takes fewer page faults than the Go heap.
func (s *Store) ReserveScratch(capacity int) []byte {
	return (*arraystore.Store)(s).ReserveScratch(capacity)
}

// Array is an array of a Store. An index out of range panics.
type Array[T any] struct{ array *arraystore.Array[T] }

// NewArray adds an array of length elements to store. Call it only in packlog.Application.NewStateMachine.
//
// T consists of numbers, booleans, arrays and structs: no pointer, string, slice, map, time.Time or implicit
// padding. It has at most 1 MiB. id identifies the array in checkpoints. It is unique among the arrays and maps of
// the store, and neither from 100 to 129 nor from 0xffffff00 to 0xffffff7f. A violation panics.
func NewArray[T any](store *Store, id uint32, length int) *Array[T] {
	requireUnreservedID(id)
	return &Array[T]{arraystore.NewArray[T]((*arraystore.Store)(store), id, length)}
}

func requireUnreservedID(id uint32) {
	if arraystore.IsReservedID(id) {
		panic(fmt.Sprintf("statestore: ID %d is reserved, like all from %d to %d and from %#x to %#x", id,
			arraystore.FirstReservedID, arraystore.LastReservedID, arraystore.FirstSystemID, arraystore.LastSystemID))
	}
}

// GetLength returns the number of elements.
func (a *Array[T]) GetLength() int { return a.array.GetMaxLength() }

// Get returns a copy of an element.
func (a *Array[T]) Get(index int) T { return *a.array.Get(index) }

// GetRange returns count elements from firstIndex without a copy. Write to them only as a [WriteGuard] allows.
// A checkpoint saves any other write too: after the first call, execution pauses at each checkpoint while the used part
// of the array is hashed and its modified part is copied.
func (a *Array[T]) GetRange(firstIndex, count int) []T { return a.array.ExposeRange(firstIndex, count) }

// Mutate returns an element for writing. The pointer may be written through until the end of the current prepare.
func (a *Array[T]) Mutate(index int) *T { return a.array.Mutate(index) }

// MutateRange is Mutate for count elements from firstIndex.
func (a *Array[T]) MutateRange(firstIndex, count int) []T {
	return a.array.MutateRange(firstIndex, count)
}

// Prefetch starts to load an element into the CPU cache. It ignores an index out of range.
func (a *Array[T]) Prefetch(index int) { a.array.Prefetch(index) }

// PrefetchAll is Prefetch for many elements of at most 64 bytes.
func (a *Array[T]) PrefetchAll(indexes []uint32) { a.array.PrefetchAll(indexes) }

// Prefault makes the first length elements resident in the background, so that their first writes take no page
// faults, and gives them huge pages. It changes no state and is cheap to repeat.
func (a *Array[T]) Prefault(length int) { a.array.Prefault(length) }

// WriteGuard lets a hot path skip the call of Mutate. Its methods are small enough to inline.
type WriteGuard struct {
	isWritable []bool // By chunk.
	chunkShift uint
}

// GetWriteGuard returns a guard that is valid for the life of the array.
func (a *Array[T]) GetWriteGuard() (guard WriteGuard) {
	guard.isWritable, guard.chunkShift = a.array.GetWritableFlags()
	return guard
}

// IsWritable reports whether the element at index may now be written through GetRange.
func (g *WriteGuard) IsWritable(index int) bool { return g.isWritable[index>>(g.chunkShift&63)] }

// IsRangeWritable reports whether the elements from firstIndex to lastIndex may now be written through GetRange.
func (g *WriteGuard) IsRangeWritable(firstIndex, lastIndex int) bool {
	return (firstIndex^lastIndex)>>(g.chunkShift&63) == 0 && g.IsWritable(firstIndex)
}
