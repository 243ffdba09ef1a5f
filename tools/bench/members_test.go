package bench

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestTourSurvivesChangesOfTheMembersAndGateways(t *testing.T) {
	t.Parallel()
	w := loadShortTour(t)
	w.Faults = loadScaledWorkload(t, "tour_members", 0.045, 0).Faults
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	requireEveryCheck(t, result)

	var removedNames []string
	for index, fault := range result.Faults {
		if fault.Action == workload.ActionRemoveMember {
			removedNames = append(removedNames, fault.Nodes...)
			if !isPrimaryNamed(result.Faults[:index], fault.Nodes[0]) {
				t.Errorf("%s does not begin with the last r0", fault.Describe())
			}
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(removedNames)))) != 3 {
		t.Errorf("the removed replicas are %v, expected 3 distinct ones", removedNames)
	}
}

// isPrimaryNamed reports whether the last assign_labels among faults has found the primary name.
func isPrimaryNamed(faults []report.Fault, name string) bool {
	for _, fault := range slices.Backward(faults) {
		if fault.Action == workload.ActionAssignLabels {
			return fault.Nodes[0] == "r0 is "+name
		}
	}
	return false
}
