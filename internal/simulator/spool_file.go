package simulator

import (
	"bytes"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// spoolFaultProbability is that of a failed write, a lost write and a corrupt read each, while faults are injected.
const spoolFaultProbability = 0.03

// spoolFile implements replica.SpoolFile. Each read starts at the offset of a write.
type spoolFile struct {
	*simulation
	slots map[int64][]byte
}

func (s *simulation) newSpoolFile() *spoolFile {
	return &spoolFile{simulation: s, slots: map[int64][]byte{}}
}

func (f *spoolFile) drawFault() bool { return f.isInjecting && f.drawChance(spoolFaultProbability) }

func (f *spoolFile) WriteAt(data []byte, offset int64) (int, error) {
	if limit := f.parameters.replica.SpoolBytes; offset+int64(len(data)) > limit {
		failf("a write of %d bytes at offset %d exceeds the spool's limit of %d", len(data), offset, limit)
	}
	hasFailed, isLost := f.drawFault(), f.drawFault()
	if hasFailed {
		return 0, vfs.ErrNoSpace
	}
	if !isLost {
		f.slots[offset] = bytes.Clone(data)
	}
	return len(data), nil
}

func (f *spoolFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.counters[CounterSpoolRead]++
	copy(buffer, f.slots[offset])
	if isCorrupt := f.drawFault(); isCorrupt {
		buffer[f.random.IntN(len(buffer))] ^= 1
	}
	return len(buffer), nil
}

func (f *spoolFile) Clear() { clear(f.slots) }
