package wire

import (
	"testing"
)

func TestForkRecordKnowsEveryForkThatItHasDropped(t *testing.T) {
	for _, abandonedCount := range []int{0, 1, MaxAbandonedForkCount + 1} {
		var record ForkRecord
		var knownIDs []HistoryID
		id := HistoryID{1}
		for range 3 * MaxForkCount {
			record.AddFork(Fork{ParentID: id})
			firstIndex := len(knownIDs)
			for range abandonedCount {
				id = NewForkHistoryID(1<<16, id, 0)
				knownIDs = append(knownIDs, id)
			}
			record.AddOmissions(knownIDs[firstIndex:], MemberIDSet{})
			for _, knownID := range knownIDs {
				if !record.KnowsFork(knownID) {
					t.Fatalf("the record does not know history %s", knownID)
				}
			}
			if unknownID := NewForkHistoryID(2<<16, id, 0); record.KnowsFork(unknownID) {
				t.Fatalf("the record knows history %s, which it was not given", unknownID)
			}
			id = NewForkHistoryID(1<<16, id, 0)
			knownIDs = append(knownIDs, id)
		}
	}
}

func TestForkRecordThatTheFifthReleaseStoredConflictsWithNoFork(t *testing.T) {
	record := ForkRecord{Forks: [MaxForkCount]Fork{{ParentID: HistoryID{1}}}}
	if !record.KnowsFork(NewForkHistoryID(1<<16, HistoryID{1}, 0)) {
		t.Fatalf("the record %+v has no omissions, and does not know every fork", record)
	}
}
