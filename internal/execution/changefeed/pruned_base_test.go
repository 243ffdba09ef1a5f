package changefeed

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPrunedBaseIsNotArchivedAgain(t *testing.T) {
	f, _ := newFixtureWithLateArchive(t)
	store := f.Source.Storage
	store.Log.FlushArchive()
	startOp := store.Checkpoints.GetLatest().Head.Op
	require.NoError(t, storage.StartMarker{HistoryID: store.GetHistoryID(), Op: startOp}.CreateFile(f.getStore()))
	f.commitCheckpoints(1)
	f.feed.MaintainArchive()
	checkpoints, err := storage.ListArchivedCheckpoints(f.getStore())
	if err != nil || len(checkpoints) == 0 || checkpoints[0].Op < startOp {
		t.Fatalf("the archive has checkpoints %v and error %v, expected some from op %d on", checkpoints, err, startOp)
	}
}
