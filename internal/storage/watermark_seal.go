package storage

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// SealedWatermark is the watermark at a graceful stop. It verifies a disk only as the seal on that disk would.
type SealedWatermark struct {
	Watermark
	WitnessMask wire.MemberSet
	// Claim is the generation of the start from that seal, or 0.
	Claim uint64
}

// Claim, the first byte of WitnessMask, the complement of both bytes and the second byte follow the time estimate in
// the first slot, once for slot 1 and once for slot 2.
const (
	sealSelectorIncrement = 2
	sealFieldsOffset      = timeEstimateOffset + timeEstimateSize + 8
	sealFieldsSize        = 16
)

// LoadSeal implements WatermarkStore.
func (s *MemoryWatermarkStore) LoadSeal() (SealedWatermark, bool) {
	return s.seal, s.seal.WitnessMask != 0
}

// StoreSeal implements WatermarkStore.
func (s *MemoryWatermarkStore) StoreSeal(seal SealedWatermark) {
	s.watermark, s.isPresent, s.seal = Watermark{}, false, seal
}

func (s *MappedWatermarkStore) getSealFields(slotNumber uint32) []byte {
	return s.memory[sealFieldsOffset+(slotNumber-1)*sealFieldsSize:][:sealFieldsSize]
}

// LoadSeal implements WatermarkStore.
func (s *MappedWatermarkStore) LoadSeal() (SealedWatermark, bool) {
	slotNumber := s.getSelector().Load() - sealSelectorIncrement
	watermark, exists := s.loadSlot(slotNumber)
	if !exists {
		return SealedWatermark{}, false
	}
	fields := s.getSealFields(slotNumber)
	seal := SealedWatermark{Watermark: watermark, Claim: binary.LittleEndian.Uint64(fields)}
	seal.WitnessMask = wire.MemberSet(fields[10])<<8 | wire.MemberSet(fields[8])
	return seal, seal.WitnessMask != 0 && fields[9] == ^(fields[8]^fields[10])
}

// StoreSeal implements WatermarkStore. It is atomic, as Store is.
func (s *MappedWatermarkStore) StoreSeal(seal SealedWatermark) {
	slotNumber := s.fillFreeSlot(seal.Watermark)
	fields := s.getSealFields(slotNumber)
	binary.LittleEndian.PutUint64(fields, seal.Claim)
	fields[8], fields[10] = byte(seal.WitnessMask), byte(seal.WitnessMask>>8)
	fields[9] = ^(fields[8] ^ fields[10])
	s.getSelector().Store(slotNumber + sealSelectorIncrement)
}
