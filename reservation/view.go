//go:build 386 || amd64 || arm || arm64 || loong64 || mips64le || mipsle || ppc64le || riscv64 || wasm

package reservation

import "unsafe"

// This file holds every conversion between the structs and their wire bytes. It builds on
// little-endian architectures only, where the two layouts are equal.

// The encoded sizes in bytes.
const (
	EventSize  = 128
	ResultSize = 32
)

// These declarations compile only if the structs have the encoded sizes.
var (
	_ [EventSize]byte  = [unsafe.Sizeof(Event{})]byte{}
	_ [ResultSize]byte = [unsafe.Sizeof(Result{})]byte{}
)

// ViewEvents returns the events encoded in data, sharing its memory. It ignores a trailing
// partial event.
func ViewEvents(data []byte) []Event { return viewSlice[Event](data) }

// ViewResults returns the results encoded in data, sharing its memory. It ignores a trailing
// partial result.
func ViewResults(data []byte) []Result { return viewSlice[Result](data) }

// ViewEventBytes returns the encoding of events, sharing their memory.
func ViewEventBytes(events []Event) []byte { return viewSlice[byte](events) }

// ViewResultBytes returns the encoding of results, sharing their memory.
func ViewResultBytes(results []Result) []byte { return viewSlice[byte](results) }

func viewSlice[To, From any](source []From) []To {
	var to To
	var from From
	length := uintptr(len(source)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	if length == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(source))), length)
}
