package arraystore

import (
	"os"

	"golang.org/x/sys/unix"
)

// pageTableEntrySize is the size in bytes of a page table entry on every 64-bit architecture.
const pageTableEntrySize = 8

// basePageSize is a variable so that tests can simulate another kernel.
var basePageSize = os.Getpagesize()

// selectHugePageAdvice returns the madvise advice for a large mapping. A transparent huge page covers
// one page of page table entries: 2 MiB with a basePageSize of 4 KiB, but 32 MiB with 16 KiB and 512 MiB
// with 64 KiB. The first write to each array would make that much resident, so the larger sizes are
// disabled, also where the kernel's default is "always".
func selectHugePageAdvice() int {
	if basePageSize*(basePageSize/pageTableEntrySize) > hugePageSize {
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
