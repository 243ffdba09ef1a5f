package backup

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
)

// CheckConfiguration fails if the files record a hash of the application and the limits that is not among
// expectedHashes. Those of version 0.3 and earlier record none.
func (h *ArchivedHistory) CheckConfiguration(expectedHashes ...uint64) (isRecorded bool, err error) {
	for _, file := range h.findNewestFiles() {
		origin, err := file.ReadOrigin(file.Directory)
		if err != nil || origin.ReplicaCount == 0 {
			continue
		}
		if isRecorded = true; !slices.Contains(expectedHashes, origin.ConfigurationHash) {
			return true, fmt.Errorf("%w: the archive of history %s is of another application, or has other "+
				"[limits], than the cluster file", storage.ErrIncompatible, h.ID)
		}
	}
	return isRecorded, nil
}
