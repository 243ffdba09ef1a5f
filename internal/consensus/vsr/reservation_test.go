package vsr

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// rebootWithAFastClock returns five replicas, of which only replica 3 has received what isHidden selects of replica 4.
// Replica 3 is then down.
func rebootWithAFastClock(t *testing.T, isHidden func(c *testCluster, m envelope) bool) *testCluster {
	c := newTestCluster(t, 5)
	c.nodes[4].clockOffset = time.Hour
	c.shouldHold = func(m envelope) bool { return m.from >= 3 && m.to < 3 && isHidden(c, m) }
	c.nodes[4].reboot(c.nodes[4].disk)
	c.advance(20)
	c.nodes[3].kill()
	c.shouldHold = nil
	return c
}

func isUnknownClaim(c *testCluster, m envelope) bool {
	return m.Generations[4] > c.nodes[m.to].metadata.Generations[4]
}

func TestRecordedClaimOfADeadProcessDoesNotFenceItsSuccessor(t *testing.T) {
	for name, isHidden := range map[string]func(*testCluster, envelope) bool{
		"every message": func(*testCluster, envelope) bool { return true },
		"the claim":     isUnknownClaim,
	} {
		for _, hasRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s is hidden, restart %t", name, hasRestarted), func(t *testing.T) {
				c := rebootWithAFastClock(t, isHidden)
				if recorded := c.nodes[3].disk.metadata; recorded.Reservations[4] == 0 &&
					recorded.Generations[4] <= c.nodes[0].metadata.Generations[4] {
					t.Fatal("replica 3 has recorded neither a reservation nor a claim of the dead process")
				}
				for _, node := range c.nodes[:3] {
					if hasRestarted {
						node.start() // Only the disk keeps the reservation.
					}
				}
				c.replacePausedNode(4)
				c.nodes[1].kill()
				c.nodes[2].kill()
				c.nodes[3].start()
				require.NoError(t, c.findOutage())
			})
		}
	}
}

func TestUnsyncedReservationPermitsNoClaim(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].isDiskPaused = true
	c.nodes[0].reboot(c.nodes[0].disk)
	c.advance(100)
	if c.nodes[0].recovery.hasClaimed {
		t.Fatal("replica 0 has claimed a generation that only one peer has reserved")
	}
	c.expectConvergence()
	for _, node := range c.nodes {
		if actual := node.NewMessage(wire.PeerHeartbeat).Reservations; actual != (wire.RecoveryGenerations{}) {
			t.Fatalf("replica %d announces the reservations %x after the recovery, expected none", node.index, actual)
		}
	}
}

func TestRecoveryAwaitsNoReservationOfAnEarlierRelease(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool {
		m.RecordsReservations, m.Reservations = false, wire.RecoveryGenerations{}
		return false
	}
	c.nodes[0].reboot(c.nodes[0].disk)
	c.waitForVerification(0)
}
