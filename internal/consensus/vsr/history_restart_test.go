package vsr

import "testing"

func TestRestartBeforeVerificationBeginsNoSecondSuccessor(t *testing.T) {
	for name, damageDisk := range map[string]func(*testDisk){
		"empty":   func(disk *testDisk) { *disk = testDisk{} },
		"damaged": func(disk *testDisk) { disk.metadata.LostView, disk.metadata.LostOp = disk.metadata.View, 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			node := c.nodes[0]
			parent, surviving := node.GetHistoryID(), c.waitForPrimary().prepare()
			c.nodes[1].kill()
			damageDisk(&node.disk)
			node.reboot(node.disk)
			node.TrustDisk()
			node.isDiskPaused = true
			for tick := 0; !node.disk.metadata.HistoryID.IsSuccessorOf(parent); tick++ {
				if tick == 1000 {
					t.Fatalf("history is %s, expected a successor of %s", node.disk.metadata.HistoryID, parent)
				}
				if node.IsTrustPending() {
					node.TrustDisk()
				}
				if c.advance(1); len(node.diskQueue) > 0 {
					completeWrite := node.diskQueue[0]
					node.diskQueue = node.diskQueue[1:]
					completeWrite()
				}
			}
			node.reboot(node.disk)
			node.runTrustCommand()
			c.expectSuccessorHistory(parent)
			c.expectCommittedSurvives(surviving)
		})
	}
}
