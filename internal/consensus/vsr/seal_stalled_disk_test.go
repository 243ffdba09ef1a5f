package vsr

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// restartBesideStalledDisks replaces the container of one backup while the disks of a minority stall.
func restartBesideStalledDisks(t *testing.T, replicaCount int, isIdle bool) error {
	c := newTestCluster(t, replicaCount)
	primary := c.waitForPrimary()
	acknowledged := primary.prepare()
	c.expectConvergence()
	for distance := range (replicaCount - 1) / 2 {
		c.nodes[(primary.index+2+distance)%replicaCount].isDiskPaused = true
	}
	if !isIdle {
		acknowledged = primary.prepare()
		c.advance(5)
	}
	node := c.nodes[(primary.index+1)%replicaCount]
	node.reboot(node.stopGracefully())
	c.advance(500)
	if node.status == wire.StatusRecovering {
		return fmt.Errorf("replica %d of %d waits for a peer with a stalled disk", node.index, replicaCount)
	}
	for _, node := range c.nodes {
		node.isDiskPaused = false
	}
	c.expectCommittedSurvives(acknowledged)
	return nil
}

func TestStopSealsBesideAStalledDisk(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		require.NoError(t, restartBesideStalledDisks(t, replicaCount, false))
	}
}

func TestStopSealsAlthoughTheDiskOfItsOnlyWitnessStalls(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	primary := c.waitForPrimary()
	primary.isDiskPaused = true
	primary.prepare()
	c.advance(5)
	node := c.nodes[1-primary.index]
	node.reboot(node.stopGracefully())
	primary.isDiskPaused = false
	c.waitForVerification(node.index)
}

func TestStopOfAnIdleClusterSealsBesideAStalledDisk(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		require.NoError(t, restartBesideStalledDisks(t, replicaCount, true))
	}
}
