// Package sliceview reinterprets the memory of a slice without a copy.
package sliceview

import "unsafe"

// Convert returns the memory of source as elements of type To, without a trailing partial element. Neither type may
// contain pointers, and source must be aligned for To.
func Convert[To, From any](source []From) []To {
	var to To
	var from From
	length := uintptr(len(source)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	if length == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(source))), length)
}
