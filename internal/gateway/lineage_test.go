package gateway

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestOnlyAPermittedClientThatAsksGetsTheLineage(t *testing.T) {
	callCount := 0
	h := newHarness(t, Options{Authenticator: &testAuthenticator{}, GetLineageRoots: func() [][4]byte {
		callCount++
		return nil
	}})
	for _, hello := range []wire.ClientHello{
		{Token: []byte("sales")},
		{Token: []byte("unknown"), AcceptsLineage: true},
		{Token: []byte("consumer"), AcceptsLineage: true},
		{Token: []byte("sales"), AcceptsLineage: true, Application: "counter"},
		{Token: []byte("sales"), AcceptsLineage: true},
	} {
		requireEqual(t, "call count", callCount, 0)
		hello.ClusterID = [16]byte{1}
		client := h.addClient()
		client.send(wire.AppendClientHello(nil, hello))
		h.poll()
		h.requireFailure(client, wire.ClientErrorWrongCluster)
	}
	requireEqual(t, "call count", callCount, 1)
}
