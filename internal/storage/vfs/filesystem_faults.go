package vfs

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
)

// Errors that a MemoryFileSystem injects.
var (
	// ErrCrashed is returned by every call from an injected crash until
	// RestartProcess or LosePower.
	ErrCrashed = errors.New("injected crash")
	// ErrSyncFailed is the result of FailNextSync.
	ErrSyncFailed = errors.New("injected sync failure")
)

type memoryFaults struct {
	callCount          int
	crashAtCall        int
	hasCrashed         bool
	failNextSync       bool
	misdirectNextWrite bool
	capacity           int
}

// countCall counts a call that changes state and applies a scheduled crash.
func (f *memoryFaults) countCall() error {
	f.callCount++
	if f.callCount == f.crashAtCall {
		f.hasCrashed = true
	}
	if f.hasCrashed {
		return ErrCrashed
	}
	return nil
}

// GetCallCount returns the number of writes, syncs and directory operations so
// far. WriteDurably counts as a write and a sync.
func (m *MemoryFileSystem) GetCallCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faults.callCount
}

// CrashAtCall schedules a crash just before the callIndex-th next counted call
// (1 is the next one). From then on every call fails with ErrCrashed.
func (m *MemoryFileSystem) CrashAtCall(callIndex int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.crashAtCall = m.faults.callCount + callIndex
}

// FailNextSync makes the next file sync fail and lose a random part of that
// file's unsynced writes. A later sync succeeds without them.
func (m *MemoryFileSystem) FailNextSync() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.failNextSync = true
}

// MisdirectNextWrite makes the next write succeed at a random block of a random
// file instead of its destination.
func (m *MemoryFileSystem) MisdirectNextWrite() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.misdirectNextWrite = true
}

// SetCapacity limits the total size of all files to capacity bytes; 0 removes
// the limit. A write beyond it is applied partially and fails with ErrNoSpace.
func (m *MemoryFileSystem) SetCapacity(capacity int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.capacity = capacity
}

// HasCrashed reports whether the crash that CrashAtCall scheduled has happened.
func (m *MemoryFileSystem) HasCrashed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faults.hasCrashed
}

// IsMisdirectionPending reports whether MisdirectNextWrite still waits for a write.
func (m *MemoryFileSystem) IsMisdirectionPending() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faults.misdirectNextWrite
}

// CancelFaults cancels the capacity limit and every fault that has not happened yet.
func (m *MemoryFileSystem) CancelFaults() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults = memoryFaults{callCount: m.faults.callCount, hasCrashed: m.faults.hasCrashed}
}

// CancelWriteFaults cancels a pending FailNextSync and MisdirectNextWrite.
func (m *MemoryFileSystem) CancelWriteFaults() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.failNextSync, m.faults.misdirectNextWrite = false, false
}

// ContainsSynced reports whether some file holds data where it survives any power loss.
func (m *MemoryFileSystem) ContainsSynced(data []byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if inode := m.durableFiles[m.lastMatchName]; inode != nil && inode.containsSynced(data, m.blockSize) {
		return true
	}
	for name, inode := range m.durableFiles {
		if inode.containsSynced(data, m.blockSize) {
			m.lastMatchName = name
			return true
		}
	}
	return false
}

func (n *memoryInode) containsSynced(data []byte, blockSize int) bool {
	start := bytes.Index(n.data[:n.durableSize], data)
	if holeSize := n.durableHoleEnd - len(n.data); start < 0 && holeSize > 0 && n.durableSize == len(n.data) {
		// The trailing zeros of data may lie in the synced hole.
		start = bytes.Index(slices.Concat(n.data, make([]byte, min(holeSize, len(data)))), data)
	}
	for offset := start &^ (blockSize - 1); start >= 0 && offset < start+len(data); offset += blockSize {
		if _, isUnsynced := n.durableBlocks[offset]; isUnsynced {
			return false
		}
	}
	return start >= 0
}

// RestartProcess models SIGKILL: it releases the lock, invalidates open files
// and cancels a scheduled crash. Unsynced writes stay visible and unsynced.
// The Storage that used the file system must not be called again.
func (m *MemoryFileSystem) RestartProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.generation++
	m.isLocked = false
	m.faults.hasCrashed = false
	m.faults.crashAtCall = 0
}

// LosePower is RestartProcess after a power failure: a random part of the
// unsynced blocks and directory operations survives, and a block may be torn.
func (m *MemoryFileSystem) LosePower() {
	m.RestartProcess()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range m.directoryChanges {
		if m.random.IntN(2) == 0 {
			change.applyTo(m.durableFiles)
		}
	}
	m.directoryChanges = nil
	m.files = maps.Clone(m.durableFiles)
	for _, name := range m.getSortedNames() {
		m.files[name].dropUnsyncedWrites(m.random, m.blockSize)
	}
}

func (n *memoryInode) dropUnsyncedWrites(random *rand.Rand, blockSize int) {
	keepProbability := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	for _, offset := range slices.Sorted(maps.Keys(n.durableBlocks)) {
		if random.Float64() < keepProbability {
			continue
		}
		keptSize := 0
		if random.IntN(4) == 0 {
			keptSize = random.IntN(blockSize)
		}
		copy(n.data[offset+keptSize:], n.durableBlocks[offset][keptSize:])
	}
	if unsyncedBlockCount := (len(n.data) - n.durableSize) / blockSize; random.IntN(2) == 0 {
		n.data = n.data[:n.durableSize+random.IntN(unsyncedBlockCount+1)*blockSize]
	}
	n.durableSize, n.durableBlocks, n.holeEnd = len(n.data), nil, n.durableHoleEnd
}

// FlipRandomBit inverts one bit, drawn uniformly from a random non-empty file,
// and returns the file's name, or "" if all files are empty.
func (m *MemoryFileSystem) FlipRandomBit() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name := m.drawFileName()
	if name != "" {
		data := m.files[name].data
		data[m.random.IntN(len(data))] ^= 1 << m.random.IntN(8)
	}
	return name
}

// ZeroRandomBlock clears one block of a random non-empty file, which must exist.
func (m *MemoryFileSystem) ZeroRandomBlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data := m.files[m.drawFileName()].data
	clear(data[m.random.IntN(len(data)/m.blockSize)*m.blockSize:][:m.blockSize])
}

// TruncateRandomFile shortens a random non-empty file, which must exist, to a random block boundary.
func (m *MemoryFileSystem) TruncateRandomFile() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	inode := m.files[m.drawFileName()]
	inode.data = inode.data[:m.random.IntN(len(inode.data)/m.blockSize)*m.blockSize]
	inode.durableSize, inode.holeEnd, inode.durableHoleEnd = len(inode.data), 0, 0
}

// GetContent returns the bytes of an existing file before its trailing hole, not a copy.
// Changing them corrupts the file.
func (m *MemoryFileSystem) GetContent(name string) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.files[name].data
}

// SetContent durably replaces the bytes that GetContent returns.
func (m *MemoryFileSystem) SetContent(name string, content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*m.files[name] = *m.files[name].cloneWithContent(content)
}

// cloneWithContent returns a durable inode with content, followed by the trailing hole of n.
func (n *memoryInode) cloneWithContent(content []byte) *memoryInode {
	clone := &memoryInode{data: content, durableSize: len(content)}
	if n.holeEnd > len(n.data) {
		clone.holeEnd, clone.durableHoleEnd = n.holeEnd, n.holeEnd
	}
	return clone
}

func (m *MemoryFileSystem) drawFileName() string {
	names := slices.DeleteFunc(m.getSortedNames(), func(name string) bool { return len(m.files[name].data) == 0 })
	if len(names) == 0 {
		return ""
	}
	return names[m.random.IntN(len(names))]
}

func (m *MemoryFileSystem) writeToRandomOffset(data []byte) {
	if name := m.drawFileName(); name != "" {
		target := m.files[name].data
		copy(target[m.random.IntN(len(target)/m.blockSize)*m.blockSize:], data)
	}
}

// Clone returns an independent, unlocked copy in which everything that is
// visible now is durable: a disk image for a later rollback. It has no faults.
func (m *MemoryFileSystem) Clone() *MemoryFileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemoryFileSystem(m.blockSize, m.random.Uint64())
	for name, inode := range m.files {
		clone.files[name] = inode.cloneWithContent(slices.Clone(inode.data))
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}
