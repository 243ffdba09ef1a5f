package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKillBetweenWatermarkAndSealStopsNoBareMajority(t *testing.T) {
	t.Run("during the stop", func(t *testing.T) {
		c, _ := newBareMajority(t, 3)
		node := c.nodes[0]
		node.isDiskPaused = true
		node.FinishStop()
		c.waitUntil("the write of the seal", func() bool { return len(node.diskQueue) > 0 })
		node.start()
		require.NoError(t, c.findOutage())
	})
	t.Run("during the start", func(t *testing.T) {
		c := newUnacceptedSealedStart(t)
		c.nodes[0].start()
		c.nodes[1].isDiskPaused = false
		require.NoError(t, c.findOutage())
	})
}

func TestStoredSealVerifiesNoDiskAfterATrust(t *testing.T) {
	c := newUnacceptedSealedStart(t)
	node := c.nodes[0]
	c.nodes[1].kill()
	c.nodes[2].start()
	c.forceQuorum()
	if node.storedSeal.WitnessMask != 0 {
		t.Fatalf("the founder has the stored seal %+v, expected none", node.storedSeal)
	}
}
