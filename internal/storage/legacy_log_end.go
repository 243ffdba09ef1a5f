package storage

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Releases before 0.4 did not record the newest segment and its size before they acknowledged its ops. So only a
// clean close or a watermark proves that such a log still has its end. See journal/bugs/2071-unproven-log-end.md.

const unprovenLogEndReason = "a release before 0.4 did not close the log, and no watermark proves where it ends"

// findUnknownLegacyLogEnd is findUnknownLogEnd for such a directory. watermarks may be nil.
func (d *directoryState) findUnknownLegacyLogEnd(extentFile *mirroredFile, watermarks WatermarkStore) (reason string) {
	extent, isRecorded := parseExtent(extentFile)
	isClosed := d.log.hasCloseMarker || extent.ClosedHeadOp >= max(d.log.head.Op, 1)
	if isClosed || !d.Metadata.WasVerified || isRecorded && !isExtentOfEarlierRelease(extentFile) {
		return ""
	}
	var watermark Watermark
	var exists bool
	if watermarks != nil {
		watermark, exists = watermarks.Load()
	}
	switch index := wire.GetSlot(d.identity.ReplicaIndex); {
	case !exists || watermark.Generations[index] != d.Metadata.Generations[index]:
		return unprovenLogEndReason
	case d.log.head.IsBefore(wire.Position{View: watermark.LogView, Op: watermark.Op}):
		return fmt.Sprintf("the log ends at op %d, before its watermark at op %d", d.log.head.Op, watermark.Op)
	}
	return ""
}

// isLogEndOnlyUnproven reports whether neither reasons nor an earlier Open has found any other damage.
func (d *directoryState) isLogEndOnlyUnproven(reasons []string) bool {
	return slices.Equal(reasons, []string{unprovenLogEndReason}) &&
		(d.Metadata.LostOp == 0 || d.Metadata.LostOp == wire.UnprovenLogEndOp)
}

// isExtentOfEarlierRelease reports whether version 0.2 or 0.3 has written the value of file.
func isExtentOfEarlierRelease(file *mirroredFile) bool {
	extent, isRecorded := parseExtent(file)
	return isRecorded && len(file.value) == len(appendStruct(nil, extent))-addedExtentFieldsSize
}
