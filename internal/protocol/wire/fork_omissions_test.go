package wire

import (
	"encoding/binary"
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

func TestForkRecordOfTheFifthReleaseConflictsWithNoFork(t *testing.T) {
	sent := ForkRecord{Forks: [MaxForkCount]Fork{{ParentID: HistoryID{1}}}}
	body := sent.Encode()
	record, err := ParseForkRecord(body[:len(body)-binary.Size(sent.Omissions)])
	if err != nil || record != sent || !record.KnowsFork(NewForkHistoryID(1<<16, HistoryID{1}, 0)) {
		t.Fatalf("the record is %+v with error %v, expected %+v, which knows every fork", record, err, sent)
	}
}
