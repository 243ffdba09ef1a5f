package server

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/storage"
)

// maxSubmissionDuration is the time in io_submit after which the status is answered without the replica's thread. It is
// below the timeout of the status command.
const maxSubmissionDuration = time.Second

// submissionClockOrigin gives replicaHost.submissionTime a clock that any goroutine can read.
var submissionClockOrigin = time.Now()

// tryStartWrite saves a backup two thread wake-ups per write. A primary uses its log worker: its write
// starts a hop earlier anyway, and a submission that blocks on a stalled disk would delay commits.
func (h *replicaHost) tryStartWrite(write *storage.LogWrite) bool {
	if h.appender == nil || h.core.GetRole().IsPrimary {
		return false
	}
	h.submissionTime.Store(int64(time.Since(submissionClockOrigin)))
	defer h.submissionTime.Store(0)
	return h.appender.TryStart(write)
}

// checkSubmission fails while a stalled disk blocks the replica's thread. It may be called from any goroutine.
func (h *replicaHost) checkSubmission() error {
	now := time.Since(submissionClockOrigin)
	if startTime := time.Duration(h.submissionTime.Load()); startTime != 0 && now-startTime >= maxSubmissionDuration {
		return fmt.Errorf("%w: the submission of a write to the data directory has been blocked for %v",
			replica.ErrDiskStalled, (now - startTime).Truncate(time.Second))
	}
	return nil
}

// getCoreStatus is replica.Replica.GetStatus, but fails instead of waiting for a stalled disk.
func (h *replicaHost) getCoreStatus() (replica.Status, error) {
	if err := h.checkSubmission(); err != nil {
		return replica.Status{}, err
	}
	result := make(chan replica.Status, 1)
	if !h.loop.Post(func() { result <- h.core.GetStatus() }) {
		return replica.Status{}, errReplicaStopped
	}
	ticker := time.NewTicker(maxSubmissionDuration / 10)
	defer ticker.Stop()
	for {
		select {
		case status := <-result:
			return status, nil
		case <-ticker.C:
			if err := h.checkSubmission(); err != nil {
				return replica.Status{}, err
			}
		}
	}
}
