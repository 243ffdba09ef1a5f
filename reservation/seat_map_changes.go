package reservation

import (
	"cmp"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
)

// stateBytesPerRun is the size of SectionMap.States whose JSON form is as long as that of one SeatRun.
const stateBytesPerRun = 36

// ComputeChanges returns the map with Since that turns the full map earlier into the full map m.
func (m *SeatMap) ComputeChanges(earlier *SeatMap) *SeatMap {
	changes := *m
	changedSections := make([]*SectionMap, 0, len(m.Sections))
	for position := range m.Sections {
		section := &m.Sections[position]
		index, exists := earlier.findSection(section.SectionID)
		if !exists || !reflect.DeepEqual(section, &earlier.Sections[index]) {
			changedSections = append(changedSections, section)
		}
	}
	changes.Since, changes.Sections = earlier.Offset, make([]SectionMap, 0, len(changedSections))
	for _, changed := range changedSections {
		section := *changed
		index, exists := earlier.findSection(section.SectionID)
		if exists && section.Capacity == earlier.Sections[index].Capacity {
			if runs := AppendChangedRuns(nil, section.States, earlier.Sections[index].States); len(runs) > 0 {
				section.States, section.Changes = nil, runs
			}
		}
		changes.Sections = append(changes.Sections, section)
	}
	return &changes
}

// AppendChangedRuns appends the seats that differ between two values of SectionMap.States. It appends nothing if their
// sizes differ, or if the JSON form of the runs would be longer than that of states.
func AppendChangedRuns(runs []SeatRun, states, earlier []byte) []SeatRun {
	const wordSize = 8
	start := len(runs)
	for index := 0; index < len(states) && len(states) == len(earlier); index++ {
		for index+wordSize < len(states) && [wordSize]byte(states[index:]) == [wordSize]byte(earlier[index:]) {
			index += wordSize
		}
		for difference := states[index] ^ earlier[index]; difference != 0; {
			shift := bits.TrailingZeros8(difference) &^ 1
			difference &^= 3 << shift
			seat, state, last := uint32(4*index+shift/2), SeatFree+SeatState(states[index]>>shift&3), len(runs)-1
			switch {
			case last >= start && runs[last].State == state && runs[last].SeatIndex+runs[last].SeatCount == seat:
				runs[last].SeatCount++
			case len(runs)-start == len(states)/stateBytesPerRun:
				return runs[:start]
			default:
				runs = append(runs, SeatRun{SeatIndex: seat, SeatCount: 1, State: state})
			}
		}
	}
	return runs
}

// ApplyChanges is the inverse of ComputeChanges on the earlier map m, which it does not modify.
func (m *SeatMap) ApplyChanges(changes *SeatMap) (*SeatMap, error) {
	if changes.Since != m.Offset || changes.Show != m.Show {
		return nil, fmt.Errorf("the changes are for show %d at offset %q, expected show %d at offset %q",
			changes.Show, changes.Since, m.Show, m.Offset)
	}
	updated := *changes
	updated.Since, updated.Sections = "", slices.Clone(m.Sections)
	for _, section := range changes.Sections {
		index, exists := updated.findSection(section.SectionID)
		if !exists {
			updated.Sections = slices.Insert(updated.Sections, index, section)
		}
		if section.Changes != nil {
			section.States = slices.Clone(updated.Sections[index].States)
		}
		if err := section.applyRuns(); err != nil {
			return nil, err
		}
		updated.Sections[index] = section
	}
	return &updated, nil
}

// applyRuns moves s.Changes into s.States.
func (s *SectionMap) applyRuns() error {
	for _, run := range s.Changes {
		if uint64(run.SeatIndex)+uint64(run.SeatCount) > 4*uint64(len(s.States)) {
			return fmt.Errorf("the change %+v is outside section %d", run, s.SectionID)
		}
		for seat := run.SeatIndex; seat < run.SeatIndex+run.SeatCount; seat++ {
			s.States[seat/4] ^= byte((s.GetState(seat)-SeatFree)^(run.State-SeatFree)) << (seat % 4 * 2)
		}
	}
	s.Changes = nil
	return nil
}

func (m *SeatMap) findSection(id uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(m.Sections, id, func(section SectionMap, id uint32) int {
		return cmp.Compare(section.SectionID, id)
	})
}
