package admin

import (
	"github.com/palomar-seats/packlog/internal/replica"
	"github.com/palomar-seats/packlog/internal/statestore"
)

const maxHealthyTablePercent = 90

// GetUsedPercent returns the use of a table, rounded down. A table with limit 0 is switched off and has 0.
func GetUsedPercent(table statestore.TableUsage) uint64 {
	if table.Limit == 0 {
		return 0
	}
	return 100 * table.Used / table.Limit
}

// evaluateTables takes the tables from the replica that has applied the most.
func (s *ClusterStatus) evaluateTables(statuses []*replica.Status) {
	var appliedOp uint64
	s.Tables = []statestore.TableUsage{}
	for _, status := range statuses {
		if status != nil && len(status.Tables) > 0 && status.AppliedOp >= appliedOp {
			appliedOp, s.Tables = status.AppliedOp, status.Tables
		}
	}
	for _, table := range s.Tables {
		if percent := GetUsedPercent(table); percent >= maxHealthyTablePercent {
			s.addProblem("The table %s is %d%% full (%d of %d). docs/operations.md says how to free it or raise its limit.",
				table.Name, percent, table.Used, table.Limit)
		}
	}
}
