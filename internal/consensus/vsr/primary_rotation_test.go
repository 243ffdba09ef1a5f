package vsr

import "testing"

func TestTransfersSkipNoReplicaOfEqualLatency(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		c := newTestCluster(t, replicaCount)
		for range 2 * replicaCount {
			c.advance(100)
			previous := c.waitForPrimary()
			previous.StepDown()
			c.advance(10)
			if actual, expected := c.waitForPrimary().Index, (previous.Index+1)%replicaCount; actual != expected {
				t.Fatalf("the primary of %d replicas is %d, expected %d", replicaCount, actual, expected)
			}
		}
	}
}
