package vsr

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// slowLinkDelay makes each round trip too long for an estimate of the peer's logged time.
const slowLinkDelay = 8 * TickInterval

var clockSeedCount = flag.Uint64("clock-seed-count", 50, "seeds of TestRandomJumpsOfAMinorityShortenNoTimeout")

var testJumps = []time.Duration{3 * TickInterval, 12 * TickInterval, 900 * time.Millisecond, 200 * time.Second}

// jumpClocks moves both clocks of the machine, because its wall clock derives from its monotonic clock.
func (n *testNode) jumpClocks(jump time.Duration) {
	n.monotonicOffset, n.clockOffset = n.monotonicOffset+jump, n.clockOffset+jump
}

// slowDownLinks returns a replacement of advance under which each message takes getDelay().
func (c *testCluster) slowDownLinks(getDelay func() time.Duration) (advanceTicks func(tickCount int)) {
	deliveryTimes := map[envelope]time.Duration{}
	c.shouldHold = func(m envelope) bool {
		deliveryTimes[m] = c.now + getDelay()
		return deliveryTimes[m] > c.now
	}
	return func(tickCount int) {
		for range tickCount {
			c.advance(1)
			c.release(func(m envelope) bool { return deliveryTimes[m] <= c.now && c.nodes[m.to].Replica != nil })
		}
	}
}

func (n *testNode) getTimeError() time.Duration {
	return time.Duration(n.GetLoggedTime()) - startWallTime - n.cluster.now
}

func TestJumpsOfAMinorityWithThePrimaryDoNotAddUp(t *testing.T) {
	for _, size := range []struct{ replicaCount, runningCount int }{{3, 3}, {3, 2}, {5, 5}, {5, 3}} {
		for _, delay := range []time.Duration{0, slowLinkDelay} {
			for _, jump := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 900 * time.Millisecond} {
				c := newTestCluster(t, size.replicaCount)
				for _, node := range c.nodes[size.runningCount:] {
					node.kill()
				}
				advanceTicks := c.slowDownLinks(func() time.Duration { return delay })
				advanceTicks(300)
				primary := c.findPrimary()
				for range 100 {
					for offset := range size.replicaCount / 2 {
						c.nodes[(primary.index+offset)%size.runningCount].jumpClocks(jump)
					}
					advanceTicks(3)
					// Clocks compare only within a round trip, and a jump of up to 50 ms shows only after one.
					maxError := 2*delay + min(jump, 5*TickInterval)*(1+2*delay/(3*TickInterval))
					if actual := primary.getTimeError(); actual > maxError {
						t.Fatalf("%+v, delay %v, jump %v: logged time is ahead by %v", size, delay, jump, actual)
					}
				}
				advanceTicks(100)
				if actual := primary.getTimeError(); !primary.CanPrepare() || actual.Abs() > TickInterval+2*delay {
					t.Errorf("%+v, delay %v, jump %v: CanPrepare is %t and the error %v after the last jump",
						size, delay, jump, primary.CanPrepare(), actual)
				}
			}
		}
	}
}

// No primary corrects the backup, and no other replica has an estimate of logged time.
func TestJumpOfTheOnlyReplicaThatDidNotRebootShortensNoTimeout(t *testing.T) {
	for _, jump := range []time.Duration{900 * time.Millisecond, 200 * time.Second} {
		for survivorIndex := range 3 {
			c := newTestCluster(t, 3)
			c.advance(10)
			logged, elapsed := c.measureLoggedTime(func() {
				others := []*testNode{c.nodes[(survivorIndex+1)%3], c.nodes[(survivorIndex+2)%3]}
				for _, node := range others {
					node.kill()
				}
				c.advance(100)
				c.nodes[survivorIndex].jumpClocks(jump)
				c.advance(100)
				for _, node := range others {
					node.reboot(node.disk)
				}
			})
			if (logged - elapsed).Abs() > TickInterval {
				t.Errorf("jump %v of replica %d: logged time has advanced by %v in %v",
					jump, survivorIndex, logged, elapsed)
			}
		}
	}
}

func TestSlowClockThatJoinsABareMajorityDoesNotSetLoggedTimeBack(t *testing.T) {
	c := newTestCluster(t, 3)
	for range 1000 {
		c.nodes[0].jumpClocks(-TickInterval / 2)
		c.advance(1)
	}
	c.advance(10)
	c.expectTimestampError(0, 0)
	c.nodes[2].kill()
	c.advance(100)
	c.expectTimestampError(-2*TickInterval, 0)
}

// The jumps fall between any two messages, also those of a view change.
func TestRandomJumpsOfAMinorityShortenNoTimeout(t *testing.T) {
	for seed := range *clockSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c := newTestCluster(t, 3+random.IntN(3))
			c.advance(10)
			faultyIndexes, nextJumpTime := random.Perm(len(c.nodes))[:(len(c.nodes)-1)/2], c.now
			c.shouldHold = func(envelope) bool {
				if c.now >= nextJumpTime && random.IntN(50) == 0 {
					jump := testJumps[random.IntN(len(testJumps))]
					for _, index := range faultyIndexes[random.IntN(len(faultyIndexes)):] {
						c.nodes[index].jumpClocks(jump)
					}
					nextJumpTime = c.now + 40*TickInterval
				}
				return false
			}
			for range 20 {
				c.advance(40)
				stopped := c.nodes[random.IntN(len(c.nodes))]
				paused := stopped.Replica
				stopped.kill()
				c.advance(random.IntN(40))
				c.waitUntil("a prepare", func() bool { return c.findPrimary() != nil && c.findPrimary().CanPrepare() })
				c.expectTimestampError(-time.Second, 5*TickInterval)
				if stopped.Replica = paused; random.IntN(2) == 0 {
					stopped.reboot(stopped.disk)
				}
				c.expectConvergence()
			}
		})
	}
}

// One replica at a time is paused meanwhile. A jump that is corrected twice would prolong the timeouts by its length.
func TestClockFaultsOfAMinorityBehindJitteryLinksChangeNoTimeout(t *testing.T) {
	for _, seed := range []uint64{26, 57, 69, 531, 541, 811, 1178, 1918} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			injectClockFaultsBehindJitteryLinks(t, seed)
		})
	}
}

func injectClockFaultsBehindJitteryLinks(t *testing.T, seed uint64) {
	const maxDelayTicks, tolerance = 14, 500 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 2))
	c := newTestCluster(t, 3+random.IntN(3))
	c.advance(10)
	advanceTicks := c.slowDownLinks(func() time.Duration {
		return time.Duration(random.IntN(maxDelayTicks)) * TickInterval
	})
	faultyIndexes := random.Perm(len(c.nodes))[:(len(c.nodes)-1)/2]
	runWithFaults := func(tickCount int) {
		for range tickCount {
			for _, index := range faultyIndexes {
				if c.nodes[index].jumpClocks(TickInterval / 10); random.IntN(30) == 0 {
					c.nodes[index].jumpClocks(testJumps[random.IntN(len(testJumps))])
				}
			}
			advanceTicks(1)
			for _, node := range c.nodes {
				if node.Replica != nil && node.CanPrepare() && node.getTimeError().Abs() > tolerance {
					t.Fatalf("seed %d: logged time is off by %v at %v", seed, node.getTimeError(), c.now)
				}
			}
		}
	}
	for range 25 {
		runWithFaults(40)
		node := c.nodes[random.IntN(len(c.nodes))]
		paused := node.Replica
		node.kill()
		runWithFaults(random.IntN(150))
		node.Replica = paused
	}
}
