package wire

import "encoding/binary"

// MaxViewStartCount is the number of views whose ViewStart a replica keeps.
const MaxViewStartCount = 64

const viewStartSize = 3*8 + 4 + 2*2

// ViewStart describes the first committed prepare of a view. It outlives that prepare's log segment.
type ViewStart struct {
	View, Op uint64
	// ParentView is the view of the prepare at Op-1.
	ParentView uint64
	// ChecksumPrefix is the first 4 bytes of the prepare's checksum.
	ChecksumPrefix uint32
	_              uint16 // Version 0.4 uses it.
	// CommittedMask has bit i set if replica i is known to have committed an op of View or a later view.
	CommittedMask uint16
}

// AppendViewStarts appends the Body of a PeerHeartbeat.
func AppendViewStarts(buffer []byte, starts []ViewStart) []byte {
	for _, start := range starts {
		buffer = appendUint64s(buffer, start.View, start.Op, start.ParentView)
		buffer = binary.LittleEndian.AppendUint32(buffer, start.ChecksumPrefix)
		buffer = appendUint16s(buffer, 0, start.CommittedMask)
	}
	return buffer
}

// IterateViewStarts visits the view starts of a PeerHeartbeat, and none of another message.
func (m *PeerMessage) IterateViewStarts(yield func(ViewStart) bool) {
	for input := cursor(m.Body); m.Type == PeerHeartbeat && len(input) >= viewStartSize; {
		start := ViewStart{
			View: input.readUint64(), Op: input.readUint64(),
			ParentView: input.readUint64(), ChecksumPrefix: input.readUint32(),
			CommittedMask: uint16(input.readUint32() >> 16),
		}
		if !yield(start) {
			return
		}
	}
}
