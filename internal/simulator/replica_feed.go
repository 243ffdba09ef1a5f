package simulator

import (
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	meanFeedMaintenanceInterval = 200 * time.Millisecond
	feedPageSize                = 1 << 10
	// memoryShortageProbability applies to each measurement of a replay during the faults.
	memoryShortageProbability = 0.02
)

// openFeed attaches a change feed to the machine that the replica executes.
func (n *replicaNode) openFeed(stateExecutor *executor.Executor) (err error) {
	source := &replay.Source{ClusterID: clusterID, Storage: n.storage}
	source.GetCommittedRange = func() (firstOp, lastOp uint64, err error) {
		firstOp, lastOp = n.core.GetCommittedRange()
		return firstOp, lastOp, nil
	}
	source.GetStateComparison = func() (confirmedOp uint64, isContested bool) { return n.core.GetStateComparison() }
	n.feed, err = changefeed.Open(changefeed.Options{
		Source:         source,
		FileSystem:     n.disk.MemoryFileSystem,
		RetentionBytes: n.parameters.storage.RetentionBytes,
		Executor:       stateExecutor,
		Logger:         n.newLogger(),
		Archive:        n.parameters.storage.Archive,
		PageSize:       feedPageSize,
		NewState:       func() (*replay.State, error) { return n.newState(), nil },
		GetTime:        func() time.Time { return time.Unix(1, int64(n.now)) },
		MeasureAvailableBytes: func() int64 {
			if n.isInjecting && n.drawChance(memoryShortageProbability) {
				return 0
			}
			return math.MaxInt64
		},
	})
	if err == nil {
		n.post(n.drawDelay(meanFeedMaintenanceInterval), n.maintainFeed)
	}
	return err
}

// maintainFeed stands in for the goroutines of the feed.
func (n *replicaNode) maintainFeed() {
	n.post(n.drawDelay(meanFeedMaintenanceInterval), n.maintainFeed)
	n.feed.Maintain()
	n.feed.MaintainArchive()
	n.stopIfCrashed()
}

// stopIfCrashed follows the storage calls of the feed.
func (n *replicaNode) stopIfCrashed() (hasCrashed bool) {
	hasCrashed = n.disk.HasCrashed()
	if hasCrashed {
		n.handleFailure(vfs.ErrCrashed)
	}
	return hasCrashed
}
