// Package eventview converts between events or results and their wire bytes without a copy. The
// reservation package builds only on architectures where the two layouts are equal.
package eventview

import (
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

// ViewEvents returns the events encoded in data, sharing its memory. It ignores a trailing
// partial event.
func ViewEvents(data []byte) []reservation.Event { return viewSlice[reservation.Event](data) }

// ViewResults returns the results encoded in data, sharing its memory. It ignores a trailing
// partial result.
func ViewResults(data []byte) []reservation.Result { return viewSlice[reservation.Result](data) }

// ViewEventBytes returns the encoding of events, sharing their memory.
func ViewEventBytes(events []reservation.Event) []byte { return viewSlice[byte](events) }

// ViewResultBytes returns the encoding of results, sharing their memory.
func ViewResultBytes(results []reservation.Result) []byte { return viewSlice[byte](results) }

func viewSlice[To, From any](source []From) []To {
	var to To
	var from From
	length := uintptr(len(source)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	if length == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(source))), length)
}
