package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const sequenceSize = 8

// mirroredFile holds one small value in two files that are overwritten one
// after the other. A crash leaves the old or the new value, and the corruption
// of one file loses nothing.
type mirroredFile struct {
	fileSystem vfs.FileSystem
	name       string
	kind       envelopeKind
	clusterID  wire.ClusterID
	// minValueSize is the size for which each write allocates space, so that no later one finds the disk full.
	minValueSize int

	sequence uint64
	// intactCopy is the copy that holds the value; write overwrites it last.
	intactCopy int
	// intactSequence is the sequence of intactCopy. It is below sequence after a failed write.
	intactSequence uint64
	// failure is a write error other than ErrNoSpace; it is final.
	failure error

	// The remaining fields describe what readMirroredFile found.
	value          []byte
	hasValue       bool
	areCopiesEqual bool
	// isLost reports that a value was written once and neither copy is readable.
	isLost bool
	// corruptNames lists the copies that exist but are unreadable.
	corruptNames []string
	missingNames []string
}

func getCopyName(name string, index int) string { return fmt.Sprintf("%s-%d", name, index) }

// readMirroredFile reads both copies. The result's clusterID is that of the value.
func readMirroredFile(fileSystem vfs.FileSystem, name string, kind envelopeKind) (*mirroredFile, error) {
	m := &mirroredFile{fileSystem: fileSystem, name: name, kind: kind, intactCopy: 1}
	for index := range 2 {
		copyName := getCopyName(m.name, index)
		data, err := vfs.ReadSyncedFile(fileSystem, copyName, nil)
		if errors.Is(err, fs.ErrNotExist) {
			m.missingNames = append(m.missingNames, copyName)
			continue
		}
		if err != nil {
			return nil, err
		}
		parsed, err := parseEnvelope(kind, data)
		if errors.Is(err, ErrIncompatible) {
			return nil, fmt.Errorf("%s: %w", copyName, err)
		}
		if err != nil || len(parsed.payload) < sequenceSize {
			m.corruptNames = append(m.corruptNames, copyName)
			// Copy 1 is first created after copy 0 has become durable.
			m.isLost = index == 1 && !m.hasValue
			continue
		}
		sequence := binary.LittleEndian.Uint64(parsed.payload)
		m.areCopiesEqual = m.hasValue && sequence == m.sequence
		if !m.hasValue || sequence > m.sequence {
			m.hasValue, m.value, m.sequence = true, parsed.payload[sequenceSize:], sequence
			m.clusterID, m.intactCopy, m.intactSequence = parsed.clusterID, index, sequence
		}
	}
	return m, nil
}

// write replaces the value. After an error the file holds the old or the new one.
func (m *mirroredFile) write(value []byte) error {
	if m.failure != nil {
		return m.failure
	}
	isFirstValue := m.intactSequence == 0 && !m.isLost
	err := m.writeCopies(value)
	if isFirstValue && errors.Is(err, vfs.ErrNoSpace) {
		err = cmp.Or(m.removeCopies(), err)
	}
	if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
		m.failure = err
	}
	return err
}

// removeCopies undoes a first write, whose incomplete copy would look corrupt. Copy 1 never exists without copy 0.
func (m *mirroredFile) removeCopies() error {
	for _, index := range []int{1, 0} {
		if err := m.fileSystem.Remove(getCopyName(m.name, index)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := m.fileSystem.SyncDirectory(); err != nil {
			return err
		}
	}
	m.intactCopy, m.intactSequence = 1, 0
	return nil
}

// writeCopies overwrites a copy only after it has read the other one back. If the disk had lost or
// corrupted the write of that other copy, a torn write would bring back an older value, or none.
func (m *mirroredFile) writeCopies(value []byte) error {
	if !m.isCopyCurrent(m.intactCopy) && m.isCopyCurrent(1-m.intactCopy) {
		m.intactCopy = 1 - m.intactCopy
	}
	m.sequence++
	encoded := encodeEnvelope(m.kind, m.clusterID, append(binary.LittleEndian.AppendUint64(nil, m.sequence), value...))
	buffer := vfs.AllocateBuffer(len(encoded)+max(m.minValueSize-len(value), 0), m.fileSystem.GetBlockSize())
	copy(buffer, encoded)
	first := 1 - m.intactCopy
	if err := m.writeVerifiedCopy(first, buffer); err != nil {
		return err
	}
	m.intactCopy, m.intactSequence = first, m.sequence
	if err := m.writeVerifiedCopy(1-first, buffer); err != nil {
		return err
	}
	m.areCopiesEqual = true
	return nil
}

func (m *mirroredFile) writeVerifiedCopy(index int, buffer []byte) error {
	const maxAttemptCount = 2
	for range maxAttemptCount {
		if err := m.writeCopy(index, buffer); err != nil {
			return err
		}
		data, err := vfs.ReadFile(m.fileSystem, getCopyName(m.name, index), nil)
		if err != nil || bytes.HasPrefix(data, buffer) {
			return err
		}
	}
	return fmt.Errorf("%s differs from what was written, after %d attempts", getCopyName(m.name, index),
		maxAttemptCount)
}

// isCopyCurrent reports whether a copy is readable and has intactSequence.
func (m *mirroredFile) isCopyCurrent(index int) bool {
	data, err := vfs.ReadFile(m.fileSystem, getCopyName(m.name, index), nil)
	if err != nil {
		return false
	}
	parsed, err := parseEnvelope(m.kind, data)
	return err == nil && len(parsed.payload) >= sequenceSize &&
		binary.LittleEndian.Uint64(parsed.payload) == m.intactSequence
}

func (m *mirroredFile) writeCopy(index int, buffer []byte) error {
	file, err := m.fileSystem.Open(getCopyName(m.name, index), true)
	if err != nil {
		return err
	}
	defer vfs.CloseFile(file)
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	// The file grows first, so that a full disk leaves its value intact.
	blockSize := m.fileSystem.GetBlockSize()
	if end := vfs.AlignUp(int(size), blockSize); end > 0 && end < len(buffer) {
		if err := file.WriteDurably(vfs.AllocateBuffer(len(buffer)-end, blockSize), int64(end)); err != nil {
			return err
		}
	}
	if err := file.WriteDurably(buffer, 0); err != nil {
		return err
	}
	if m.areCopiesEqual {
		return nil // Both directory entries are durable already.
	}
	return m.fileSystem.SyncDirectory()
}
