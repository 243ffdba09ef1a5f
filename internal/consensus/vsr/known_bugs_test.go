package vsr

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// commitAndForget commits an op, and exempts all nodes from checkCommitted, which would end the test at its loss.
func (c *testCluster) commitAndForget() *wire.PrepareHeader {
	c.t.Helper()
	acknowledged := c.waitForPrimary().prepare()
	c.expectCommitted(acknowledged, true)
	for _, node := range c.nodes {
		node.isDiverged = true
	}
	return acknowledged
}

// findLostOp returns an error if a primary serves without acknowledged.
func (c *testCluster) findLostOp(acknowledged *wire.PrepareHeader) error {
	c.advance(500)
	if primary := c.findPrimary(); primary != nil && !primary.hasSynced(acknowledged) {
		return fmt.Errorf("replica %d serves without the committed op %d", primary.index, acknowledged.Op)
	}
	return nil
}

// findOutage returns an error unless a primary commits an op.
func (c *testCluster) findOutage() error {
	c.advance(1000)
	if primary := c.findPrimary(); primary == nil || primary.prepare().Op > primary.GetCommit() {
		return errors.New("a running majority with current disks commits nothing")
	}
	return nil
}

// recordClaimOnOnePeer reboots replica 4 of 5 with a fast clock, and lets only replica 3 receive its claim.
func recordClaimOnOnePeer(t *testing.T) *testCluster {
	c := newTestCluster(t, 5)
	c.nodes[4].clockOffset = time.Hour
	c.shouldHold = func(m envelope) bool { return m.from >= 3 && m.to < 3 }
	c.nodes[4].reboot(c.nodes[4].disk)
	c.waitUntil("the claim to be recorded", func() bool {
		return c.nodes[3].disk.metadata.Generations[4] > c.nodes[0].disk.metadata.Generations[4]
	})
	c.nodes[3].kill()
	return c
}

func TestKnownBugRecordedClaimOfADeadProcessFencesItsSuccessor(t *testing.T) {
	c := recordClaimOnOnePeer(t)
	c.shouldHold = nil
	c.replacePausedNode(4)
	c.nodes[1].kill()
	c.nodes[2].kill()
	c.nodes[3].start()
	knownbug.ExpectFailure(t, c.findOutage())
}

func TestKnownBugRunningMajorityWaits(t *testing.T) {
	for name, restartMajority := range map[string]func(c *testCluster){
		"stop in turn": func(c *testCluster) {
			for _, node := range c.nodes {
				node.stopGracefully()
			}
			c.nodes[0].start()
			c.nodes[1].start()
		},
		"reboot while one is down": func(c *testCluster) {
			c.nodes[2].kill()
			c.nodes[0].reboot(c.nodes[0].disk)
		},
		"one is down after a power loss": func(c *testCluster) {
			c.nodes[2].kill()
			c.nodes[0].reboot(c.nodes[0].disk)
			c.nodes[1].reboot(c.nodes[1].disk)
		},
		"damage at different ops": func(c *testCluster) {
			for index, node := range c.nodes {
				node.disk.log = node.disk.log[:1+index]
				node.disk.metadata.LostView, node.disk.metadata.LostOp = node.view, node.GetHead().Op
				node.reboot(node.disk)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			for range 5 {
				c.nodes[1].prepare()
			}
			restartMajority(c)
			knownbug.ExpectFailure(t, c.findOutage())
		})
	}
}
