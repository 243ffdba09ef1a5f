package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

func TestStatusNamesAnOlderRegistryOfThisMachine(t *testing.T) {
	enforced := credentials.RegistryVersion{Revision: 3, Checksum: "enforced"}
	for local, expectedCount := range map[credentials.RegistryVersion]int{
		enforced: 0, {Revision: 2, Checksum: "local"}: 1,
	} {
		status := ClusterStatus{localRegistry: &local}
		status.Replicas = []NodeReport{{Status: &NodeStatus{Registry: &enforced}}}
		status.compareRegistries()
		if count := strings.Count(strings.Join(status.Problems, " "), "is older than that of"); count != expectedCount {
			t.Errorf("local registry %+v has problems %q, expected %d", local, status.Problems, expectedCount)
		}
	}
}
