// Package prefault makes memory resident without delaying the other threads of the process.
package prefault

import (
	"os"
	"unsafe"
)

// PopulateMemory makes page-aligned memory resident without changing its content. Other goroutines may write to
// memory meanwhile, but must not unmap it.
//
// The first write to a huge page takes 10 ms or more on a virtual machine. MADV_POPULATE_WRITE holds the process's
// mmap lock for that time, which blocks each thread that grows the heap or starts a thread. From Linux 6.4, a
// fault in user mode locks only its own mapping (journal/450-mmap-lock.md).
func PopulateMemory(memory []byte) {
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		touchWord((*uint32)(unsafe.Pointer(&memory[offset])))
	}
}
