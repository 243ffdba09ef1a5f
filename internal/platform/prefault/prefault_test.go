package prefault

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPopulateMemoryMakesPagesResidentAndKeepsConcurrentWrites(t *testing.T) {
	const pageCount, writtenPageCount, writeCount = 2048, 1024, 200
	pageSize := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, pageCount*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()

	var group sync.WaitGroup
	group.Go(func() { PopulateMemory(memory) })
	group.Go(runtime.GC)
	for index := range writeCount * writtenPageCount {
		memory[index%writtenPageCount*pageSize]++
	}
	group.Wait()

	residencies := make([]byte, pageCount)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)),
		uintptr(unsafe.Pointer(&residencies[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	for pageIndex, residency := range residencies {
		expected := byte(0)
		if pageIndex < writtenPageCount {
			expected = writeCount
		}
		if actual := memory[pageIndex*pageSize]; residency&1 == 0 || actual != expected {
			t.Fatalf("page %d has residency %d and value %d, expected 1 and %d", pageIndex, residency, actual, expected)
		}
	}
}
