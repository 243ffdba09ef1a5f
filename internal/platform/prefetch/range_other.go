//go:build !amd64 && !arm64

package prefetch

import "unsafe"

// LoadRange does nothing on this architecture.
func LoadRange(unsafe.Pointer, uintptr) {}

// LoadElements does nothing on this architecture.
func LoadElements(unsafe.Pointer, uintptr, []uint32) {}

func loadAddresses([]uintptr) {}

func loadSharedAddresses([]uintptr) {}
