//go:build amd64 || arm64

package statestore

import "unsafe"

// prefetchBytes starts to load every cache line of the size > 0 bytes at address.
//
//go:noescape
func prefetchBytes(address unsafe.Pointer, size uintptr)
