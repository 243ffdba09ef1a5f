package simulator

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/backup"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// checkRestoredFeed restores an event log to a random op, which may precede a prune. The restored replica must serve
// each op that the cluster still required up to there.
func (o *archiveOperator) checkRestoredFeed() {
	backupState, _, err := o.restoreState(o.backups[0], nil, 0)
	requireNoError(err, "read a backup")
	firstOp := max(backupState.Head.Op, o.getCatalog().GetFirstOp())
	lastOp := firstOp + o.random.Uint64N(uint64(len(o.oracle.log))+1-firstOp)
	state, _, err := o.restoreState(o.backups[0], o.listFiles(), lastOp)
	requireNoError(err, "restore a backup")
	state.ApplyRestore(o.replicas[0].storage.GetHistoryID())
	requireNoError(state.RecordRestore(false), "record the restore")
	node := &replicaNode{process: process{name: "the restored replica"}}
	node.feed = o.openRestoredFeed(state)
	required := o.getCatalog().FindMissingRanges(nil, lastOp)
	missing := node.feed.GetStatus().MissingRanges
	if !slices.Equal(catalog.SubtractOpRanges(required, missing), required) {
		failf("the replica that is restored to op %d lacks %v", lastOp, missing)
	}
	for _, ops := range required {
		o.checkChanges(node, ops)
	}
	o.actionCounts["restored feed"]++
}

// openRestoredFeed returns the feed of a replica that has a copy of all archives, and has committed one op after state.
func (o *archiveOperator) openRestoredFeed(state *replay.State) *changefeed.Feed {
	disk, archive := o.newFileSystem(), vfs.NewMemoryFileSystem(32, 0)
	for _, mount := range o.mounts {
		names, err := mount.List()
		requireNoError(err, "list an archive")
		for _, name := range names {
			requireNoError(storage.ReplaceFile(archive, name, mount.volume.GetContent(name)), "copy an archive file")
		}
	}
	restored, err := storage.Open(disk, storage.Identity{ClusterID: clusterID},
		storage.Options{Secret: 1, SegmentSize: 4096, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true})
	requireNoError(err, "open the restored directory")
	_, err = backup.WriteCheckpoint(context.Background(), restored, state, state.Head)
	header := replay.NewRestoreHeader(state.Head, false)
	header.View = 1
	prepare := wire.NewPrepare(header, nil)
	metadata := storage.Metadata{HistoryID: wire.NewHistoryID(1, wire.HistoryID{}, state.Head.Checksum)}
	requireNoError(errors.Join(err, restored.Log.Reset(state.Head), restored.WriteMetadata(metadata),
		restored.Log.Append([]*wire.Prepare{prepare})), "write the restored directory")
	restored.Log.SetCatalog(state.Executor.GetSystemState().GetCatalog(), true)
	source := &replay.Source{ClusterID: clusterID, Storage: restored}
	source.GetCommittedRange = func() (uint64, uint64, error) { return prepare.Op, prepare.Op, nil }
	feed, err := changefeed.Open(changefeed.Options{
		Source: source, FileSystem: disk, Executor: state.Executor, Archives: storetest.NewStores(archive),
		Logger:                slog.New(slog.DiscardHandler),
		NewState:              func() (*replay.State, error) { return o.newState(), nil },
		MeasureAvailableBytes: func() int64 { return math.MaxInt64 },
	})
	requireNoError(err, "open the restored feed")
	feed.BeginApply(&prepare.PrepareHeader)
	requireNoError(state.Apply(prepare), "apply the first op")
	feed.PublishChanges(&prepare.PrepareHeader, feed.FinishApply(&prepare.PrepareHeader))
	feed.MaintainArchive()
	return feed
}
