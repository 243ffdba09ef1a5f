package clientcore

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestGatewayThatReturnsToTheListGetsItsShareAgain(t *testing.T) {
	session := newStandbyHarness(t, "a:1", "b:1").session
	listed, moveCount := []wire.ClientGateway{{Address: "a:1"}, {Address: "b:1"}}, 0
	for range 1000 {
		for _, count := range []int{1, 2} {
			session.group.learnGateways(&wire.ClientTopology{Gateways: listed[:count]}, 0)
			session.updatePreferredGateway()
		}
		moveCount += int(session.dialer.preferredIndex)
	}
	if moveCount < 400 || moveCount > 600 {
		t.Errorf("the session preferred the returned gateway %d of 1,000 times, expected about half", moveCount)
	}
}
