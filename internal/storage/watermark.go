package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// DefaultWatermarkDirectory is memory-backed, so a reboot clears it.
const DefaultWatermarkDirectory = "/dev/shm"

// ErrWatermarkUnavailable means that a directory has no usable watermark and cannot get one. A
// replica is safe without: its peers then verify it after every start.
var ErrWatermarkUnavailable = errors.New("the watermark is unavailable")

// Watermark is a lower bound on what a replica has made durable and announced.
// A data directory below it has been rolled back.
type Watermark struct {
	// View is the replica's durable view.
	View uint64
	// LogView, Op and Checksum identify the durable head of its log.
	LogView  uint64
	Op       uint64
	Checksum wire.Checksum
	// Generations is the durable Metadata.Generations.
	Generations wire.RecoveryGenerations
	// ForkID is GetForkID of the durable history. Generations restart in each fork, so they do not tell two apart.
	ForkID uint64
}

// GetForkID returns the nonce and the fork number of id, or 0 unless a forced quorum has begun that history.
func GetForkID(id wire.HistoryID) uint64 {
	if id.GetForkNumber() == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(id[:])
}

// WatermarkStore keeps one Watermark across process restarts, but not across
// reboots. One goroutine at a time uses it. No method blocks.
type WatermarkStore interface {
	Load() (Watermark, bool)
	Store(Watermark)
	Delete()
	// LoadSeal returns the argument of StoreSeal, unless Store or Delete has followed. Until then Load returns nothing.
	LoadSeal() (SealedWatermark, bool)
	StoreSeal(SealedWatermark)
	// LoadTimeEstimate returns the last argument of StoreTimeEstimate since Delete, or zero.
	LoadTimeEstimate() wire.TimeEstimate
	StoreTimeEstimate(wire.TimeEstimate)
}

// MemoryWatermarkStore is a WatermarkStore for simulations. The zero value is empty.
type MemoryWatermarkStore struct {
	watermark    Watermark
	isPresent    bool
	seal         SealedWatermark
	timeEstimate wire.TimeEstimate
}

// Load implements WatermarkStore.
func (s *MemoryWatermarkStore) Load() (Watermark, bool) { return s.watermark, s.isPresent }

// Store implements WatermarkStore.
func (s *MemoryWatermarkStore) Store(watermark Watermark) {
	s.watermark, s.isPresent, s.seal = watermark, true, SealedWatermark{}
}

// Delete implements WatermarkStore.
func (s *MemoryWatermarkStore) Delete() { *s = MemoryWatermarkStore{} }

// The file has three slots. The first starts with the number of the valid slot,
// 1 or 2, or with 0. Store fills the other slot and then switches that number
// atomically, so a process that is killed at any instruction leaves a whole value.
// StoreSeal adds sealSelectorIncrement to the number, which earlier releases take for no watermark.
// Two more slots continue slots 1 and 2 with the fields that version 0.4 lacks.
const (
	watermarkSlotSize       = 128
	watermarkFileSize       = 5 * watermarkSlotSize
	watermarkChecksumOffset = 112
	watermarkFormatVersion  = 1
	// watermarkFieldsSize is the part of a Watermark that precedes its continuation.
	watermarkFieldsSize = 88
)

// MappedWatermarkStore is a WatermarkStore in a memory-mapped file.
type MappedWatermarkStore struct {
	memory       []byte
	lock         *os.File
	clusterID    wire.ClusterID
	replicaIndex int
}

// GetWatermarkPath returns the path of a replica's watermark file.
func GetWatermarkPath(directory string, clusterID wire.ClusterID, replicaIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("packlog-%s-%d.watermark", clusterID, replicaIndex))
}

// checkMemoryBacked refuses a directory on a disk, where a restored snapshot would hold an old
// watermark together with the old data directory that reaches it.
func checkMemoryBacked(directory string) error {
	isMemoryBacked, err := IsMemoryBacked(directory)
	switch {
	case errors.Is(err, unix.ENOENT):
		return fmt.Errorf("%w: %s does not exist", ErrWatermarkUnavailable, directory)
	case err == nil && !isMemoryBacked:
		return fmt.Errorf("%w: %s is on another file system, expected tmpfs", ErrWatermarkUnavailable, directory)
	}
	return err
}

// IsMemoryBacked reports whether directory is on tmpfs or ramfs, so that a reboot erases it.
func IsMemoryBacked(directory string) (bool, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return false, fmt.Errorf("read the file system type of %s: %w", directory, err)
	}
	magic := uint32(status.Type)
	return magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC, nil
}

// OpenWatermarkStore maps and locks the replica's watermark file, which it
// creates if it is missing. directory is normally DefaultWatermarkDirectory. It
// returns ErrWatermarkUnavailable if directory is missing, full, unwritable or not memory-backed.
// After any other error the replica must not run: a watermark that it cannot
// raise might later verify an old disk.
func OpenWatermarkStore(directory string, clusterID wire.ClusterID, replicaIndex int) (*MappedWatermarkStore, error) {
	if err := checkMemoryBacked(directory); err != nil {
		return nil, err
	}
	path := GetWatermarkPath(directory, clusterID, replicaIndex)
	store, err := mapWatermarkFile(path, clusterID, replicaIndex)
	if errors.Is(vfs.ConvertError(err), vfs.ErrNoSpace) || isCreationRefused(path, err) {
		return nil, fmt.Errorf("%w: %w", ErrWatermarkUnavailable, err)
	}
	return store, err
}

// isCreationRefused reports that err comes from a read-only or forbidden directory without a watermark.
func isCreationRefused(path string, err error) bool {
	_, statErr := os.Lstat(path)
	return errors.Is(statErr, os.ErrNotExist) && (errors.Is(err, unix.EROFS) || errors.Is(err, os.ErrPermission))
}

func mapWatermarkFile(path string, clusterID wire.ClusterID, replicaIndex int) (_ *MappedWatermarkStore, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the watermark: %w", err)
	}
	defer vfs.CloseFile(file)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if status, ok := info.Sys().(*syscall.Stat_t); ok && int(status.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("watermark %s belongs to user %d, not to this process's user %d", path, status.Uid,
			os.Geteuid())
	}
	lock, err := lockWatermarkFile(path, replicaIndex)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			vfs.CloseFile(lock)
		}
	}()
	if info.Size() < watermarkFileSize {
		// Unlike truncation this allocates the page, so a store cannot fault on a full file system.
		if _, err := file.WriteAt(make([]byte, watermarkFileSize-info.Size()), info.Size()); err != nil {
			return nil, fmt.Errorf("initialize the watermark: %w", err)
		}
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, watermarkFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map watermark %s: %w", path, err)
	}
	return &MappedWatermarkStore{memory: memory, lock: lock, clusterID: clusterID, replicaIndex: replicaIndex}, nil
}

// lockWatermarkFile excludes a second process, which could lower the watermark from a copy of the data
// directory. The lock has its own open file: a mapping would hold it until the kernel has freed the
// address space, which can be 150 ms after a killed process was reaped, and so refuse its restart.
func lockWatermarkFile(path string, replicaIndex int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, fmt.Errorf("open the watermark: %w", err)
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		return file, nil
	}
	vfs.CloseFile(file)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("replica %d already runs on this machine: watermark %s is locked by another process",
			replicaIndex, path)
	}
	return nil, fmt.Errorf("lock watermark %s: %w", path, err)
}

func (s *MappedWatermarkStore) getSelector() *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&s.memory[0]))
}

func (s *MappedWatermarkStore) getSlot(slotNumber uint32) (slot, continuation *[watermarkSlotSize]byte) {
	return (*[watermarkSlotSize]byte)(s.memory[slotNumber*watermarkSlotSize:]),
		(*[watermarkSlotSize]byte)(s.memory[(slotNumber+2)*watermarkSlotSize:])
}

// encodeSlot fills slot and continuation, which are zero. The last 8 bytes of slot cover a continuation that is used.
func (s *MappedWatermarkStore) encodeSlot(slot, continuation *[watermarkSlotSize]byte, watermark Watermark) {
	order := binary.LittleEndian
	data := order.AppendUint64(order.AppendUint64(order.AppendUint64(slot[:0], watermark.View), watermark.LogView),
		watermark.Op)
	data = append(data, watermark.Checksum[:]...)
	for _, generation := range watermark.Generations[:wire.LegacySlotCount] {
		data = order.AppendUint64(data, generation)
	}
	data = append(data, s.clusterID[:]...)
	data = order.AppendUint32(order.AppendUint32(data, uint32(s.replicaIndex)), watermarkFormatVersion)
	order.PutUint64(slot[watermarkChecksumOffset:], xxh3.Hash(data))
	if further := watermark.Generations[wire.LegacySlotCount:]; slices.Max(further)|watermark.ForkID != 0 {
		for index, generation := range further {
			order.PutUint64(continuation[8*index:], generation)
		}
		order.PutUint64(continuation[8*len(further):], watermark.ForkID)
		order.PutUint64(slot[watermarkChecksumOffset+8:], xxh3.Hash(continuation[:]))
	}
}

// Load implements WatermarkStore. A corrupt or foreign value counts as absent.
func (s *MappedWatermarkStore) Load() (Watermark, bool) { return s.loadSlot(s.getSelector().Load()) }

func (s *MappedWatermarkStore) loadSlot(slotNumber uint32) (Watermark, bool) {
	if slotNumber != 1 && slotNumber != 2 {
		return Watermark{}, false
	}
	slot, continuation := s.getSlot(slotNumber)
	var watermark Watermark
	var expected, expectedContinuation [watermarkSlotSize]byte
	_, err := parseStruct(slices.Concat(slot[:watermarkFieldsSize], continuation[:]), &watermark)
	s.encodeSlot(&expected, &expectedContinuation, watermark)
	if err != nil || expected != *slot {
		return Watermark{}, false
	}
	return watermark, true
}

// Store implements WatermarkStore without a system call.
func (s *MappedWatermarkStore) Store(watermark Watermark) {
	s.getSelector().Store(s.fillFreeSlot(watermark))
}

func (s *MappedWatermarkStore) fillFreeSlot(watermark Watermark) (slotNumber uint32) {
	slotNumber = s.getSelector().Load()%2 + 1
	slot, continuation := s.getSlot(slotNumber)
	clear(slot[:])
	clear(continuation[:])
	s.encodeSlot(slot, continuation, watermark)
	return slotNumber
}

// Delete implements WatermarkStore.
func (s *MappedWatermarkStore) Delete() {
	s.getSelector().Store(0)
	clear(s.memory[timeEstimateOffset:watermarkSlotSize])
}

// WasEverStored reports whether Store has been called on the file, even if Delete has followed.
func (s *MappedWatermarkStore) WasEverStored() bool {
	return slices.Max(s.memory[watermarkSlotSize:]) != 0
}

// Close unmaps and unlocks the file, and leaves the watermark in it.
func (s *MappedWatermarkStore) Close() error {
	return errors.Join(unix.Munmap(s.memory), s.lock.Close())
}
