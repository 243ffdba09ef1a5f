package changefeed

import (
	"errors"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// The recorded changes and the retained checkpoints each get 1/retentionDivisor of the budget. The log gets the rest,
// which covers the ops between two checkpoints, and any unused bytes of those shares.
const retentionDivisor = 4

// diskBudget is retention_bytes, or less if this replica's disk is too small for that.
type diskBudget struct{ totalBytes atomic.Int64 }

func newDiskBudget(retentionBytes int64) *diskBudget {
	budget := &diskBudget{}
	budget.totalBytes.Store(retentionBytes)
	return budget
}

func (b *diskBudget) getShareBytes() int64 { return b.totalBytes.Load() / retentionDivisor }

// shareRetention leaves the log what the files and the retained checkpoints do not use. On a full disk the
// files claim their whole share, so that the log frees space for them.
func (f *Feed) shareRetention() {
	fileBytes := f.files.getTotalSize()
	if errors.Is(f.writer.lastError.Get(), vfs.ErrNoSpace) {
		fileBytes = max(fileBytes, f.budget.getShareBytes())
	}
	f.options.Source.Storage.Log.SetRetentionBytes(f.options.RetentionBytes - fileBytes - f.bases.reservedBytes.Load())
}

// fitBudgetToDisk adds the feed's own use to the space that the log has found for itself.
func (f *Feed) fitBudgetToDisk() {
	totalBytes := f.options.RetentionBytes
	if logBytes := f.options.Source.Storage.Log.GetStatus().DiskLimitBytes; logBytes > 0 {
		totalBytes = min(totalBytes, logBytes+f.files.getTotalSize()+f.bases.reservedBytes.Load())
	}
	f.budget.totalBytes.Store(totalBytes)
}
