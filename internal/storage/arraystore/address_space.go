package arraystore

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// heapAddressSpace is what every mapping leaves to the Go runtime, which ends the process if it cannot map memory.
const heapAddressSpace = 1 << 30

// ErrAddressSpace means that the process may not reserve the address space of a store.
var ErrAddressSpace = errors.New("cannot reserve the address space of the state")

// mappingMutex makes CheckAddressSpace and the mapping after it atomic.
var mappingMutex sync.Mutex

// Reserve calls addArrays, which calls NewArray, ReserveScratch or ExpectSnapshots. If one of them lacks address
// space, it closes the store and returns ErrAddressSpace. Outside Reserve they panic.
func (s *Store) Reserve(addArrays func()) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		err, _ = cause.(error)
		if !errors.Is(err, ErrAddressSpace) {
			panic(cause)
		}
		s.Close()
	}()
	addArrays()
	return nil
}

func reserveAddressSpace(size int) ([]byte, error) {
	mappingMutex.Lock()
	defer mappingMutex.Unlock()
	if err := CheckAddressSpace(uint64(size)); err != nil {
		return nil, err
	}
	const flags = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("%w: mmap of %d MiB: %w; set vm.overcommit_memory to 0 or 1, and raise ulimit -v and -d",
			ErrAddressSpace, size>>20, err)
	}
	return memory, nil
}

// CheckAddressSpace returns ErrAddressSpace if RLIMIT_AS does not allow size more bytes. It leaves the decision to
// mmap if the limit or the size of the process is unknown.
func CheckAddressSpace(size uint64) error {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_AS, &limit)
	if limit.Cur == unix.RLIM_INFINITY {
		return nil
	}
	var pageCount uint64
	statistics, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statistics), &pageCount)
	if pageCount*uint64(os.Getpagesize())+size+heapAddressSpace <= limit.Cur {
		return nil
	}
	return fmt.Errorf("%w: RLIMIT_AS is %d GiB; remove that limit (ulimit -v, or LimitAS of systemd) and limit the "+
		"resident memory instead, or see docs/reference/limits.md for the required size",
		ErrAddressSpace, limit.Cur>>30)
}
