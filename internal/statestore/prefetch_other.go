//go:build !amd64 && !arm64

package statestore

import "unsafe"

// prefetchBytes does nothing on this architecture.
func prefetchBytes(unsafe.Pointer, uintptr) {}

// prefetchElements does nothing on this architecture.
func prefetchElements(unsafe.Pointer, uintptr, []uint32) {}
