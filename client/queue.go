package client

import "slices"

// callQueue is the FIFO of calls that wait for space in the session's window.
type callQueue struct {
	calls []*Call
	head  int
}

func (q *callQueue) isEmpty() bool { return q.head == len(q.calls) }

func (q *callQueue) push(call *Call) {
	if q.head > len(q.calls)/2 {
		q.calls, q.head = slices.Delete(q.calls, 0, q.head), 0
	}
	q.calls = append(q.calls, call)
}

func (q *callQueue) prepend(calls []*Call) { q.calls = slices.Insert(q.calls, q.head, calls...) }

func (q *callQueue) pop() *Call {
	call := q.calls[q.head]
	q.calls[q.head] = nil
	q.head++
	return call
}

// remove reports whether call was queued.
func (q *callQueue) remove(call *Call) bool {
	index := slices.Index(q.calls[q.head:], call)
	if index < 0 {
		return false
	}
	// Calls mostly time out from the front, so shifting the front costs least.
	copy(q.calls[q.head+1:], q.calls[q.head:q.head+index])
	q.pop()
	return true
}
