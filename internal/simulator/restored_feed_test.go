package simulator

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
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
	var volumes []*vfs.MemoryFileSystem
	for _, mount := range o.mounts {
		volumes = append(volumes, mount.volume)
	}
	o.checkRepeatedRestores(state, volumes...)
}

// checkRepeatedRestores begins a history with state, and two further ones from a copy of volumes alone.
func (o *archiveOperator) checkRepeatedRestores(state *replay.State, volumes ...*vfs.MemoryFileSystem) {
	copied := vfs.NewMemoryFileSystem(32, 0)
	for _, volume := range volumes {
		names, err := volume.List()
		requireNoError(err, "list an archive")
		for _, name := range names {
			requireNoError(storage.ReplaceFile(copied, name, volume.GetContent(name)), "copy an archive file")
		}
	}
	historyID, lastOp := o.replicas[0].storage.GetHistoryID(), state.Head.Op
	for range 3 {
		state.ApplyRestore(historyID)
		requireNoError(state.RecordRestore(false), "record the restore")
		historyID = wire.NewHistoryID(1, wire.HistoryID{}, state.Head.Checksum)
		feed := o.openRestoredFeed(state, historyID, copied)
		expectedHead := state.Head
		if o.parameters.application.KeepsDataInLog {
			o.checkEarlierEvents(feed, lastOp)
		}
		history := listHistory(copied, historyID)
		state = o.replayHistory(history, history.FindBases(history.Files[0].FirstOp, catalog.MaxOp), catalog.MaxOp)
		if state.Head != expectedHead {
			failf("the store restores op %d, expected op %d", state.Head.Op, expectedHead.Op)
		}
	}
}

func (o *archiveOperator) checkEarlierEvents(feed *changefeed.Feed, lastOp uint64) {
	node := &replicaNode{process: process{name: "the restored replica"}}
	node.feed = feed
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

// openRestoredFeed returns the feed of a replica that has committed and archived one op after state.
func (o *archiveOperator) openRestoredFeed(
	state *replay.State, historyID wire.HistoryID, volume vfs.FileSystem,
) *changefeed.Feed {
	disk := o.newFileSystem()
	restored, err := storage.Open(disk, storage.Identity{ClusterID: clusterID},
		storage.Options{Secret: 1, SegmentSize: 4096, Archives: storetest.NewStores(volume), KeepsUnarchivedOps: true})
	requireNoError(err, "open the restored directory")
	_, err = backup.WriteCheckpoint(context.Background(), restored, state, state.Head)
	header := replay.NewRestoreHeader(state.Head, false)
	header.View = 1
	prepare := wire.NewPrepare(header, nil)
	metadata := storage.Metadata{HistoryID: historyID}
	requireNoError(errors.Join(err, restored.Log.Reset(state.Head), restored.WriteMetadata(metadata),
		restored.Log.Append([]*wire.Prepare{prepare})), "write the restored directory")
	restored.Log.SetCatalog(state.Executor.GetSystemState().GetCatalog(), true)
	source := &replay.Source{ClusterID: clusterID, Storage: restored}
	source.GetCommittedRange = func() (uint64, uint64, error) { return prepare.Op, prepare.Op, nil }
	feed, err := changefeed.Open(changefeed.Options{
		Options: archive.Options{
			Source: source, FileSystem: disk, Executor: state.Executor, Archives: storetest.NewStores(volume),
			Logger: slog.New(slog.DiscardHandler),
		},
		NewState:              func() (*replay.State, error) { return o.newState(), nil },
		MeasureAvailableBytes: func() int64 { return math.MaxInt64 },
	})
	requireNoError(err, "open the restored feed")
	feed.BeginApply(&prepare.PrepareHeader)
	requireNoError(state.Apply(prepare), "apply the first op")
	feed.PublishChanges(&prepare.PrepareHeader, feed.FinishApply(&prepare.PrepareHeader))
	restored.Log.MarkCommitted(prepare.GetPosition())
	restored.Log.FlushArchive()
	feed.MaintainArchive()
	return feed
}
