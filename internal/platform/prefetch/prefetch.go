// Package prefetch starts to load memory into the CPU cache without waiting for it. Code that knows
// several addresses in advance uses it to overlap their cache misses. Nil and empty arguments are valid.
package prefetch

import (
	"reflect"
	"unsafe"
)

// LoadValue starts to load every cache line of *value.
func LoadValue[T any](value *T) {
	if value != nil {
		LoadRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// LoadSlice starts to load every cache line of elements.
func LoadSlice[T any](elements []T) {
	if len(elements) > 0 {
		LoadRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// GetObjectMemory returns, for LoadSlice, the memory that an interface value points to, or nil if it is no pointer.
func GetObjectMemory(pointer any) []byte {
	value := reflect.ValueOf(pointer)
	if value.Kind() != reflect.Pointer || value.IsNil() {
		return nil
	}
	return unsafe.Slice((*byte)(value.UnsafePointer()), value.Type().Elem().Size())
}
