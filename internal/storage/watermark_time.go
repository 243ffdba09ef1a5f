package storage

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The wire.TimeEstimate and its hash follow the selector in the first slot, where earlier releases read nothing.
const (
	timeEstimateOffset = 8
	timeEstimateSize   = 40
)

// LoadTimeEstimate implements WatermarkStore.
func (s *MemoryWatermarkStore) LoadTimeEstimate() wire.TimeEstimate { return s.timeEstimate }

// StoreTimeEstimate implements WatermarkStore.
func (s *MemoryWatermarkStore) StoreTimeEstimate(estimate wire.TimeEstimate) {
	s.timeEstimate = estimate
}

// LoadTimeEstimate implements WatermarkStore. A partly stored value counts as absent.
func (s *MappedWatermarkStore) LoadTimeEstimate() (estimate wire.TimeEstimate) {
	data := s.memory[timeEstimateOffset:]
	hash, err := parseStruct(data, &estimate)
	if err != nil || binary.LittleEndian.Uint64(hash) != xxh3.Hash(data[:timeEstimateSize]) {
		return wire.TimeEstimate{}
	}
	return estimate
}

// StoreTimeEstimate implements WatermarkStore without a system call.
func (s *MappedWatermarkStore) StoreTimeEstimate(estimate wire.TimeEstimate) {
	data := append(make([]byte, 0, watermarkSlotSize), estimate.HistoryID[:]...)
	for _, field := range [...]uint64{estimate.BootID, uint64(estimate.Offset), estimate.View} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	copy(s.memory[timeEstimateOffset:], binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
}
