package reservation

import "testing"

func TestUnchangedSectionsOfASeatMapAllocateNothing(t *testing.T) {
	var earlier, current SeatMap
	for id := range uint32(100) {
		earlier.Sections = append(earlier.Sections, SectionMap{SectionID: id, States: []byte{1}})
		current.Sections = append(current.Sections, SectionMap{SectionID: id, States: []byte{1}})
	}
	if count := testing.AllocsPerRun(10, func() { current.ComputeChanges(&earlier) }); count > 3 {
		t.Errorf("ComputeChanges has %v allocations, expected at most 3", count)
	}
}
