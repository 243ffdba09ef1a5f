package archive

import (
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// FindUnrecordedParent returns the history that version 0.3 has restored as h. Such a restore has changed no state, so
// only the checksum of its op identifies the parent. If h has no files, that op must be head.
func (h *History) FindUnrecordedParent(head wire.PrepareHeader) (parent changestream.EarlierHistory, exists bool) {
	if len(h.Files) > 0 {
		head = wire.PrepareHeader{Op: h.Files[0].FirstOp - 1}
	}
	for _, other := range h.Listing.GetHistories() {
		restored, exists := other.ReadHeader(head.Op - 1)
		if exists && len(h.Files) > 0 {
			head.Checksum, _ = h.ReadChecksum(head.Op)
		}
		if exists && replay.NewRestoreHeader(restored, false).Checksum == head.Checksum {
			return changestream.EarlierHistory{ID: other.ID, LastOp: restored.Op}, true
		}
	}
	return parent, false
}
