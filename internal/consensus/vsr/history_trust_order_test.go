package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestTrustedEmptyDiskWaitsForTheReplyOfASurvivor(t *testing.T) {
	c := newTestCluster(t, 3)
	parent, surviving := c.nodes[0].GetHistoryID(), c.waitForPrimary().prepare()
	c.nodes[2].kill()
	c.nodes[0].reboot(testDisk{})
	c.nodes[1].reboot(testDisk{})
	c.nodes[0].TrustDisk()
	c.advance(400)
	c.shouldHold = func(m envelope) bool {
		return m.Sender == 2 && (m.Type == wire.PeerRecoveryResponse || m.Type == wire.PeerRepairResponse)
	}
	c.nodes[2].reboot(c.nodes[2].disk)
	c.advance(20)
	c.shouldHold = nil
	c.expectSuccessorHistory(parent)
	c.expectCommittedSurvives(surviving)
}

// The lost disk and the absent one are 2 of 4. The start of replica 2 resets the poll of replica 0. The trust in the
// empty disk is pending until then, and that in the damaged disk is effective from the start.
func TestPeerThatStartsAfterTheTrustDoesNotCountAsAbsent(t *testing.T) {
	eraseDisk := func(disk *testDisk) { *disk = testDisk{} }
	damageDisk := func(disk *testDisk) { disk.metadata.LostView, disk.metadata.LostOp = disk.metadata.View, 1000 }
	for name, test := range map[string]struct {
		injectFault func(*testDisk)
		delayTicks  int
	}{
		"empty":                        {eraseDisk, 0},
		"damaged":                      {damageDisk, 0},
		"damaged with delayed replies": {damageDisk, 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4)
			expected, acknowledged := c.nodes[0].GetHistoryID(), c.waitForPrimary().prepare()
			c.nodes[2].kill()
			c.nodes[3].kill()
			test.injectFault(&c.nodes[0].disk)
			for _, node := range c.nodes[:3] {
				node.reboot(node.disk)
				node.TrustDisk()
				for tick := range 400 {
					c.shouldHold = func(m envelope) bool {
						return tick < test.delayTicks && m.from == node.index && m.Type == wire.PeerRecoveryResponse
					}
					if c.advance(1); c.nodes[0].IsTrustPending() {
						c.nodes[0].TrustDisk()
					}
				}
			}
			c.expectCommittedSurvives(acknowledged)
			if actual := c.nodes[0].GetHistoryID(); actual != expected {
				t.Fatalf("history is %s, expected %s", actual, expected)
			}
		})
	}
}
