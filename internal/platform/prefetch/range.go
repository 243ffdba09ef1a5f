//go:build amd64 || arm64

package prefetch

import "unsafe"

// LoadRange starts to load every cache line of the size > 0 bytes at address.
//
//go:noescape
func LoadRange(address unsafe.Pointer, size uintptr)

// LoadElements starts to load the first and the last byte of each listed element.
//
//go:noescape
func LoadElements(base unsafe.Pointer, elementSize uintptr, indexes []uint32)

//go:noescape
func loadAddresses(addresses []uintptr)

//go:noescape
func loadSharedAddresses(addresses []uintptr)
