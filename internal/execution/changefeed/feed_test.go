package changefeed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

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
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var errEndOfFeed = errors.New("end of the feed")

// fixture is a replica with a feed whose background writer does not run.
type fixture struct {
	*replaytest.Replica
	t              *testing.T
	retentionBytes int64
	feed           *Feed
	// archive is nil, or the archive of the replica.
	archive              vfs.FileSystem
	now                  time.Time
	availableMemoryBytes int64
	// reference executes each op once and always records; expected holds its blocks by op-1.
	reference   *replay.State
	expected    [][]byte
	lastChanges executor.Changes
}

func newFixture(t *testing.T, seed uint64, retentionBytes int64) *fixture {
	return newArchivingFixture(t, seed, retentionBytes, nil)
}

func newArchivingFixture(t *testing.T, seed uint64, retentionBytes int64, archive vfs.FileSystem) *fixture {
	options := storage.Options{
		SegmentSize: 8 << 10, RetentionBytes: retentionBytes, Archives: storetest.NewStores(archive),
	}
	f := &fixture{
		Replica: replaytest.NewReplica(t, seed, options), t: t, retentionBytes: retentionBytes, archive: archive,
		now: time.Unix(1, 0), availableMemoryBytes: 1 << 40,
	}
	var err error
	f.reference, err = replay.NewState(f.Source.Application, f.Cluster.Limits)
	require.NoError(t, err)
	f.reference.Executor.SetChangeRecording(true)
	t.Cleanup(f.reference.Close)
	f.openFeed()
	return f
}

func (f *fixture) getStore() objectstore.Store { return objectstore.NewDirectory(f.archive) }

func (f *fixture) openFeed() {
	var err error
	f.feed, err = Open(Options{
		Source: f.Source, FileSystem: f.FileSystem, RetentionBytes: f.retentionBytes, Executor: f.State.Executor,
		Logger: slog.New(slog.DiscardHandler), Archives: storetest.NewStores(f.archive),
		GetTime: func() time.Time { return f.now }, MeasureAvailableBytes: func() int64 {
			return f.availableMemoryBytes
		},
	})
	require.NoError(f.t, err)
}

func (f *fixture) applyPrepare(prepare *wire.Prepare) {
	f.feed.BeginApply(&prepare.PrepareHeader)
	require.NoError(f.t, f.State.Apply(prepare))
	f.feed.PublishChanges(&prepare.PrepareHeader, f.feed.FinishApply(&prepare.PrepareHeader))
}

func (f *fixture) commitPrepares(count int) {
	var encoder changestream.Encoder
	for range count {
		prepare := f.LogPrepare()
		require.NoError(f.t, f.reference.Apply(prepare))
		f.lastChanges = f.reference.Executor.SwapChanges(f.lastChanges)
		f.expected = append(f.expected, appendChanges(nil, &encoder, f.Source.ClusterID, &prepare.PrepareHeader,
			f.lastChanges))
		f.applyPrepare(prepare)
	}
}

func (f *fixture) writeCheckpoint() {
	f.flushChanges()
	f.WriteCheckpoint()
}

func (f *fixture) flushChanges() {
	f.t.Helper()
	require.NoError(f.t, f.feed.FlushChanges())
}

func (f *fixture) restartAfterPowerLoss() {
	f.Restart()
	f.openFeed()
	for _, prepare := range f.Prepares[f.State.Head.Op:] {
		f.applyPrepare(prepare)
	}
}

type writerFunc func([]byte) error

func (write writerFunc) Write(data []byte) (int, error) { return len(data), write(data) }

// readToEnd returns the stream up to its first wait.
func (f *fixture) readToEnd(from string) ([]byte, error) {
	var received []byte
	err := f.feed.Stream(f.t.Context(), from, writerFunc(func(data []byte) error {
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

func (f *fixture) requireStream(firstOp uint64) {
	f.t.Helper()
	actual, err := f.readToEnd(strconv.FormatUint(firstOp, 10))
	require.NoError(f.t, err)
	if expected := bytes.Join(f.expected[firstOp-1:], nil); !bytes.Equal(actual, expected) {
		f.t.Fatalf("the stream from op %d has %d bytes that differ from the %d expected", firstOp, len(actual),
			len(expected))
	}
}

func (f *fixture) listChangeFiles() []string {
	names, err := f.FileSystem.List()
	require.NoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "changes-") })
}

func TestFirstConsumerGetsTheHistoryByReplay(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(30)
	f.writeCheckpoint()
	f.commitPrepares(30)
	if names := f.listChangeFiles(); len(names) > 0 {
		t.Fatalf("changes were recorded without a consumer: %v", names)
	}
	for _, firstOp := range []uint64{1, 30, 31, 32, 61} {
		f.requireStream(firstOp)
		f.commitPrepares(3)
	}
}

// TestOffsetsSurviveRestartsAndRecycling keeps a consumer a bounded distance
// behind, across checkpoints that make a replay impossible.
func TestOffsetsSurviveRestartsAndRecycling(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			const retentionBytes = 256 << 10
			f, random := newFixture(t, seed, retentionBytes), rand.New(rand.NewPCG(seed, 0))
			f.feed.RegisterConsumer()
			f.commitPrepares(20)
			f.flushChanges()
			for round := 0; round < 80 || f.feed.GetOldestOp() == 1; round++ {
				if round == 400 {
					t.Fatalf("op 1 is still retained after %d rounds, expected it to be recycled", round)
				}
				f.commitPrepares(1 + random.IntN(8))
				switch random.IntN(4) {
				case 0:
					f.writeCheckpoint()
				case 1:
					f.flushChanges()
				case 2:
					f.restartAfterPowerLoss()
				}
				f.requireStream(uint64(len(f.expected) - random.IntN(20)))
				f.requireStream(f.feed.GetOldestOp())
			}
			f.writeCheckpoint()
			f.restartAfterPowerLoss()
			if size := f.feed.files.getTotalSize(); size > retentionBytes/retentionDivisor*3/2 {
				t.Fatalf("the files have %d bytes", size)
			}
			_, err := f.readToEnd(strconv.FormatUint(f.feed.GetOldestOp()-1, 10))
			if !errors.Is(err, storage.ErrNotRetained) {
				t.Fatalf("error before the oldest op is %v, expected %v", err, storage.ErrNotRetained)
			}
		})
	}
}

func TestCorruptFileIsAnErrorNeverAGap(t *testing.T) {
	errorCount := 0
	for seed := range uint64(30) {
		f := newFixture(t, seed, 256<<10)
		f.feed.RegisterConsumer()
		for range 20 {
			f.commitPrepares(10)
			f.writeCheckpoint()
		}
		f.restartAfterPowerLoss()
		name := f.listChangeFiles()[seed%4]
		file, err := f.FileSystem.Open(name, false)
		require.NoError(t, err)
		require.NoError(t, file.Write(make([]byte, 512), int64(seed%2*512)))
		firstOp := f.feed.GetOldestOp()
		actual, err := f.readToEnd(changestream.FromOldest)
		if errors.Is(err, storage.ErrNotRetained) {
			errorCount++
		}
		expected := bytes.Join(f.expected[firstOp-1:], nil)
		if !bytes.HasPrefix(expected, actual) || err == nil && len(actual) < len(expected) {
			t.Fatalf("seed %d: the stream has %d of %d bytes and error %v", seed, len(actual), len(expected), err)
		}
	}
	if errorCount == 0 {
		t.Fatal("no seed reached the corruption")
	}
}

func TestFullDiskDelaysTheFilesButNotExecution(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.feed.RegisterConsumer()
	f.commitPrepares(20)
	f.FileSystem.SetCapacity(1)
	if err := f.feed.FlushChanges(); !errors.Is(err, vfs.ErrNoSpace) {
		t.Fatalf("error is %v, expected %v", err, vfs.ErrNoSpace)
	}
	f.requireStream(1)
	f.FileSystem.SetCapacity(0)
	f.writeCheckpoint()
	f.restartAfterPowerLoss()
	if found, _ := f.feed.files.readFrom(1); found.nextOp != 21 {
		t.Fatalf("the files end before op %d, expected 21", found.nextOp)
	}
}

func TestRecordingStopsOnlyWhenNoOffsetRemains(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.feed.RegisterConsumer()
	f.now = f.now.Add(2 * consumerIdleTimeout)
	for f.feed.stopUnconsumedRecording(); f.feed.isRecording; f.feed.stopUnconsumedRecording() {
		f.commitPrepares(1)
		f.flushChanges()
		firstOp, _ := f.feed.files.getLastRun()
		if firstOp == 1 && f.feed.unconsumedBytes > f.feed.budget.getShareBytes() {
			t.Fatal("recording is about to stop although op 1 is retained")
		}
	}
	f.commitPrepares(5)
	f.writeCheckpoint()
	if names := f.listChangeFiles(); len(names) > 0 {
		t.Fatalf("files remain: %v", names)
	}
	f.commitPrepares(5)
	f.requireStream(f.feed.GetOldestOp())
}

type seatKey struct {
	show, section, seat uint32
	reservationID       reservation.ID
}

// applyToSeats updates the held and sold seats with a stream, as a consumer does.
func applyToSeats(t *testing.T, seats map[seatKey]reservation.SeatState, data []byte) {
	var decoder changestream.Decoder
	for len(data) > 0 {
		header, err := decoder.Decode(data)
		require.NoError(t, err)
		for index := range header.ChangeCount {
			var event reservation.Event
			state, _ := eventview.DecodeChange(&decoder.GetRecords()[index], &event)
			if state == 0 {
				continue
			}
			key := seatKey{event.Show, event.Section, event.Seat, event.ReservationID}
			delete(seats, key)
			if event.Operation == reservation.OperationTransfer {
				key.reservationID = event.TargetReservationID
			}
			if state == reservation.SeatHeld || state == reservation.SeatSold {
				seats[key] = state
			}
		}
		data = data[header.Size:]
	}
}

func TestSnapshotEqualsTheSumOfTheChanges(t *testing.T) {
	seatCount := 0
	for seed := range uint64(20) {
		f := newFixture(t, seed, 1<<30)
		f.commitPrepares(40)
		f.writeCheckpoint()
		f.commitPrepares(int(seed))
		snapshot, err := f.readToEnd(changestream.FromSnapshot)
		require.NoError(t, err)
		actual, expected := map[seatKey]reservation.SeatState{}, map[seatKey]reservation.SeatState{}
		applyToSeats(t, actual, snapshot)
		applyToSeats(t, expected, bytes.Join(f.expected, nil))
		seatCount += len(actual)
		if !maps.Equal(actual, expected) {
			t.Fatalf("seed %d: the snapshot has %d seats, and the changes add up to %d", seed, len(actual),
				len(expected))
		}
	}
	if seatCount == 0 {
		t.Fatal("every snapshot is empty")
	}
}

func TestOneCredentialLeavesStreamsAndAReplayToOthers(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(5)
	openCursor := func(credentialName string, startsReplay bool) error {
		cursor, err := f.feed.OpenCursor("1", credentialName)
		if err != nil {
			return err
		}
		t.Cleanup(cursor.Close)
		if startsReplay {
			_, _, err = cursor.Read()
		}
		return err
	}
	for count := range maxStreamCount {
		require.NoError(t, openCursor("first", count < maxReplayCount))
	}
	require.ErrorIs(t, openCursor("first", false), ErrBusy, "this credential has 32 of its 32")
	require.NoError(t, openCursor("second", true))
	require.ErrorIs(t, openCursor("third", true), ErrBusy, "3 of 3 are in use")
}

func TestBlockedConsumersDelayNothingAndAreLimited(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(5)
	f.feed.Start()
	defer f.feed.Close()
	ctx, cancel := context.WithCancel(t.Context())
	results, isBlocked := make(chan error), make(chan struct{})
	startBlockedStream := func(from string) {
		go func() {
			results <- f.feed.Stream(ctx, from, writerFunc(func([]byte) error {
				isBlocked <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			}))
		}()
		<-isBlocked
	}
	for count := range maxStreamCount {
		if count < maxReplayCount {
			startBlockedStream("1")
			continue
		}
		if _, err := f.readToEnd("1"); !errors.Is(err, ErrBusy) {
			t.Errorf("error of a further replay is %v, expected %v", err, ErrBusy)
		}
		startBlockedStream("6")
	}
	if err := f.feed.Stream(ctx, "6", io.Discard); !errors.Is(err, ErrBusy) {
		t.Errorf("error of a further stream is %v, expected %v", err, ErrBusy)
	}
	f.commitPrepares(200)
	cancel()
	for range maxStreamCount {
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("error of a canceled stream is %v", err)
		}
	}
	f.requireStream(1)
	for _, from := range []string{"", "0", "-1", "newest"} {
		if _, err := f.readToEnd(from); !errors.Is(err, ErrInvalidStart) {
			t.Errorf("error for start %q is %v, expected %v", from, err, ErrInvalidStart)
		}
	}
}

func FuzzIndexPages(f *testing.F) {
	var encoder changestream.Encoder
	f.Add(appendChanges(nil, &encoder, wire.ClusterID{}, &wire.PrepareHeader{Op: 1}, executor.Changes{}))
	files := &fileSet{fileSystem: vfs.NewMemoryFileSystem(64, 1)}
	f.Fuzz(func(t *testing.T, data []byte) {
		skipToOp(data, 2)
		for _, location := range files.indexPages(data, 1) {
			if int(location.offset)+location.size > len(data) {
				t.Fatalf("page %+v exceeds the %d bytes", location, len(data))
			}
		}
	})
}

func TestDiscardedPrepareIsNeitherPublishedNorAStartOffset(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(3)
	committedOp := f.State.Head.Op
	uncommitted := wire.PrepareHeader{Op: committedOp + 1}
	for range 2 { // Without recording, then with it.
		f.feed.BeginApply(&uncommitted)
		f.feed.FinishApply(&uncommitted)
		if op := f.feed.RegisterConsumer(); op != committedOp {
			t.Fatalf("RegisterConsumer() = %d, expected the committed op %d", op, committedOp)
		}
		if blocks, err := f.readToEnd(strconv.FormatUint(uncommitted.Op, 10)); len(blocks) != 0 || err != nil {
			t.Fatalf("op %d is served before its commit", uncommitted.Op)
		}
	}
}

func TestRollbackNeitherLowersTheStartOffsetNorDelaysConsumers(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(3)
	committedOp := f.State.Head.Op
	f.feed.BeginApply(&wire.PrepareHeader{Op: committedOp + 5}) // A view change discards it.
	f.feed.ProlongRecording()
	replayed := wire.PrepareHeader{Op: 1}
	f.feed.BeginApply(&replayed)
	f.feed.PublishChanges(&replayed, f.feed.FinishApply(&replayed))
	if f.feed.unrecordedOp > committedOp {
		t.Errorf("consumers wait for the discarded op %d", f.feed.unrecordedOp)
	}
	if op := f.feed.RegisterConsumer(); op != committedOp {
		t.Errorf("RegisterConsumer() = %d, expected the committed op %d", op, committedOp)
	}
	if f.feed.getProgressChannel(committedOp) != nil {
		t.Errorf("a consumer of the committed op %d waits for the replay", committedOp)
	}
}
