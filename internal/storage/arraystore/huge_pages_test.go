package arraystore

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// readMappingFlags returns the kernel's VmFlags of the mapping that contains memory.
func readMappingFlags(t *testing.T, memory []byte) []string {
	t.Helper()
	text, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	address, isInMapping := uintptr(unsafe.Pointer(&memory[0])), false
	for line := range strings.Lines(string(text)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInMapping = start <= address && address < end
		} else if isInMapping && strings.HasPrefix(line, "VmFlags:") {
			return strings.Fields(line)
		}
	}
	t.Fatalf("no mapping contains address %#x", address)
	return nil
}

// expectMappingFlag checks the VmFlags of a large array under a simulated kernel.
func expectMappingFlag(t *testing.T, pageSize int, release, expectedFlag string) {
	t.Helper()
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	defer func() { basePageSize, kernelRelease = os.Getpagesize(), readKernelRelease() }()
	basePageSize, kernelRelease = pageSize, release
	store := New(Options{})
	defer store.Close()
	array := NewArray[uint64](store, 1, 1<<27)
	if flags := readMappingFlags(t, array.mapping); !slices.Contains(flags, expectedFlag) {
		t.Errorf("page size %d, release %q: VmFlags = %v, expected %q", pageSize, release, flags, expectedFlag)
	}
}

func TestHugePagesAboveTwoMiBAreDisabled(t *testing.T) {
	for pageSize, expectedFlag := range map[int]string{4 << 10: "hg", 16 << 10: "nh", 64 << 10: "nh"} {
		expectMappingFlag(t, pageSize, "6.4.0", expectedFlag)
	}
}

func TestHugePagesAreDisabledIfFaultsHoldTheMmapLock(t *testing.T) {
	for release, expectedFlag := range map[string]string{
		"5.15.0-91-generic": "nh", "6.3.13": "nh", "6.4-rc1": "hg", "6.12.48+deb13": "hg", "7.0.1": "hg", "": "hg",
	} {
		expectMappingFlag(t, 4<<10, release, expectedFlag)
	}
}
