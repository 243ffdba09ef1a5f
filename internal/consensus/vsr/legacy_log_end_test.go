package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func (n *testNode) rebootWithUnprovenLogEnd() {
	n.disk.metadata.LostView, n.disk.metadata.LostOp = n.disk.metadata.View, wire.UnprovenLogEndOp
	n.reboot(n.disk)
}

func TestUnprovenLogEndsOfAllReplicasProveEachOther(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].kill()
	header := c.nodes[1].prepare()
	c.nodes[1].disk.log = c.nodes[1].disk.log[:header.Op-1]
	for _, node := range c.nodes {
		node.rebootWithUnprovenLogEnd()
	}
	c.expectConvergence()
	c.expectCommitted(header, true)
}

func TestUnprovenLogEndBesideAnEmptyDiskIsALostMajority(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].kill()
	header := c.nodes[1].prepare()
	c.nodes[1].disk.log = c.nodes[1].disk.log[:header.Op-1]
	c.nodes[0].reboot(testDisk{})
	c.nodes[1].rebootWithUnprovenLogEnd()
	c.nodes[2].start()
	if c.findOutage() == nil {
		t.Fatalf("the cluster serves without op %d, expected it to wait", header.Op)
	}
}
