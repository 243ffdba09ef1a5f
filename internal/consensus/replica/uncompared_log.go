package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/storage"
)

// Within the assumptions, the checkpoint of a later view has every op that this replica has committed. If the view
// starts cannot prove that (vsr.Replica.IsCommitUnverifiable), a state transfer first keeps the files that it replaces.

// uncomparedListingTicks is the interval at which a replica looks whether the operator has removed those files.
const uncomparedListingTicks = 500

var errLogNotKept = errors.New("the files of a log that is too old to compare cannot be kept")

// uncomparedLogs describes the results of storage.Storage.KeepUncomparedLog.
type uncomparedLogs struct {
	directory *storage.Storage
	// isPending publishes vsr.Replica.IsCommitUnverifiable to other goroutines.
	isPending atomic.Bool
	// headOps is Status.UncomparedLogOps.
	headOps []uint64
	// lastError is the failure of the last attempt to keep the log.
	lastError error
	isListing bool
}

// keepUncomparedLog runs before an attempt writes a chunk.
func (t *stateTransfer) keepUncomparedLog(done func()) {
	logs := &t.uncompared
	t.attempt.isKeepingFiles = true
	var headOp uint64
	var headOps []uint64
	t.runJob(func() (err error) {
		if headOp, err = logs.directory.KeepUncomparedLog(); err == nil {
			headOps, err = logs.directory.FindUncomparedLogs()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errLogNotKept, err)
		}
		return nil
	}, func() {
		t.logger.Warn("replacing a log that is too old to compare with those of the peers; its files are kept",
			"prefix", storage.GetUncomparedPrefix(headOp))
		logs.headOps, logs.lastError = headOps, nil
		done()
	})
}

// refreshUncomparedLogs runs at each tick.
func (t *stateTransfer) refreshUncomparedLogs() {
	logs := &t.uncompared
	logs.isPending.Store(t.protocol.IsCommitUnverifiable())
	if len(logs.headOps) == 0 || logs.isListing || t.tick%uncomparedListingTicks != 0 {
		return
	}
	logs.isListing = true
	var headOps []uint64
	var err error
	t.submit(func() {
		if logs.isListing = false; err == nil {
			logs.headOps = headOps
		}
	}, JobStage{WorkerCheckpoint, func() { headOps, err = logs.directory.FindUncomparedLogs() }})
}

// describeUncomparedLog says why no state transfer can replace the log, or returns "".
func (t *stateTransfer) describeUncomparedLog() string {
	if t.uncompared.lastError == nil || !t.protocol.IsCommitUnverifiable() {
		return ""
	}
	return fmt.Sprintf("%v; provide space, or move its data directory away and keep it, and start it with an empty one",
		t.uncompared.lastError)
}

var errLogUncompared = errors.New("the log of this replica is too old to compare with those of its peers")

// CheckChanges is CheckAgreement, and also fails while the log is too old to compare. It may be called from any
// goroutine.
func (r *Replica) CheckChanges() error {
	if r.transfer.uncompared.isPending.Load() {
		return errLogUncompared
	}
	return r.CheckAgreement()
}
