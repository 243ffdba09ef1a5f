package clientcore

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestListWithoutItsSenderIsLearnedUnlessAProxyIsInBetween(t *testing.T) {
	for sender, expected := range map[string][]string{"a:1": {"a:1", "b:1", "c:1"}, "internal:1": {"a:1"}} {
		h := newHarness(t, Config{Addresses: []string{"a:1"}, LearnsGateways: true}, 1)
		h.welcomeCandidate(wire.AppendClientTopology(nil, wire.ClientTopology{
			Sender:   wire.ClientGateway{Address: sender},
			Gateways: []wire.ClientGateway{{Address: "b:1"}, {Address: "c:1"}},
		}))
		var actual []string
		for _, entry := range h.session.group.directory.entries {
			actual = append(actual, entry.Address)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("sender %s: the client knows %v, expected %v", sender, actual, expected)
		}
	}
}
