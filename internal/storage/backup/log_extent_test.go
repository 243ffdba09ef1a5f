package backup

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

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
		var histories []*ArchivedHistory
		for index, earlier := range lineage {
			file := storage.ArchiveFile{FirstOp: testCase.firstOps[index], LastOp: earlier.LastOp}
			histories = append(histories, &ArchivedHistory{
				ID: earlier.ID, startOp: testCase.startOps[index],
				Files: []ArchiveFile{{ArchiveFile: file, Directory: vfs.NewArchiveFileSystem(t.TempDir())}},
			})
		}
		histories[1].listedHistories = histories
		missing := logExtent{lineage, &catalog.Catalog{}}.findMissingRanges(histories)
		if len(missing) > 0 != testCase.lacksOps {
			t.Errorf("the missing ranges are %v for %+v", missing, testCase)
		}
	}
}

func TestCatalogExplainsMissingOpsButAnAbandonedBranchDoesNot(t *testing.T) {
	parentID := wire.HistoryID{1}
	forkID := wire.NewHistoryID(2, parentID, wire.Checksum{1})
	newHistory := func(id wire.HistoryID, firstOp, lastOp uint64) *ArchivedHistory {
		file := storage.ArchiveFile{FirstOp: firstOp, LastOp: lastOp}
		directory := vfs.NewArchiveFileSystem(t.TempDir())
		return &ArchivedHistory{ID: id, Files: []ArchiveFile{{ArchiveFile: file, Directory: directory}}}
	}
	histories := []*ArchivedHistory{newHistory(parentID, 21, 70), newHistory(forkID, 61, 90)}
	histories[1].listedHistories = histories
	extent := logExtent{changestream.Lineage{{ID: forkID, LastOp: 90}}, &catalog.Catalog{
		FirstOp: 11, Gaps: []catalog.OpRange{{FirstOp: 11, LastOp: 19}},
		Histories: []catalog.History{{ID: parentID, LastOp: 50}},
	}}
	expected := []catalog.OpRange{{FirstOp: 20, LastOp: 20}, {FirstOp: 51, LastOp: 60}}
	if missing := extent.findMissingRanges(histories); !slices.Equal(missing, expected) {
		t.Errorf("the missing ranges are %v, expected %v", missing, expected)
	}
}
