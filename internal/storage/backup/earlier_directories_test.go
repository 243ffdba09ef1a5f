package backup

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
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
				ID: earlier.ID, Files: []ArchiveFile{{ArchiveFile: file}}, startOp: testCase.startOps[index],
			})
		}
		if actual := lacksUnprunedOps(lineage, histories); actual != testCase.lacksOps {
			t.Errorf("lacksUnprunedOps is %t for %+v", actual, testCase)
		}
	}
}
