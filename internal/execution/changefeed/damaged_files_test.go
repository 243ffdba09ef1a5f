package changefeed

import (
	"errors"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOldestOpFollowsTheDamageThatAReadHasFound(t *testing.T) {
	for _, testCase := range []struct {
		fileIndex            int
		isDeleted, isIndexed bool
	}{{0, false, false}, {1, false, false}, {1, false, true}, {0, true, false}, {1, true, true}} {
		f := newFixture(t, 1, 256<<10)
		f.feed.RegisterConsumer()
		for range 20 {
			f.CommitPrepares(10)
			f.FlushAndCheckpoint()
		}
		f.RestartAfterPowerLoss()
		firstOp, damaged := f.feed.GetOldestOp(), f.feed.files.files[testCase.fileIndex]
		nextFileOp := f.feed.files.files[testCase.fileIndex+1].firstOp
		if testCase.isIndexed {
			f.RequireStream(firstOp)
		}
		if testCase.isDeleted {
			require.NoError(t, f.FileSystem.Remove(damaged.getName()))
		} else {
			clear(f.FileSystem.GetContent(damaged.getName())[:512])
		}
		if _, err := f.ReadToEnd(changestream.FromOldest); !errors.Is(err, storage.ErrNotRetained) {
			t.Fatalf("%+v: error is %v, expected %v", testCase, err, storage.ErrNotRetained)
		}
		oldestOp := f.feed.GetOldestOp()
		if oldestOp <= damaged.firstOp || oldestOp > nextFileOp {
			t.Fatalf("%+v: oldestOp is %d, expected %d to %d", testCase, oldestOp, damaged.firstOp+1, nextFileOp)
		}
		f.RequireStream(oldestOp)
		var expected [][2]uint64
		if firstOp < damaged.firstOp {
			expected = [][2]uint64{{firstOp, damaged.firstOp - 1}}
		}
		if earlier := f.DescribeOldest().EarlierRanges; !slices.Equal(earlier, expected) {
			t.Fatalf("%+v: the earlier ranges are %v, expected %v", testCase, earlier, expected)
		}
	}
}

func TestDamageThatAReplayCoversKeepsTheOldestOp(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.feed.RegisterConsumer()
	for range 20 {
		f.CommitPrepares(10)
		f.FlushAndCheckpoint()
	}
	f.RestartAfterPowerLoss()
	oldestOp, files := f.feed.GetOldestOp(), f.feed.files.files
	clear(f.FileSystem.GetContent(files[len(files)-1].getName())[:512])
	f.RequireStream(oldestOp)
	if actual := f.feed.GetOldestOp(); actual != oldestOp || len(f.feed.files.getDamagedRanges()) != 1 {
		t.Fatalf("oldestOp is %d with damage %v, expected %d with one range", actual, f.feed.files.getDamagedRanges(),
			oldestOp)
	}
}
