package config

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestHTTPGatewaysAreReplicasOnlyIfNoStandaloneGatewayServesHTTP(t *testing.T) {
	cluster := &Cluster{
		Replicas: []Node{{HTTPAddress: "db1:7403"}, {}},
		Gateways: []Node{{}, {HTTPAddress: "gw2:7403", Zone: "b"}},
	}
	for _, expected := range [][]wire.ClientGateway{{{Address: "gw2:7403", Zone: "b"}}, {{Address: "db1:7403"}}} {
		if actual := cluster.ListHTTPGateways(); !slices.Equal(actual, expected) {
			t.Errorf("the gateways are %v, expected %v", actual, expected)
		}
		cluster.Gateways[1].HTTPAddress = ""
	}
}
