package vsr

import (
	"errors"
	"fmt"
	"testing"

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
