package vfs

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// MemoryFileSystem is a deterministic in-memory FileSystem with a crash model.
// Its faults are in filesystem_faults.go.
type MemoryFileSystem struct {
	mutex     sync.Mutex
	blockSize int
	random    *rand.Rand

	files            map[string]*memoryInode
	durableFiles     map[string]*memoryInode
	directoryChanges []directoryChange

	// generation counts process crashes; handles of earlier generations are dead.
	generation int
	isLocked   bool
	faults     memoryFaults
	// lastMatchName is the file that ContainsSynced searches first.
	lastMatchName string
	// sumCount counts the calls of sumFileSizes, which marks each inode with it to count hard links once.
	sumCount int
}

// directoryChange is an unsynced create (no removedName), remove (no addedName) or rename.
type directoryChange struct {
	removedName string
	addedName   string
	inode       *memoryInode
}

type memoryInode struct {
	data        []byte
	durableSize int
	// durableBlocks maps the offset of each unsynced block to its durable content.
	durableBlocks map[int][]byte
	// holeEnd, if it exceeds len(data), is the size of a file that ends with a hole.
	holeEnd, durableHoleEnd int
	sumCount                int
}

func (n *memoryInode) getSize() int { return max(len(n.data), n.holeEnd) }

// NewMemoryFileSystem returns an empty file system. blockSize is a power of
// two. All random choices derive from seed.
func NewMemoryFileSystem(blockSize int, seed uint64) *MemoryFileSystem {
	if blockSize <= 0 || blockSize&(blockSize-1) != 0 {
		panic(fmt.Sprintf("storage: blockSize %d is not a power of two", blockSize))
	}
	return &MemoryFileSystem{
		blockSize:    blockSize,
		random:       rand.New(rand.NewPCG(seed, 0)),
		files:        map[string]*memoryInode{},
		durableFiles: map[string]*memoryInode{},
	}
}

// Lock implements FileSystem.
func (m *MemoryFileSystem) Lock() (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLocked {
		return nil, fmt.Errorf("%w: %s", ErrLocked, m)
	}
	m.isLocked = true
	return &memoryLock{fileSystem: m, generation: m.generation}, nil
}

type memoryLock struct {
	fileSystem *MemoryFileSystem
	generation int
}

func (l *memoryLock) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	if l.generation == l.fileSystem.generation {
		l.fileSystem.isLocked = false
	}
	return nil
}

// List implements FileSystem.
func (m *MemoryFileSystem) List() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.faults.hasCrashed {
		return nil, ErrCrashed
	}
	return m.getSortedNames(), nil
}

func (m *MemoryFileSystem) getSortedNames() []string {
	return slices.Sorted(maps.Keys(m.files))
}

// Open implements FileSystem.
func (m *MemoryFileSystem) Open(name string, create bool) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.faults.hasCrashed {
		return nil, ErrCrashed
	}
	inode := m.files[name]
	if inode == nil {
		if !create {
			return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
		inode = &memoryInode{}
		if err := m.changeDirectory(directoryChange{addedName: name, inode: inode}); err != nil {
			return nil, err
		}
	}
	return &memoryFile{fileSystem: m, inode: inode, generation: m.generation}, nil
}

// Rename implements FileSystem.
func (m *MemoryFileSystem) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	inode := m.files[oldName]
	if inode == nil {
		return &fs.PathError{Op: "unlink", Path: oldName, Err: fs.ErrNotExist}
	}
	return m.changeDirectory(directoryChange{removedName: oldName, addedName: newName, inode: inode})
}

// Remove implements FileSystem.
func (m *MemoryFileSystem) Remove(name string) error { return m.Rename(name, "") }

// Link implements Linker.
func (m *MemoryFileSystem) Link(name, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.files[name] == nil:
		return &fs.PathError{Op: "link", Path: name, Err: fs.ErrNotExist}
	case m.files[newName] != nil:
		return &fs.PathError{Op: "link", Path: newName, Err: fs.ErrExist}
	}
	return m.changeDirectory(directoryChange{addedName: newName, inode: m.files[name]})
}

// CountLinks implements Linker.
func (m *MemoryFileSystem) CountLinks(name string) (linkCount int, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target := m.files[name]
	if target == nil {
		return 0, &fs.PathError{Op: "stat", Path: name, Err: fs.ErrNotExist}
	}
	for _, inode := range m.files {
		if inode == target {
			linkCount++
		}
	}
	return linkCount, nil
}

func (m *MemoryFileSystem) changeDirectory(change directoryChange) error {
	if err := m.faults.countCall(); err != nil {
		return err
	}
	change.applyTo(m.files)
	m.directoryChanges = append(m.directoryChanges, change)
	return nil
}

func (c directoryChange) applyTo(files map[string]*memoryInode) {
	delete(files, c.removedName)
	if c.addedName != "" {
		files[c.addedName] = c.inode
	}
}

// SyncDirectory implements FileSystem.
func (m *MemoryFileSystem) SyncDirectory() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.faults.countCall(); err != nil {
		return err
	}
	for _, change := range m.directoryChanges {
		change.applyTo(m.durableFiles)
	}
	m.directoryChanges = m.directoryChanges[:0]
	return nil
}

// GetBlockSize implements FileSystem.
func (m *MemoryFileSystem) GetBlockSize() int { return m.blockSize }

// String implements FileSystem.
func (m *MemoryFileSystem) String() string { return "in-memory directory" }

// GetUsedBytes returns the total size of all files, without trailing holes.
func (m *MemoryFileSystem) GetUsedBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileSizes()
}

func (m *MemoryFileSystem) sumFileSizes() int {
	total := 0
	m.sumCount++
	for _, inode := range m.files {
		if inode.sumCount != m.sumCount {
			total, inode.sumCount = total+len(inode.data), m.sumCount
		}
	}
	return total
}

type memoryFile struct {
	fileSystem *MemoryFileSystem
	inode      *memoryInode
	generation int
}

func (f *memoryFile) checkAccess(size int, offset int64) error {
	m := f.fileSystem
	if m.faults.hasCrashed || f.generation != m.generation {
		return ErrCrashed
	}
	if (int64(size)|offset)&int64(m.blockSize-1) != 0 {
		return fmt.Errorf("size %d or offset %d is not aligned to blockSize %d", size, offset, m.blockSize)
	}
	return nil
}

func (f *memoryFile) Read(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if err := f.checkAccess(len(buffer), offset); err != nil {
		return 0, err
	}
	buffer = buffer[:min(len(buffer), max(f.inode.getSize()-int(offset), 0))]
	clear(buffer[copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):]):])
	return len(buffer), nil
}

func (f *memoryFile) Write(data []byte, offset int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return f.writeLocked(data, offset)
}

func (f *memoryFile) writeLocked(data []byte, offset int64) error {
	m := f.fileSystem
	if err := f.checkAccess(len(data), offset); err != nil {
		return err
	}
	if err := m.faults.countCall(); err != nil {
		return err
	}
	inode, start := f.inode, int(offset)
	var err error
	if m.faults.capacity > 0 {
		sizeLimit := len(inode.data) + max(0, m.faults.capacity-m.sumFileSizes())&^(m.blockSize-1)
		if start+len(data) > sizeLimit {
			data, err = data[:max(0, sizeLimit-start)], ErrNoSpace
		}
	}
	if m.faults.misdirectNextWrite {
		m.faults.misdirectNextWrite = false
		m.writeToRandomOffset(data)
		return err
	}
	if len(data) > 0 {
		inode.write(data, start, m.blockSize)
	}
	return err
}

func (n *memoryInode) write(data []byte, offset, blockSize int) {
	if growth := offset + len(data) - len(n.data); growth > 0 {
		n.data = append(n.data, make([]byte, growth)...)
	}
	if n.durableBlocks == nil {
		n.durableBlocks = map[int][]byte{}
	}
	previous := slices.Clone(n.data[offset : offset+len(data)])
	for start := 0; start < len(data); start += blockSize {
		if _, isUnsynced := n.durableBlocks[offset+start]; !isUnsynced {
			n.durableBlocks[offset+start] = previous[start : start+blockSize]
		}
	}
	copy(n.data[offset:], data)
}

func (f *memoryFile) WriteDurably(data []byte, offset int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if err := f.writeLocked(data, offset); err != nil {
		return err
	}
	// Like RWF_DSYNC, this leaves earlier unsynced writes unsynced.
	return f.syncRangeLocked(int(offset), int(offset)+len(data))
}

func (*memoryFile) SupportsConcurrentWrites() bool { return true }

func (f *memoryFile) Sync() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if err := f.checkAccess(0, 0); err != nil {
		return err
	}
	err := f.syncRangeLocked(0, len(f.inode.data))
	if err == nil {
		f.inode.durableHoleEnd = f.inode.holeEnd
	}
	return err
}

func (f *memoryFile) syncRangeLocked(start, end int) error {
	m, inode := f.fileSystem, f.inode
	if err := m.faults.countCall(); err != nil {
		return err
	}
	if m.faults.failNextSync {
		m.faults.failNextSync = false
		inode.dropUnsyncedWrites(m.random, m.blockSize)
		return ErrSyncFailed
	}
	maps.DeleteFunc(inode.durableBlocks, func(offset int, _ []byte) bool { return offset >= start && offset < end })
	inode.durableSize = max(inode.durableSize, min(end, len(inode.data)))
	return nil
}

func (f *memoryFile) GetSize() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(f.inode.getSize()), f.checkAccess(0, 0)
}

func (f *memoryFile) findFirstHole() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(len(f.inode.data)), nil
}

func (f *memoryFile) Truncate(size int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if err := f.checkAccess(0, size); err != nil {
		return err
	}
	if err := f.fileSystem.faults.countCall(); err != nil {
		return err
	}
	inode, end := f.inode, min(int(size), len(f.inode.data))
	inode.data, inode.durableSize = inode.data[:end:end], min(inode.durableSize, end)
	inode.holeEnd, inode.durableHoleEnd = int(size), min(inode.durableHoleEnd, int(size))
	maps.DeleteFunc(inode.durableBlocks, func(offset int, _ []byte) bool { return offset >= end })
	return nil
}

func (f *memoryFile) Close() error { return nil }
