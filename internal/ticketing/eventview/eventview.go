// Package eventview converts between events or results and their wire bytes without a copy. The
// reservation package builds only on architectures where the two layouts are equal.
package eventview

import (
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/reservation"
)

// ViewEvents returns the events encoded in data, sharing its memory. It ignores a trailing
// partial event.
func ViewEvents(data []byte) []reservation.Event { return sliceview.Convert[reservation.Event](data) }

// ViewResults returns the results encoded in data, sharing its memory. It ignores a trailing
// partial result.
func ViewResults(data []byte) []reservation.Result {
	return sliceview.Convert[reservation.Result](data)
}

// ViewEventBytes returns the encoding of events, sharing their memory.
func ViewEventBytes(events []reservation.Event) []byte { return sliceview.Convert[byte](events) }

// ViewResultBytes returns the encoding of results, sharing their memory.
func ViewResultBytes(results []reservation.Result) []byte { return sliceview.Convert[byte](results) }
