//go:build amd64 || arm64

package statestore

import "unsafe"

// prefetchBytes starts to load every cache line of the size > 0 bytes at address.
//
//go:noescape
func prefetchBytes(address unsafe.Pointer, size uintptr)

// prefetchElements starts to load the first and the last byte of each listed element.
//
//go:noescape
func prefetchElements(base unsafe.Pointer, elementSize uintptr, indexes []uint32)
