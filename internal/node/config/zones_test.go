package config

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestZonesAreConsecutiveAndValidated(t *testing.T) {
	cluster, err := NewLoopbackCluster(3, 6, DefaultBasePort)
	require.NoError(t, err)
	cluster.AssignZones("a", "b", "c")
	require.NoError(t, cluster.Validate())
	var zones []string
	for _, address := range cluster.GetClientAddresses() {
		zones = append(zones, cluster.DescribeGateway(address).Zone)
	}
	if actual := strings.Join(zones, ""); actual != "aabbcc" {
		t.Errorf("the zones of the gateways are %s, expected aabbcc", actual)
	}
	for _, zone := range []string{"a b", "a\n", strings.Repeat("a", 33)} {
		cluster.Gateways[1].Zone = zone
		if err := cluster.Validate(); err == nil || !strings.Contains(err.Error(), "gateways[1].zone") {
			t.Errorf("the zone %q gives the error %v, expected one that names the key", zone, err)
		}
	}
}
