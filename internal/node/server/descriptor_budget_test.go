package server

import "testing"

func TestDescriptorBudgetLeavesAShareForFiles(t *testing.T) {
	for limit := 256; limit < 1<<21; limit += limit / 7 {
		for isReplica, expected := range map[bool]int{true: min(limit/4, 256), false: min(limit/11, 192)} {
			if remainder := limit - computeDescriptorBudget(limit, isReplica).countConnections(); remainder < expected {
				t.Errorf("isReplica %t: %d of %d remain, expected %d", isReplica, remainder, limit, expected)
			}
		}
	}
}
