package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func createEmptyFile(t *testing.T, directory string, id wire.HistoryID, firstOp, lastOp uint64) {
	name := storage.ArchiveFile{HistoryID: id, FirstOp: firstOp, LastOp: lastOp}.GetName()
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
}

func TestOnlyAPruneMakesTheOldestOpsUnnecessary(t *testing.T) {
	lineage := changestream.Lineage{{ID: wire.HistoryID{2}, LastOp: 90}, {ID: wire.HistoryID{1}, LastOp: 49}}
	for _, testCase := range []struct {
		firstOps, startOps [2]uint64
		lacksOps           bool
	}{
		{[2]uint64{51, 1}, [2]uint64{50, 0}, false},
		{[2]uint64{52, 1}, [2]uint64{50, 0}, true},
		{[2]uint64{51, 2}, [2]uint64{50, 0}, true},
		{[2]uint64{51, 21}, [2]uint64{50, 20}, false},
		{[2]uint64{61, 40}, [2]uint64{60, 0}, false},
		{[2]uint64{62, 1}, [2]uint64{60, 0}, true},
	} {
		directory := t.TempDir()
		for index, earlier := range lineage {
			createEmptyFile(t, directory, earlier.ID, testCase.firstOps[index], earlier.LastOp)
			marker := storage.StartMarker{HistoryID: earlier.ID, Op: testCase.startOps[index]}
			require.NoError(t, marker.CreateFile(objectstore.Open(directory)))
		}
		histories, err := archive.ListHistories([]string{directory})
		require.NoError(t, err)
		missing := logExtent{lineage, &catalog.Catalog{}}.findMissingRanges(histories)
		if len(missing) > 0 != testCase.lacksOps {
			t.Errorf("the missing ranges are %v for %+v", missing, testCase)
		}
	}
}

func TestCatalogExplainsMissingOpsButAnAbandonedBranchDoesNot(t *testing.T) {
	parentID := wire.HistoryID{1}
	forkID := wire.NewHistoryID(2, parentID, wire.Checksum{1})
	directory := t.TempDir()
	createEmptyFile(t, directory, parentID, 21, 70)
	createEmptyFile(t, directory, forkID, 61, 90)
	histories, err := archive.ListHistories([]string{directory})
	require.NoError(t, err)
	extent := logExtent{changestream.Lineage{{ID: forkID, LastOp: 90}}, &catalog.Catalog{
		FirstOp: 11, Gaps: []catalog.OpRange{{FirstOp: 11, LastOp: 19}},
		Histories: []catalog.History{{ID: parentID, LastOp: 50}},
	}}
	expected := []catalog.OpRange{{FirstOp: 20, LastOp: 20}, {FirstOp: 51, LastOp: 60}}
	if missing := extent.findMissingRanges(histories); !slices.Equal(missing, expected) {
		t.Errorf("the missing ranges are %v, expected %v", missing, expected)
	}
}
