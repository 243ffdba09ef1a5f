package changefeed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func (f *fixture) requireNotRetained(op uint64) {
	f.t.Helper()
	if _, err := f.ReadToEnd(strconv.FormatUint(op, 10)); !errors.Is(err, storage.ErrNotRetained) {
		f.t.Fatalf("error for op %d is %v, expected %v", op, err, storage.ErrNotRetained)
	}
}

func TestRetainedLogIsServedWithoutARecordingAndWithinTheDiskBound(t *testing.T) {
	const retentionBytes = 2 << 20
	f := newFixture(t, 1, retentionBytes)
	for round, checkedCount := 0, 0; checkedCount < 200; round++ {
		f.CommitCheckpoints(1)
		if round%7 == 0 {
			f.RestartAfterPowerLoss()
			f.feed.Maintain()
		}
		f.CommitPrepares(5) // Without goroutines, the log shrinks only when it starts a segment.
		log := f.Source.Storage.Log
		if log.GetOldestOp() == 1 {
			continue
		}
		checkedCount++
		servedBytes, logBytes := log.GetBytesFrom(f.feed.GetOldestOp()), log.GetStatus().Bytes
		if servedBytes < logBytes/2 {
			t.Fatalf("the feed serves %d of the log's %d bytes, expected at least half", servedBytes, logBytes)
		}
		_, stateBytes := f.Source.Storage.Checkpoints.GetLatest().SumChunkSizes()
		// Two checkpoints with their padding and manifests, and the spare segments, are outside the retention.
		maxBytes := retentionBytes + 3*stateBytes + log.GetSpareBytes()
		if usedBytes := int64(f.FileSystem.GetUsedBytes()); usedBytes > maxBytes {
			t.Fatalf("the directory has %d bytes with a state of %d bytes", usedBytes, stateBytes)
		}
	}
	if names := f.listChangeFiles(); len(names) > 0 {
		t.Fatalf("changes were recorded without a consumer: %v", names)
	}
	f.RequireStream(f.feed.GetOldestOp())
	f.requireNotRetained(f.feed.GetOldestOp() - 1)
}

func TestArchivedOpsAreServed(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(512, 1)
	f := newArchivingFixture(t, 1, 64<<10, archive)
	f.feed.RegisterConsumer()
	var checkpoints []storage.ArchivedCheckpoint
	for len(checkpoints) < 2 {
		f.CommitCheckpoints(5)
		checkpoints, _ = storage.ListArchivedCheckpoints(objectstore.NewDirectory(archive))
	}
	f.RestartAfterPowerLoss()
	if oldestOp := f.feed.GetOldestOp(); oldestOp != 1 {
		t.Fatalf("GetOldestOp() = %d, expected 1", oldestOp)
	}
	f.RequireStream(1)

	// After the operator has deleted the oldest files, a replay starts at an archived checkpoint.
	files, err := storage.ListArchive(objectstore.NewDirectory(archive))
	require.NoError(t, err)
	require.NoError(t, archive.Remove(files[0].GetName()))
	f.requireNotRetained(checkpoints[0].Op)
	if oldestOp := f.feed.GetOldestOp(); oldestOp != checkpoints[0].Op+1 {
		t.Fatalf("GetOldestOp() = %d, expected the op after the archived checkpoint at %d", oldestOp, checkpoints[0].Op)
	}
	f.RequireStream(checkpoints[0].Op + 1)

	// A damaged checkpoint is replaced by the one before it.
	file, err := archive.Open(checkpoints[1].GetName(), false)
	require.NoError(t, err)
	require.NoError(t, file.Write(bytes.Repeat([]byte{1}, 512), 2048))
	f.RequireStream(checkpoints[1].Op + 1)
}

func TestArchiveOfAPeerFillsAGap(t *testing.T) {
	archive, peerArchive := vfs.NewMemoryFileSystem(512, 1), vfs.NewMemoryFileSystem(512, 2)
	f, peer := newArchivingFixture(t, 1, 64<<10, archive), newArchivingFixture(t, 1, 64<<10, peerArchive)
	f.CommitCheckpoints(20)
	peer.CommitCheckpoints(20)
	files, err := storage.ListArchive(objectstore.NewDirectory(archive))
	require.NoError(t, err)
	require.NoError(t, archive.Remove(files[0].GetName()))
	f.requireNotRetained(1)
	f.feed.options.PeerArchives = storetest.NewStores(peerArchive)
	f.RequireStream(1)
}

func TestFullDiskRefusesOneCheckpointAndThenReleasesTheRetainedOnes(t *testing.T) {
	f := newFixture(t, 1, 2<<20)
	checkpoints := f.Source.Storage.Checkpoints
	for len(checkpoints.GetRetained()) == 0 {
		f.CommitCheckpoints(1)
	}
	f.feed.RegisterConsumer()
	f.CommitPrepares(10)
	f.FileSystem.SetCapacity(1)
	if err := f.feed.FlushChanges(); !errors.Is(err, vfs.ErrNoSpace) {
		t.Fatalf("the first error is %v, expected %v", err, vfs.ErrNoSpace)
	}
	f.FlushChanges()
	if status := f.feed.GetStatus(); status.Error == "" {
		t.Fatal("the status has no error")
	}
	for range 2 { // The first retry releases nothing.
		writer, err := checkpoints.Begin(f.State.Head)
		require.NoError(t, err)
		_ = writer.WriteChunk(1<<60, bytes.Repeat([]byte{1}, storage.MaxChunkSize))
		if _, err := writer.Commit(); !errors.Is(err, vfs.ErrNoSpace) {
			t.Fatalf("the checkpoint's error is %v, expected %v", err, vfs.ErrNoSpace)
		}
	}
	writer, err := checkpoints.Begin(f.State.Head)
	require.NoError(t, err)
	writer.Abort()
	if count := len(checkpoints.GetRetained()); count > 0 {
		t.Fatalf("%d checkpoints are still retained", count)
	}
}

func TestReplayRespectsTheAvailableMemory(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitCheckpoints(2)
	f.availableMemoryBytes = reservedMemoryBytes
	for _, from := range []string{"1", changestream.FromSnapshot} {
		_, err := f.ReadToEnd(from)
		if !errors.Is(err, ErrBusy) || !strings.Contains(err.Error(), "cgroup has 256 MiB") {
			t.Fatalf("error from %s is %v, expected one about the memory", from, err)
		}
	}
	f.CommitPrepares(5)
	f.RequireStream(21) // Recorded changes need no replay.

	f = newFixture(t, 1, 1<<30)
	for f.Source.Storage.Log.GetStatus().Bytes < 3*memoryCheckBytes {
		f.CommitPrepares(100)
	}
	cursor, err := f.feed.OpenCursor("1", "")
	require.NoError(t, err)
	defer cursor.Close()
	for mustWait := false; err == nil && !mustWait; f.availableMemoryBytes = 0 {
		_, mustWait, err = cursor.Read()
	}
	if !errors.Is(err, ErrBusy) {
		t.Fatalf("error of a running replay is %v, expected %v", err, ErrBusy)
	}
}

func TestSnapshotAtAnEarlierOpIsTheSame(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitCheckpoints(4)
	expected, err := f.ReadToEnd(changestream.FromSnapshot)
	require.NoError(t, err)
	f.CommitCheckpoints(2)
	actual, err := f.ReadToEnd(changestream.FromSnapshotAtPrefix + "40")
	require.NoError(t, err)
	if !bytes.Equal(actual, slices.Concat(expected, bytes.Join(f.Expected[40:], nil))) {
		t.Fatal("the stream is not the snapshot after op 40 and the later changes")
	}
}

func TestStoppedConsumerIsReportedBeforeItsOffsetIsLost(t *testing.T) {
	for _, retentionBytes := range []int64{512 << 10, 2 << 20} {
		f := newFixture(t, 1, retentionBytes)
		f.feed.RegisterConsumer()
		for f.Source.Storage.Log.GetOldestOp() == 1 {
			f.CommitCheckpoints(1)
		}
		nextOp := f.State.Head.Op + 1
		require.NoError(t, f.feed.ReportConsumer("", "billing", nextOp))
		f.feed.Maintain()
		f.RestartAfterPowerLoss()
		var percents []uint64
		for {
			f.Now = f.Now.Add(10 * time.Second)
			consumer := f.feed.GetStatus().Consumers[0]
			if consumer.IsLost {
				break
			}
			// The fixture logs one prepare per second.
			expected := f.State.Head.Op + 1 - nextOp
			if consumer.LagOpCount != expected || consumer.LagSeconds != max(expected, 1)-1 {
				t.Fatalf("the status is %+v, expected a lag of %d ops", consumer, expected)
			}
			percents = append(percents, consumer.RetentionUsedPercent)
			f.CommitCheckpoints(1)
		}
		f.requireNotRetained(nextOp)
		alertIndex := slices.IndexFunc(percents, func(percent uint64) bool { return percent >= 50 })
		if alertIndex < 1 || alertIndex > len(percents)*3/4 {
			t.Fatalf("RetentionUsedPercent was %v before the loss, expected 50 well before it", percents)
		}
	}
}

func TestNamedConsumersAreLimitedAndForgotten(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	for index := range changestream.MaxConsumerCount {
		require.NoError(t, f.feed.ReportConsumer("", fmt.Sprint("consumer-", index), 1))
	}
	for _, name := range []string{"another", "", "a/b", "..", strings.Repeat("a", 65)} {
		if err := f.feed.ReportConsumer("", name, 1); err == nil {
			t.Errorf("consumer %q is accepted", name)
		}
	}
	for _, expected := range []bool{true, false} {
		if existed, err := f.feed.ForgetConsumer("consumer-7"); existed != expected || err != nil {
			t.Fatalf("ForgetConsumer() = %t, %v, expected %t", existed, err, expected)
		}
		f.RestartAfterPowerLoss()
	}
	require.NoError(t, f.feed.ReportConsumer("", "another", 1))
}

func TestConsumerOfArchivedOpsHasItsShareOfTheRetention(t *testing.T) {
	f := newArchivingFixture(t, 1, 512<<10, vfs.NewMemoryFileSystem(512, 1))
	const nextOp = 2
	f.RecycleOp(nextOp, true)
	lagSeconds := f.State.Head.Op - nextOp // The fixture logs one prepare per second.
	require.NoError(t, f.feed.ReportConsumer("", "billing", nextOp))
	f.feed.Maintain()
	f.feed.MaintainArchive()
	f.feed.options.ArchiveRetention = 2 * time.Duration(lagSeconds) * time.Second
	if actual := f.feed.GetStatus().Consumers[0]; actual.LagSeconds != lagSeconds || actual.RetentionUsedPercent != 50 {
		t.Errorf("the status is %+v, expected a lag of %d s and 50%% of the retention", actual, lagSeconds)
	}
}
