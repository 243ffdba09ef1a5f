package arraystore

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// pageTableEntrySize is the size in bytes of a page table entry on every 64-bit architecture.
const pageTableEntrySize = 8

// These are variables so that tests can simulate another kernel.
var (
	basePageSize  = os.Getpagesize()
	kernelRelease = readKernelRelease()
)

// readKernelRelease returns "" after an error.
func readKernelRelease() string {
	var name unix.Utsname
	_ = unix.Uname(&name)
	return unix.ByteSliceToString(name.Release[:])
}

// hasProcessWideFaultLock reports whether kernelRelease is before Linux 6.4, where each page fault holds the mmap lock.
func hasProcessWideFaultLock() bool {
	var major, minor int
	_, err := fmt.Sscanf(kernelRelease, "%d.%d", &major, &minor)
	return err == nil && (major < 6 || major == 6 && minor < 4)
}

// selectHugePageAdvice returns the madvise advice for a large mapping. A transparent huge page covers
// one page of page table entries: 2 MiB with a basePageSize of 4 KiB, but 32 MiB with 16 KiB and 512 MiB
// with 64 KiB. The first write to each array would make that much resident, so the larger sizes are
// disabled, also where the kernel's default is "always".
//
// With hasProcessWideFaultLock all sizes are disabled. The fault of a huge page can take over 10 ms, and an event
// loop would wait for one at each mmap call (journal/450-mmap-lock.md).
func selectHugePageAdvice() int {
	if basePageSize*(basePageSize/pageTableEntrySize) > hugePageSize || hasProcessWideFaultLock() {
		return unix.MADV_NOHUGEPAGE
	}
	return unix.MADV_HUGEPAGE
}

// LimitHugePages makes the state machine's arrays use huge pages only where Array.Prefault announces dense writes.
// Elsewhere one written element would make a whole huge page resident.
func (s *Store) LimitHugePages() {
	for id, region := range s.regions {
		if !IsReservedID(id) && region.hasHugePages() {
			region.hasLimitedHugePages = true
			_ = unix.Madvise(region.mapping, unix.MADV_NOHUGEPAGE) // It fails on a kernel without huge pages.
		}
	}
}
