// Package feedtest runs a change feed and its archive on a replica without goroutines. It imports neither, so that the
// tests inside both packages can use it.
package feedtest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strconv"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

var errEndOfFeed = errors.New("end of the feed")

// Feed is a *changefeed.Feed.
type Feed interface {
	replica.ChangeRecorder
	Start()
	Close()
	Maintain()
	MaintainArchive()
	GetOldestOp() uint64
	GetStatus() changestream.FeedStatus
	DescribeOldest(status *changestream.Status)
	Stream(ctx context.Context, from string, output io.Writer) error
}

// Fixture is a replica with a feed whose background work does not run.
type Fixture struct {
	*replaytest.Replica
	Feed           Feed
	RetentionBytes int64
	// Archive is nil, or the archive of the replica.
	Archive vfs.FileSystem
	Now     time.Time
	// Reference executes each op once and always records. Expected holds its blocks by op-1.
	Reference   *replay.State
	Expected    [][]byte
	LastChanges executor.Changes

	t        *testing.T
	openFeed func() Feed
}

// NewFixture returns a replica without a feed. OpenFeed and each restart call openFeed.
func NewFixture(
	t *testing.T, seed uint64, retentionBytes int64, archive vfs.FileSystem, openFeed func() Feed,
) *Fixture {
	options := storage.Options{
		SegmentSize: 8 << 10, RetentionBytes: retentionBytes, Archives: storetest.NewStores(archive),
	}
	f := &Fixture{
		Replica: replaytest.NewReplica(t, seed, options), RetentionBytes: retentionBytes, Archive: archive,
		Now: time.Unix(1, 0), t: t, openFeed: openFeed,
	}
	var err error
	f.Reference, err = replay.NewState(f.Source.Application, f.Cluster.Limits)
	require.NoError(t, err)
	f.Reference.Executor.SetChangeRecording(true)
	t.Cleanup(f.Reference.Close)
	return f
}

// OpenFeed replaces Feed, without closing it.
func (f *Fixture) OpenFeed() { f.Feed = f.openFeed() }

// GetTime returns Now.
func (f *Fixture) GetTime() time.Time { return f.Now }

// GetStore returns Archive as a store.
func (f *Fixture) GetStore() objectstore.Store { return objectstore.NewDirectory(f.Archive) }

// ApplyPrepare executes and commits prepare.
func (f *Fixture) ApplyPrepare(prepare *wire.Prepare) {
	f.Feed.BeginApply(&prepare.PrepareHeader)
	require.NoError(f.t, f.State.Apply(prepare))
	f.Feed.PublishChanges(&prepare.PrepareHeader, f.Feed.FinishApply(&prepare.PrepareHeader))
}

// CommitPrepares logs, executes and commits count random prepares.
func (f *Fixture) CommitPrepares(count int) {
	for range count {
		f.CommitPrepare(f.LogPrepare())
	}
}

// CommitPrepare executes and commits the last logged prepare.
func (f *Fixture) CommitPrepare(prepare *wire.Prepare) {
	var encoder changestream.Encoder
	require.NoError(f.t, f.Reference.Apply(prepare))
	f.LastChanges = f.Reference.Executor.SwapChanges(f.LastChanges)
	encoder.Begin(changestream.Header{
		ClusterID: f.Source.ClusterID, Op: prepare.Op, Timestamp: prepare.GetCalendarTime(),
	})
	blocks := encoder.Finish(encoder.AppendRecords(nil, f.LastChanges.Records, f.LastChanges.Results))
	f.Expected = append(f.Expected, blocks)
	f.ApplyPrepare(prepare)
}

// FlushAndCheckpoint writes a checkpoint as a replica does.
func (f *Fixture) FlushAndCheckpoint() {
	f.FlushChanges()
	f.WriteCheckpoint()
}

// FlushChanges makes the recorded changes durable.
func (f *Fixture) FlushChanges() {
	f.t.Helper()
	require.NoError(f.t, f.Feed.FlushChanges())
}

// RestartAfterPowerLoss opens the storage and the feed again, and replays the log.
func (f *Fixture) RestartAfterPowerLoss() {
	f.Restart()
	f.OpenFeed()
	for _, prepare := range f.Prepares[f.State.Head.Op:] {
		f.ApplyPrepare(prepare)
	}
}

// ReadToEnd returns the stream up to its first wait.
func (f *Fixture) ReadToEnd(from string) ([]byte, error) {
	var received []byte
	err := f.Feed.Stream(f.t.Context(), from, WriterFunc(func(data []byte) error {
		received = append(received, data...)
		if len(data) == 0 {
			return errEndOfFeed
		}
		return nil
	}))
	if errors.Is(err, errEndOfFeed) {
		err = nil
	}
	return received, err
}

// RequireStream fails unless the stream from firstOp equals Expected.
func (f *Fixture) RequireStream(firstOp uint64) {
	f.t.Helper()
	actual, err := f.ReadToEnd(strconv.FormatUint(firstOp, 10))
	require.NoError(f.t, err)
	if expected := bytes.Join(f.Expected[firstOp-1:], nil); !bytes.Equal(actual, expected) {
		f.t.Fatalf("the stream from op %d has %d bytes that differ from the %d expected", firstOp, len(actual),
			len(expected))
	}
}

// CommitCheckpoints logs checkpointCount intervals of 10 prepares, with the background work after each.
func (f *Fixture) CommitCheckpoints(checkpointCount int) {
	for range checkpointCount {
		f.CommitPrepares(10)
		f.FlushAndCheckpoint()
		f.Feed.Maintain()
		f.Feed.MaintainArchive()
	}
}

// RecycleOp commits prepares until the log no longer has op.
func (f *Fixture) RecycleOp(op uint64, maintainsArchive bool) {
	for f.Source.Storage.Log.GetOldestOp() <= op {
		f.CommitPrepares(10)
		f.FlushAndCheckpoint()
		f.Feed.Maintain()
		if maintainsArchive {
			f.Feed.MaintainArchive()
		}
	}
}

// DescribeOldest returns the result of Feed.DescribeOldest.
func (f *Fixture) DescribeOldest() (status changestream.Status) {
	f.Feed.DescribeOldest(&status)
	return status
}

// ReopenKeepingUnarchivedOps sets storage.Options.KeepsUnarchivedOps.
func (f *Fixture) ReopenKeepingUnarchivedOps() {
	require.NoError(f.t, f.Source.Storage.Close())
	var err error
	f.Source.Storage, err = storage.Open(f.FileSystem, replay.GetIdentity(f.Cluster, 0),
		storage.Options{SegmentSize: 8 << 10, KeepsUnarchivedOps: true})
	require.NoError(f.t, err)
	f.Source.GetCommittedRange = func() (uint64, uint64, error) {
		return f.Source.Storage.Log.GetOldestOp(), f.Source.Storage.Log.GetHead().Op, nil
	}
	f.OpenFeed()
}

// EmptyArchive deletes the archive once the log no longer starts at op 1. It returns the first op that the feed serves.
func (f *Fixture) EmptyArchive() (oldestOp uint64) {
	for f.Source.Storage.Log.GetOldestOp() == 1 {
		f.CommitCheckpoints(1)
	}
	names, err := f.Archive.List()
	require.NoError(f.t, err)
	for _, name := range names {
		require.NoError(f.t, f.Archive.Remove(name))
	}
	f.RestartAfterPowerLoss()
	return f.Feed.GetOldestOp()
}

// WriterFunc is an io.Writer.
type WriterFunc func([]byte) error

func (write WriterFunc) Write(data []byte) (int, error) { return len(data), write(data) }

// StalledFileSystem blocks each listing until Resume is closed.
type StalledFileSystem struct {
	vfs.FileSystem
	Resume chan struct{}
}

// List waits until Resume is closed.
func (s StalledFileSystem) List() ([]string, error) {
	<-s.Resume
	return s.FileSystem.List()
}
