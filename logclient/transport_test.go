package logclient

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

func TestFailedUpgradeAffectsOtherClientsOnlyWhereNoneHasSucceeded(t *testing.T) {
	const address = "fallback.test:1"
	defer fallbackTimes.Delete(address)
	for index, step := range []struct {
		err           error
		isTCPExpected bool
	}{{datagram.ErrPathBlocked, true}, {nil, false}, {datagram.ErrPathBlocked, false}} {
		recordUpgrade(address, step.err)
		if err := checkRecentFallback(address); (err != nil) != step.isTCPExpected {
			t.Fatalf("checkRecentFallback returned %v after step %d", err, index)
		}
	}
}
