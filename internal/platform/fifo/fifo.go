// Package fifo is a first-in, first-out queue whose items are contiguous.
package fifo

import "slices"

// Queue has constant amortized cost and reuses its array. The zero value is empty.
type Queue[T any] struct {
	items     []T
	headIndex int
}

// Push adds item as the newest.
func (q *Queue[T]) Push(item T) { q.items = append(q.items, item) }

// Prepend inserts items before the oldest.
func (q *Queue[T]) Prepend(items []T) { q.items = slices.Insert(q.items, q.headIndex, items...) }

// InsertAt inserts item at an index of GetItems. Its cost is proportional to the number of later items.
func (q *Queue[T]) InsertAt(index int, item T) {
	q.items = slices.Insert(q.items, q.headIndex+index, item)
}

// GetLength returns the number of queued items.
func (q *Queue[T]) GetLength() int { return len(q.items) - q.headIndex }

// GetItems returns the queued items, oldest first. They are valid until the queue changes.
func (q *Queue[T]) GetItems() []T { return q.items[q.headIndex:] }

// Pop removes and returns the oldest item. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	var zero T
	item := q.items[q.headIndex]
	q.items[q.headIndex] = zero
	q.headIndex++
	if 2*q.headIndex >= len(q.items) {
		length := copy(q.items, q.items[q.headIndex:])
		clear(q.items[length:])
		q.items, q.headIndex = q.items[:length], 0
	}
	return item
}

// RemoveIf removes the items for which shouldRemove is true and keeps the order of the others.
func (q *Queue[T]) RemoveIf(shouldRemove func(T) bool) {
	q.items = q.items[:q.headIndex+len(slices.DeleteFunc(q.GetItems(), shouldRemove))]
}

// Truncate keeps the oldest length items.
func (q *Queue[T]) Truncate(length int) {
	clear(q.GetItems()[length:])
	q.items = q.items[:q.headIndex+length]
}
