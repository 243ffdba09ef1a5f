package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Replica 2 hears its peers, so it claims a generation by its fast clock. No peer receives that claim.
func TestTrustDropsAClaimThatNoPeerHasRecorded(t *testing.T) {
	for name, isRestartedAlone := range map[string]bool{"same process": false, "restarted and isolated": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.expectConvergence()
			trusted := c.nodes[2]
			trusted.clockOffset = time.Hour
			c.shouldHold = func(m envelope) bool { return m.from == 2 }
			trusted.reboot(trusted.disk)
			c.advance(200)
			if isRestartedAlone {
				c.isolate(2)
				trusted.start()
			}
			trusted.TrustDisk()
			c.waitForVerification(2)
			c.shouldHold = nil
			c.replacePausedNode(2)
			c.isolate(0)
			acknowledged := c.waitForPrimary().prepare()
			c.expectCommitted(acknowledged, true)

			c.isolate(1)
			c.nodes[2] = trusted
			c.advance(500)
			c.expectStatus(2, wire.StatusRecovering)
			c.shouldHold = nil
			c.expectCommittedSurvives(acknowledged)
		})
	}
}
