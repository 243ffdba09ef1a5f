package simulator

import (
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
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
	options := archive.Options{
		Source:     source,
		FileSystem: n.disk.MemoryFileSystem,
		Executor:   stateExecutor,
		Logger:     n.newLogger(),
		Archives:   n.getArchives(),
		OpenStore: func(url string) objectstore.Store {
			return objectstore.NewDirectory(n.parameters.openStore(n, url))
		},
		KeepsDataInLog:    n.parameters.replica.Protocol.KeepsDataInLog,
		ArchiveRetention:  n.parameters.archiveRetention,
		RequestCheckpoint: func() { n.core.RequestCheckpoint() },
		GetTime:           func() time.Time { return time.Unix(1, int64(n.now)) },
	}
	n.feed, err = changefeed.Open(changefeed.Options{
		Options:        options,
		RetentionBytes: n.parameters.storage.RetentionBytes,
		PageSize:       feedPageSize,
		NewState:       func() (*replay.State, error) { return n.newState(), nil },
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

func (n *replicaNode) getArchives() []objectstore.Store {
	if n.parameters.getArchives != nil {
		return storetest.NewStores(n.parameters.getArchives(n)...)
	}
	return storetest.NewStores(n.parameters.archive)
}

// maintainFeed stands in for the goroutines of the feed.
func (n *replicaNode) maintainFeed() {
	n.post(n.drawDelay(meanFeedMaintenanceInterval), n.maintainFeed)
	n.feed.Maintain()
	n.feed.MaintainArchive()
	edit, _ := n.feed.Archive.FindDueEdit() // The next maintenance repeats a failed call or a lost proposal.
	if hasCrashed := n.stopIfCrashed(); !hasCrashed && edit != nil {
		n.proposeEdit(edit, nil)
	}
}

// proposeEdit stands in for a call of the primary's admin listener. done may be nil, and may never be called.
func (s *simulation) proposeEdit(edit *catalog.Edit, done func(error)) {
	if primary := s.findPrimary(); primary != nil {
		primary.post(s.drawDelay(s.network.meanDelay), func() {
			primary.core.ProposeSystemOp(system.Op{EditCatalog: edit}, done)
			primary.finishCall()
		})
	}
}

// stopIfCrashed follows the storage calls of the feed.
func (n *replicaNode) stopIfCrashed() (hasCrashed bool) {
	hasCrashed = n.disk.HasCrashed()
	if hasCrashed {
		n.handleFailure(vfs.ErrCrashed)
	}
	return hasCrashed
}
