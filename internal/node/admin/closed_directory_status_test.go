package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
)

func TestClosedDataDirectoryHasNoStateHashMismatch(t *testing.T) {
	for hash, expectedCount := range map[string]int{"": 0, "bb": 2} {
		status := ClusterStatus{Replicas: make([]NodeReport, 2)}
		status.compareStateHashes([]*replica.Status{{StateHash: strings.Repeat("0", 32)}, {StateHash: hash}})
		if len(status.Problems) != expectedCount {
			t.Errorf("hash %q gives problems %q, expected %d", hash, status.Problems, expectedCount)
		}
	}
}
