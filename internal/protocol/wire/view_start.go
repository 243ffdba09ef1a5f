package wire

// MaxViewStartCount is the number of views whose ViewStart a replica keeps.
const MaxViewStartCount = 64

const viewStartSize = 5 * 8

// ViewStart describes the first committed prepare of a view. It outlives that prepare's log segment.
type ViewStart struct {
	View, Op uint64
	// ParentView is the view of the prepare at Op-1.
	ParentView uint64
	// ChecksumPrefix is the first 8 bytes of the prepare's checksum.
	ChecksumPrefix uint64
	// TrustedMask has bit i set if replica i is known to have been verified by trust between ParentView and View.
	TrustedMask uint64
}

// AppendViewStarts appends the Body of a PeerHeartbeat.
func AppendViewStarts(buffer []byte, starts []ViewStart) []byte {
	for _, start := range starts {
		buffer = appendUint64s(buffer, start.View, start.Op, start.ParentView, start.ChecksumPrefix, start.TrustedMask)
	}
	return buffer
}

// IterateViewStarts visits the view starts of a PeerHeartbeat, and none of another message.
func (m *PeerMessage) IterateViewStarts(yield func(ViewStart) bool) {
	for input := cursor(m.Body); m.Type == PeerHeartbeat && len(input) >= viewStartSize; {
		start := ViewStart{
			View: input.readUint64(), Op: input.readUint64(),
			ParentView: input.readUint64(), ChecksumPrefix: input.readUint64(), TrustedMask: input.readUint64(),
		}
		if !yield(start) {
			return
		}
	}
}
