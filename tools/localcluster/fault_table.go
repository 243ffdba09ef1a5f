package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// faultState is the content of the fault table.
type faultState struct {
	// droppedLinks has one bit per ordered pair of replicas; see getLinkBit.
	droppedLinks atomic.Uint64
	// fullDisks has one bit per replica.
	fullDisks atomic.Uint64

	replicaDelays [config.MaxReplicaCount]nodeDelays
	gatewayDelays [maxSlowGatewayCount]nodeDelays
}

// faultTable is a file that the launcher and its children map. A change takes
// effect in all of them at once, also in a paused or restarted one, and a check
// costs one load.
type faultTable struct {
	*faultState
	file    *os.File
	mapping []byte
}

func openFaultTable(directory string) (*faultTable, error) {
	const size = int(unsafe.Sizeof(faultState{}))
	file, err := os.OpenFile(filepath.Join(directory, ".faults"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	var mapping []byte
	if err = file.Truncate(int64(size)); err == nil {
		mapping, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", file.Name(), err), file.Close())
	}
	return &faultTable{faultState: (*faultState)(unsafe.Pointer(&mapping[0])), file: file, mapping: mapping}, nil
}

// acquire excludes a second launcher from the directory and clears all faults.
func (t *faultTable) acquire() error {
	if err := unix.Flock(int(t.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another local cluster is running in %s: %w", filepath.Dir(t.file.Name()), err)
	}
	t.droppedLinks.Store(0)
	t.fullDisks.Store(0)
	t.clearDelays()
	return nil
}

// close unlocks explicitly, because a child that is between fork and exec shares the descriptor and
// would keep the lock.
func (t *faultTable) close() error {
	return errors.Join(unix.Flock(int(t.file.Fd()), unix.LOCK_UN), unix.Munmap(t.mapping), t.file.Close())
}

func (t *faultTable) isLinkDropped(from, to int) bool {
	return t.droppedLinks.Load()&getLinkBit(from, to) != 0
}

func getLinkBit(from, to int) uint64 { return 1 << (from*config.MaxReplicaCount + to) }
