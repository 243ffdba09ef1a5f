package wire

import "testing"

func TestHistoryIDMatchesOnlyItsParentAndOrigin(t *testing.T) {
	parent, head := HistoryID{1}, Checksum{2}
	id := NewHistoryID(7, parent, head)
	if !id.IsSuccessorOf(parent) || !id.HasOrigin(head) {
		t.Fatalf("%s does not match parent %s and head %s", id, parent, head)
	}
	if id.IsSuccessorOf(HistoryID{3}) || id.IsSuccessorOf(id) || id.HasOrigin(Checksum{3}) {
		t.Fatalf("%s matches another parent or head", id)
	}
	if NewHistoryID(7, HistoryID{}, head).IsSuccessorOf(HistoryID{}) {
		t.Fatal("a history without a parent is a successor of the zero ID")
	}
}
