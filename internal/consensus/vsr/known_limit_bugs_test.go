package vsr

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// restoreMachineWithItsMemory returns an op that only the stopped replica 1 has afterwards.
func restoreMachineWithItsMemory(t *testing.T) (*testCluster, *wire.PrepareHeader) {
	c, _ := newBareMajority(t, 3)
	snapshot := c.nodes[0].disk.clone()
	acknowledged := c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[0].disk = snapshot // The watermark is restored with it.
	c.nodes[0].start()
	c.nodes[2].start()
	return c, acknowledged
}

func TestKnownBugMachineRestoredWithItsMemoryForgetsAnOp(t *testing.T) {
	c, acknowledged := restoreMachineWithItsMemory(t)
	knownbug.ExpectFailure(t, c.findLostOp(acknowledged))
}

func TestKnownBugIntactMajorityWaitsForTheRecoveryOfAThirdVoter(t *testing.T) {
	c := newTestCluster(t, 3)
	c.loseAllPower()
	knownbug.ExpectFailure(t, c.findOutage())
}

// findLoggedTimeError returns an error if the logged duration of script differs from the true one by over a second.
func (c *testCluster) findLoggedTimeError(script func()) error {
	if logged, elapsed := c.measureLoggedTime(script); (logged - elapsed).Abs() > time.Second {
		return fmt.Errorf("logged time has advanced by %v in %v", logged, elapsed)
	}
	return nil
}

func TestKnownBugClockFaultShortensTimeouts(t *testing.T) {
	const clockError = 200 * time.Second
	for name, injectFault := range map[string]func(node *testNode){
		"all monotonic clocks jump": func(node *testNode) { node.monotonicOffset += clockError },
		"all wall clocks are wrong at a reboot": func(node *testNode) {
			node.clockOffset = clockError
			node.reboot(node.disk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.advance(10)
			knownbug.ExpectFailure(t, c.findLoggedTimeError(func() {
				for _, node := range c.nodes {
					injectFault(node)
				}
			}))
		})
	}
}
