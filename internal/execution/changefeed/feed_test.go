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

	"go.uber.org/goleak"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/feedtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture adds the feed's own type to a feedtest.Fixture.
type fixture struct {
	*feedtest.Fixture
	t                    *testing.T
	feed                 *Feed
	availableMemoryBytes int64
}

func newFixture(t *testing.T, seed uint64, retentionBytes int64) *fixture {
	return newArchivingFixture(t, seed, retentionBytes, nil)
}

// newFixtureWithLateArchive returns a replica with an empty archive, whose log no longer starts at op 1, and the
// first op that it serves.
func newFixtureWithLateArchive(t *testing.T) (_ *fixture, oldestOp uint64) {
	f := newArchivingFixture(t, 1, 2<<20, vfs.NewMemoryFileSystem(512, 1))
	return f, f.EmptyArchive()
}

func newArchivingFixture(t *testing.T, seed uint64, retentionBytes int64, volume vfs.FileSystem) *fixture {
	f := &fixture{t: t, availableMemoryBytes: 1 << 40}
	f.Fixture = feedtest.NewFixture(t, seed, retentionBytes, volume, f.openFeed)
	f.OpenFeed()
	return f
}

func (f *fixture) openFeed() feedtest.Feed {
	var err error
	f.feed, err = Open(Options{
		Options: archive.Options{
			Source: f.Source, FileSystem: f.FileSystem, Executor: f.State.Executor,
			Logger: slog.New(slog.DiscardHandler), Archives: storetest.NewStores(f.Archive), GetTime: f.GetTime,
		},
		RetentionBytes: f.RetentionBytes, MeasureAvailableBytes: func() int64 { return f.availableMemoryBytes },
	})
	require.NoError(f.t, err)
	return f.feed
}

func (f *fixture) listChangeFiles() []string {
	names, err := f.FileSystem.List()
	require.NoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "changes-") })
}

func TestFirstConsumerGetsTheHistoryByReplay(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitPrepares(30)
	f.FlushAndCheckpoint()
	f.CommitPrepares(30)
	if names := f.listChangeFiles(); len(names) > 0 {
		t.Fatalf("changes were recorded without a consumer: %v", names)
	}
	for _, firstOp := range []uint64{1, 30, 31, 32, 61} {
		f.RequireStream(firstOp)
		f.CommitPrepares(3)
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
			f.CommitPrepares(20)
			f.FlushChanges()
			for round := 0; round < 80 || f.feed.GetOldestOp() == 1; round++ {
				if round == 400 {
					t.Fatalf("op 1 is still retained after %d rounds, expected it to be recycled", round)
				}
				f.CommitPrepares(1 + random.IntN(8))
				switch random.IntN(4) {
				case 0:
					f.FlushAndCheckpoint()
				case 1:
					f.FlushChanges()
				case 2:
					f.RestartAfterPowerLoss()
				}
				f.RequireStream(uint64(len(f.Expected) - random.IntN(20)))
				f.RequireStream(f.feed.GetOldestOp())
			}
			f.FlushAndCheckpoint()
			f.RestartAfterPowerLoss()
			if size := f.feed.files.getTotalSize(); size > retentionBytes/retentionDivisor*3/2 {
				t.Fatalf("the files have %d bytes", size)
			}
			_, err := f.ReadToEnd(strconv.FormatUint(f.feed.GetOldestOp()-1, 10))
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
			f.CommitPrepares(10)
			f.FlushAndCheckpoint()
		}
		f.RestartAfterPowerLoss()
		name := f.listChangeFiles()[seed%4]
		file, err := f.FileSystem.Open(name, false)
		require.NoError(t, err)
		require.NoError(t, file.Write(make([]byte, 512), int64(seed%2*512)))
		firstOp := f.feed.GetOldestOp()
		actual, err := f.ReadToEnd(changestream.FromOldest)
		if errors.Is(err, storage.ErrNotRetained) {
			errorCount++
		}
		expected := bytes.Join(f.Expected[firstOp-1:], nil)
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
	f.CommitPrepares(20)
	f.FileSystem.SetCapacity(1)
	if err := f.feed.FlushChanges(); !errors.Is(err, vfs.ErrNoSpace) {
		t.Fatalf("error is %v, expected %v", err, vfs.ErrNoSpace)
	}
	f.RequireStream(1)
	f.FileSystem.SetCapacity(0)
	f.FlushAndCheckpoint()
	f.RestartAfterPowerLoss()
	if found, _ := f.feed.files.readFrom(1); found.nextOp != 21 {
		t.Fatalf("the files end before op %d, expected 21", found.nextOp)
	}
}

func TestRecordingStopsOnlyWhenNoOffsetRemains(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.feed.RegisterConsumer()
	f.Now = f.Now.Add(2 * consumerIdleTimeout)
	for f.feed.stopUnconsumedRecording(); f.feed.isRecording; f.feed.stopUnconsumedRecording() {
		f.CommitPrepares(1)
		f.FlushChanges()
		firstOp, _ := f.feed.files.getLastRun()
		if firstOp == 1 && f.feed.unconsumedBytes > f.feed.budget.getShareBytes() {
			t.Fatal("recording is about to stop although op 1 is retained")
		}
	}
	f.CommitPrepares(5)
	f.FlushAndCheckpoint()
	if names := f.listChangeFiles(); len(names) > 0 {
		t.Fatalf("files remain: %v", names)
	}
	f.CommitPrepares(5)
	f.RequireStream(f.feed.GetOldestOp())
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
		f.CommitPrepares(40)
		f.FlushAndCheckpoint()
		f.CommitPrepares(int(seed))
		snapshot, err := f.ReadToEnd(changestream.FromSnapshot)
		require.NoError(t, err)
		actual, expected := map[seatKey]reservation.SeatState{}, map[seatKey]reservation.SeatState{}
		applyToSeats(t, actual, snapshot)
		applyToSeats(t, expected, bytes.Join(f.Expected, nil))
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
	f.CommitPrepares(5)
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
	f.CommitPrepares(5)
	f.feed.Start()
	defer f.feed.Close()
	ctx, cancel := context.WithCancel(t.Context())
	results, isBlocked := make(chan error), make(chan struct{})
	startBlockedStream := func(from string) {
		go func() {
			results <- f.feed.Stream(ctx, from, feedtest.WriterFunc(func([]byte) error {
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
		if _, err := f.ReadToEnd("1"); !errors.Is(err, ErrBusy) {
			t.Errorf("error of a further replay is %v, expected %v", err, ErrBusy)
		}
		startBlockedStream("6")
	}
	if err := f.feed.Stream(ctx, "6", io.Discard); !errors.Is(err, ErrBusy) {
		t.Errorf("error of a further stream is %v, expected %v", err, ErrBusy)
	}
	f.CommitPrepares(200)
	cancel()
	for range maxStreamCount {
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("error of a canceled stream is %v", err)
		}
	}
	f.RequireStream(1)
	for _, from := range []string{"", "0", "-1", "newest"} {
		if _, err := f.ReadToEnd(from); !errors.Is(err, ErrInvalidStart) {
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
	f.CommitPrepares(3)
	committedOp := f.State.Head.Op
	uncommitted := wire.PrepareHeader{Op: committedOp + 1}
	for range 2 { // Without recording, then with it.
		f.feed.BeginApply(&uncommitted)
		f.feed.FinishApply(&uncommitted)
		if op := f.feed.RegisterConsumer(); op != committedOp {
			t.Fatalf("RegisterConsumer() = %d, expected the committed op %d", op, committedOp)
		}
		if blocks, err := f.ReadToEnd(strconv.FormatUint(uncommitted.Op, 10)); len(blocks) != 0 || err != nil {
			t.Fatalf("op %d is served before its commit", uncommitted.Op)
		}
	}
}

func TestRollbackNeitherLowersTheStartOffsetNorDelaysConsumers(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitPrepares(3)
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
