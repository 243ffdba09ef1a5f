package seatimport

import (
	"cmp"
	"fmt"
	"slices"
)

// Conflict is a value in which the manifest contradicts the show. An import cannot tell a changed file from an
// operator's later change, so it keeps the show's value unless ImportOptions.Overwrites is set.
type Conflict struct {
	Line    int    `json:"line"` // The first line with this conflict.
	Section string `json:"section"`
	Column  string `json:"column"`
	// Allocation is set for the capacity of one allocation of a pool.
	Allocation    string `json:"allocation,omitempty"`
	ShowValue     string `json:"show_value"`
	ManifestValue string `json:"manifest_value"`
	// SeatCount is 0 for a value of a whole section or pool.
	SeatCount int `json:"seat_count,omitempty"`
}

// String describes the conflict in one line.
func (c Conflict) String() string {
	subject := c.Column
	if c.Allocation != "" {
		subject += fmt.Sprintf(" of allocation %q", c.Allocation)
	} else if c.SeatCount > 0 {
		subject += fmt.Sprintf(" of %d seats", c.SeatCount)
	}
	return fmt.Sprintf("line %d: section %q: %s is %q in the show and %q in the manifest", c.Line, c.Section, subject,
		c.ShowValue, c.ManifestValue)
}

// IsAboutBlock reports whether the option unblock resolves the conflict, instead of the option overwrite.
func (c Conflict) IsAboutBlock() bool { return c.Column == columnBlocked.String() }

// conflictSet merges the conflicts that differ only in their line. A key has no Line and no SeatCount.
type conflictSet map[Conflict]Conflict

func (set conflictSet) addConflict(conflict Conflict) {
	key := conflict
	key.Line, key.SeatCount = 0, 0
	if earlier, exists := set[key]; exists {
		conflict.Line, conflict.SeatCount = min(conflict.Line, earlier.Line), conflict.SeatCount+earlier.SeatCount
	}
	set[key] = conflict
}

func (set conflictSet) listConflicts() (conflicts []Conflict) {
	for _, conflict := range set {
		conflicts = append(conflicts, conflict)
	}
	slices.SortFunc(conflicts, func(a, b Conflict) int {
		return cmp.Or(a.Line-b.Line, cmp.Compare(a.Column, b.Column), cmp.Compare(a.Allocation, b.Allocation),
			cmp.Compare(a.ShowValue, b.ShowValue))
	})
	return conflicts
}

// shouldReplaceValue reports whether the import writes manifestValue over showValue, and records a conflict if it
// keeps a showValue that differs. location has the other fields of that conflict.
func shouldReplaceValue[T comparable](im *importer, location Conflict, c column, showValue, manifestValue T) bool {
	if showValue != manifestValue && !im.Overwrites {
		location.Column = c.String()
		location.ShowValue, location.ManifestValue = formatCell(showValue), formatCell(manifestValue)
		im.conflicts.addConflict(location)
	}
	return showValue != manifestValue && im.Overwrites
}

// formatCell returns value as a manifest spells it.
func formatCell(value any) string {
	switch value {
	case true:
		return "yes"
	case false:
		return "no"
	}
	return fmt.Sprint(value)
}

func (plan *sectionPlan) locateConflict() Conflict {
	return Conflict{Line: plan.Line, Section: plan.Label.String()}
}
