package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestRestartedBackupsMeasureTheOutageWithoutTheLastPrimary(t *testing.T) {
	for name, test := range map[string]struct{ outage, clockStep time.Duration }{
		"wall clocks step forward": {time.Second, 200 * time.Second},
		"wall clocks step back":    {50 * time.Second, -40 * time.Second},
		"long outage":              {250 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.advance(10)
			before, startTime := c.nodes[1].prepare(), c.now
			c.nodes[1].kill()
			c.now += test.outage
			for _, index := range []int{0, 2} {
				c.nodes[index].clockOffset = test.clockStep
				estimate := c.nodes[index].ExportTimeEstimate()
				c.nodes[index].start()
				c.nodes[index].ImportTimeEstimate(estimate)
			}
			actual := time.Duration(c.waitForPrimary().prepare().Timestamp - before.Timestamp)
			if expected := c.now - startTime; (actual - expected).Abs() > TickInterval {
				t.Fatalf("logged time has advanced by %v, expected %v", actual, expected)
			}
		})
	}
}

func TestRestoredMajorityLogsTheGapAfterABackupOfTheFirstRules(t *testing.T) {
	c := newEmptyCluster(t, 3)
	head := wire.NewPrepare(wire.PrepareHeader{Op: 1, Timestamp: int64(startWallTime - time.Hour),
		RulesVersion: wire.RulesVersion1}, nil)
	c.nodes[2].kill()
	for _, node := range c.nodes[:2] {
		node.reboot(testDisk{metadata: wire.ReplicaMetadata{WasVerified: true}, log: []*wire.Prepare{head}})
	}
	c.forceQuorum()
	if first := c.waitForPrimary().GetPrepare(2); first.CalendarStep.Cause != wire.StepUncountedGap {
		t.Fatalf("op 2 has rules %v and step %+v, expected an uncounted gap", first.RulesVersion, first.CalendarStep)
	}
}

func TestFastClockOfThePrimaryHidesNoPartOfAReboot(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].clockOffset = 45 * time.Second
	c.advance(10)
	before, startTime := c.nodes[1].prepare(), c.now
	c.now += 30 * time.Second
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	actual := time.Duration(c.waitForPrimary().prepare().Timestamp - before.Timestamp)
	if expected := c.now - startTime; (actual - expected).Abs() > TickInterval {
		t.Fatalf("logged time has advanced by %v, expected %v", actual, expected)
	}
}
