package storage

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// findMissingWatermark returns the position of the watermark if the log, which ends at highest, is an old copy that
// lacks it, and otherwise zero. The replica deletes such a watermark, so only the lost position keeps that fact.
func (d *directoryState) findMissingWatermark(watermarks WatermarkStore, highest wire.Position) wire.Position {
	if watermarks == nil || !d.Metadata.WasVerified || d.Metadata.HistoryID.IsZero() {
		return wire.Position{}
	}
	watermark, exists := watermarks.Load()
	position := wire.Position{View: watermark.LogView, Op: watermark.Op}
	if !exists || watermark.ForkID != GetForkID(d.Metadata.HistoryID) || !highest.IsBefore(position) {
		return wire.Position{}
	}
	return position
}
