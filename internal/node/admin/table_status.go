package admin

import (
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/statestore"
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
		s.checkTable(table)
	}
}

func (s *ClusterStatus) checkTable(table statestore.TableUsage) {
	const remedy = "docs/reference/runbooks.md says how to free it or raise its limit."
	switch percent := GetUsedPercent(table); {
	case percent >= maxHealthyTablePercent:
		s.addProblem("The table %s is %d%% full (%d of %d). %s", table.Name, percent, table.Used, table.Limit, remedy)
	case table.HasRecentRejection:
		s.addProblem("The table %s has rejected a write in the last minute, at %d of %d. %s",
			table.Name, table.Used, table.Limit, remedy)
	case table.Limit == 0 && table.Name == executor.KeyTableName:
		s.addProblem("The limit %s is 0, so HTTP requests with an Idempotency-Key can get 503. Raise it.", table.Name)
	}
}
