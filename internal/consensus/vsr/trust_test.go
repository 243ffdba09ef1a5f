package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The replacement of replica 2 commits an op with the primary alone. The trusted process then resumes beside replica 0.
func TestTrustedProcessThatReachedNoPeerDoesNotOutrankItsReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		hearsPeers bool
		// trustTickCount is how long the process runs after the operator's command.
		trustTickCount int
		clockOffset    time.Duration
	}{
		"isolated":                     {trustTickCount: 300, clockOffset: time.Hour},
		"its messages are lost":        {hearsPeers: true, trustTickCount: 1000},
		"paused before it is verified": {trustTickCount: 10},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.expectConvergence()
			trusted := c.nodes[2]
			trusted.clockOffset = test.clockOffset
			c.shouldHold = func(m envelope) bool { return m.from == 2 || m.to == 2 && !test.hearsPeers }
			for range 2 {
				trusted.reboot(trusted.disk)
				c.advance(10)
				trusted.TrustDisk()
				c.advance(test.trustTickCount)
			}
			c.shouldHold = nil
			c.replacePausedNode(2)
			c.isolate(0)
			acknowledged := c.waitForPrimary().prepare()
			c.waitUntil("the commit", func() bool { return c.committed[acknowledged.Op] == acknowledged.Checksum })

			c.isolate(1)
			c.nodes[2] = trusted
			c.advance(500)
			c.expectStatus(2, wire.StatusRecovering)
			c.shouldHold = nil
			c.expectCommittedSurvives(acknowledged)
		})
	}
}
