//go:build !race

package prefault

import (
	"sync/atomic"
	_ "unsafe" // for go:linkname
)

// The runtime keeps these two symbols for external callers (go.dev/issue/67401).

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// touchWord takes a write fault at word. The runtime cannot preempt a thread in a page fault, so the fault is
// declared as a system call, for which a garbage collection does not wait. The stack must not grow in between.
//
//go:nosplit
func touchWord(word *uint32) {
	enterSystemCall()
	atomic.AddUint32(word, 0)
	exitSystemCall()
}
