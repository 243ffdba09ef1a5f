package clientcore

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestReconnectionNamesTheClusterOfTheFirstWelcome(t *testing.T) {
	h := newHarness(t, Config{}, 1)
	h.session.candidate.OnConnected(h.now)
	h.receive(newWelcome())
	h.session.active.OnDisconnected(h.now, errors.New("reset"))
	h.waitForDial()
	h.sent = nil
	h.session.candidate.OnConnected(h.now)
	if hello, err := wire.ParseClientHello(h.sent[0]); err != nil || hello.ClusterID != [16]byte{9} {
		t.Fatalf("the hello is %+v with error %v, expected the cluster ID of the welcome", hello, err)
	}
}
