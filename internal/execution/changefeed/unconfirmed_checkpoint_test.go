package changefeed

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// countArchivedCheckpoints maintains the archive with the given result of replay.Source.GetStateComparison.
func (f *fixture) countArchivedCheckpoints(confirmedOp uint64, isContested bool) int {
	f.Source.GetStateComparison = func() (uint64, bool) { return confirmedOp, isContested }
	f.feed.MaintainArchive()
	checkpoints, err := storage.ListArchivedCheckpoints(f.archive)
	require.NoError(f.t, err)
	return len(checkpoints)
}

func TestPeriodicCheckpointIsArchivedOnlyWithTheHashOfAMajority(t *testing.T) {
	f := newArchivingFixture(t, 1, 1<<30, vfs.NewMemoryFileSystem(512, 1))
	f.commitCheckpoints(1)
	for !f.feed.archive.getListing().isFarFromBase(f.Source.Storage.Checkpoints.GetLatest()) {
		f.commitPrepares(200)
		f.writeCheckpoint()
	}
	op := f.Source.Storage.Checkpoints.GetLatest().Head.Op
	for expectedCount, confirmedOp := range []uint64{op - 1, op} {
		if count := f.countArchivedCheckpoints(confirmedOp, false); count != expectedCount {
			t.Fatalf("confirmedOp %d: the archive has %d checkpoints, expected %d", confirmedOp, count, expectedCount)
		}
	}
}

func TestContestedBaseIsArchivedOnlyWithTheHashOfAMajority(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	for expectedCount, confirmedOp := range []uint64{oldestOp - 2, oldestOp - 1} {
		if count := f.countArchivedCheckpoints(confirmedOp, true); count != expectedCount {
			t.Fatalf("confirmedOp %d: the archive has %d checkpoints, expected %d", confirmedOp, count, expectedCount)
		}
	}
}

func TestKnownBugFirstBaseIsArchivedBeforeAnyComparison(t *testing.T) {
	f, _ := newFixtureWithLateArchive(t)
	var violation error
	if f.countArchivedCheckpoints(0, false) > 0 {
		violation = errors.New("the archive has a checkpoint whose state hash no peer has reported")
	}
	knownbug.ExpectFailure(t, violation)
}
