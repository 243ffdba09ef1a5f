package admin

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Release 2d8a5a7 reports neither link versions nor a probe.
func TestServingClusterWithoutProbesIsAvailable(t *testing.T) {
	for _, test := range []struct {
		versions                wire.LinkVersionRange
		hasPrimary, isAvailable bool
	}{
		{wire.LinkVersionRange{}, true, true},
		{wire.LinkVersionRange{}, false, false},
		{wire.LinkVersionRange{Min: 2, Max: 2}, true, false},
	} {
		var status ClusterStatus
		for index := range 4 {
			node := newHealthyNodeStatus(index)
			node.Probe, node.LinkVersions, node.Gateway.HasPrimary = nil, test.versions, test.hasPrimary
			status.Replicas = append(status.Replicas, NodeReport{Node: node.Node, Status: node})
		}
		status.evaluate()
		if (status.Health != HealthUnavailable) != test.isAvailable {
			t.Errorf("%+v gave health %s with problems %q", test, status.Health, status.Problems)
		}
	}
}
