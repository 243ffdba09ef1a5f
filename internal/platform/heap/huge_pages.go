package heap

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back the next size bytes by which the heap grows with transparent huge pages.
// It makes nothing resident. The runtime has no such option, but it reuses free addresses before it maps new
// ones, and the advice stays with the addresses (journal/293-gateway-rate.md).
func AdviseHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // A kernel without huge pages keeps small pages.
	runtime.GC()
}
