package gateway

import "slices"

// fifo is a queue with constant amortized cost that reuses its array. The zero value is empty.
type fifo[T any] struct {
	items     []T
	headIndex int
}

func (q *fifo[T]) push(item T)    { q.items = append(q.items, item) }
func (q *fifo[T]) getLength() int { return len(q.items) - q.headIndex }

// getItems returns the queued items, oldest first. They are valid until the next push or pop.
func (q *fifo[T]) getItems() []T { return q.items[q.headIndex:] }

func (q *fifo[T]) pop() T {
	var zero T
	item := q.items[q.headIndex]
	q.items[q.headIndex] = zero
	if q.headIndex++; 2*q.headIndex >= len(q.items) {
		length := copy(q.items, q.items[q.headIndex:])
		clear(q.items[length:])
		q.items, q.headIndex = q.items[:length], 0
	}
	return item
}

// removeIf removes the items for which shouldRemove is true and keeps the order of the others.
func (q *fifo[T]) removeIf(shouldRemove func(T) bool) {
	q.items = q.items[:q.headIndex+len(slices.DeleteFunc(q.getItems(), shouldRemove))]
}
