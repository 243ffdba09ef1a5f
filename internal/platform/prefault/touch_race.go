//go:build race

package prefault

import "sync/atomic"

// touchWord declares no system call, because the race detector's atomic operations need a Go processor.
func touchWord(word *uint32) { atomic.AddUint32(word, 0) }
