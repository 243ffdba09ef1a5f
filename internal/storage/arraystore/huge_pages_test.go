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

func TestHugePagesAboveTwoMiBAreDisabled(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	defer func(pageSize int) { basePageSize = pageSize }(basePageSize)
	for pageSize, expectedFlag := range map[int]string{4 << 10: "hg", 16 << 10: "nh", 64 << 10: "nh"} {
		basePageSize = pageSize
		store := New(Options{})
		array := NewArray[uint64](store, 1, 1<<27)
		if flags := readMappingFlags(t, array.mapping); !slices.Contains(flags, expectedFlag) {
			t.Errorf("page size %d: VmFlags = %v, expected %q", pageSize, flags, expectedFlag)
		}
		store.Close()
	}
}
