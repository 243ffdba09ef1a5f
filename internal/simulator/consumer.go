package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
)

const (
	meanConsumerDelay = 10 * time.Millisecond
	// maxRefusalCount is the number of answers "not retained" in a row after which a consumer skips changes.
	maxRefusalCount = 12
	// maxReadCount bounds the reads of one step.
	maxReadCount = 8
)

// consumer reads the change feed of any replica process, whatever its status, and moves at random.
type consumer struct {
	*simulation
	name    string
	checker feedChecker
	// cursor is nil, or belongs to generation of node.
	cursor       *changefeed.Cursor
	node         *replicaNode
	generation   int
	refusalCount int
	isStopped    bool
}

// startConsumers starts up to three consumers at random times, so the recording may begin late or never.
func (s *simulation) startConsumers() {
	if s.parameters.upgradeProbability > 0 {
		return // A replay runs the real build, which refuses the rules of the simulated later one.
	}
	for range s.random.IntN(4) {
		s.addConsumer(s.drawDelay(s.parameters.injectionDuration/3), s.drawChance(0.3))
	}
}

// addConsumer starts a consumer at op 1 or with a snapshot.
func (s *simulation) addConsumer(delay time.Duration, startsWithSnapshot bool) {
	c := &consumer{simulation: s, name: fmt.Sprint("consumer-", len(s.consumers))}
	c.checker = feedChecker{oracle: s.oracle, name: c.name, nextOp: 1}
	if startsWithSnapshot && s.oracle.reference.Executor.CanListState() {
		c.checker.expectSnapshot()
	}
	s.consumers = append(s.consumers, c)
	s.schedule(min(delay, s.parameters.injectionDuration), c.runStep)
}

// finishConsumers requires that every consumer reaches the end of the log. If an archive is complete, a
// new consumer must get the whole history.
func (s *simulation) finishConsumers() {
	if s.isArchiveComplete() {
		s.addConsumer(0, false)
	}
	if s.oracle.parent != nil {
		for range s.getMembers() { // Any replica may have recorded the lost ops.
			s.addConsumer(0, false)
			s.consumers[len(s.consumers)-1].checker.nextOp = s.oracle.fork.Common.Op + 1
		}
	}
	endOp := uint64(len(s.oracle.log))
	s.waitUntil("every consumer has every change", func() bool {
		return !slices.ContainsFunc(s.consumers, func(c *consumer) bool {
			return c.checker.oracle != s.oracle || c.checker.isInSnapshot || c.checker.nextOp <= endOp
		})
	})
	for _, c := range s.consumers {
		c.isStopped = true
		c.disconnect()
	}
}

func (s *simulation) isArchiveComplete() bool {
	return s.parameters.archive != nil && !s.hasAnyDiskLostData()
}

func (c *consumer) runStep() {
	if c.isStopped {
		return
	}
	delay := c.drawDelay(meanConsumerDelay)
	if c.isInjecting && c.drawChance(0.02) {
		delay = min(c.drawDelay(4*c.parameters.meanFaultDuration), c.parameters.injectionDuration)
	}
	c.schedule(delay, c.runStep)
	if c.drawChance(0.1) {
		c.pollReplicas()
	}
	if c.cursor != nil && (c.node.generation != c.generation || c.node.isPaused || c.drawChance(0.03) ||
		c.getOracle(c.node.storage.GetHistoryID()) != c.checker.oracle) {
		c.disconnect()
	}
	if c.cursor == nil {
		c.connect()
	}
	for count := 0; count < maxReadCount && c.cursor != nil; count++ {
		if mustWait := c.readBlocks(); mustWait {
			return
		}
	}
}

// pollReplicas stands in for the status calls, each of which may be lost.
func (c *consumer) pollReplicas() {
	for _, node := range c.replicas {
		if node.core == nil || node.isPaused || !c.drawChance(0.8) {
			continue
		}
		node.feed.ProlongRecording()
		if c.getOracle(node.storage.GetHistoryID()) == c.checker.oracle {
			requireNoError(node.feed.ReportConsumer("", c.name, c.checker.nextOp), "report a consumer")
		}
	}
	c.oracle.checkEndOfFeed()
}

func (c *consumer) connect() {
	node := c.replicas[c.random.IntN(len(c.replicas))]
	if old := node.oldProcess.node; old != nil && c.drawChance(0.5) {
		node = old
	}
	if node.core == nil || node.isPaused || node.storage.GetHistoryID().IsZero() || !c.followHistory(node) {
		return
	}
	from := strconv.FormatUint(c.checker.nextOp, 10)
	if c.checker.isInSnapshot {
		from = changestream.FromSnapshot
		if c.checker.nextIndex > 0 {
			from = changestream.FromSnapshotAtPrefix + strconv.FormatUint(c.checker.nextOp, 10)
			c.counters[CounterResumedSnapshot]++
		}
	}
	c.tracef("%s reads %s from %s", c.name, node.name, from)
	cursor, err := node.feed.OpenCursor(from, "")
	requireNoError(err, "open a cursor")
	c.cursor, c.node, c.generation = cursor, node, node.generation
	c.checker.startStream()
}

// followHistory moves the consumer to the history of node, unless that is an earlier one. It keeps the changes that
// node reports as inherited, as a subscription does. After a later one it resumes at the offset that the error names.
func (c *consumer) followHistory(node *replicaNode) (hasHistory bool) {
	checker := &c.checker
	previous, next := checker.oracle, c.getOracle(node.storage.GetHistoryID())
	if next == previous || !next.historyID.IsSuccessorOf(previous.historyID) {
		return next == previous
	}
	var lastOp uint64
	for _, forked := range node.storage.GetForkedHistories() {
		if forked.ID == previous.historyID {
			lastOp = forked.LastOp
		}
	}
	if keptOp := min(lastOp, uint64(len(previous.log))); keptOp > next.findLastCommonOp(previous) {
		failf("%s reports that history %s has the ops of history %s up to op %d, expected at most op %d", node.name,
			next.historyID, previous.historyID, lastOp, next.findLastCommonOp(previous))
	}
	checker.oracle = next
	if checker.isInSnapshot {
		checker.expectSnapshot()
	} else if checker.nextOp > lastOp {
		checker.nextOp, checker.nextIndex = lastOp+1, 0
		c.counters[CounterRewoundConsumer]++
	}
	return true
}

func (c *consumer) disconnect() {
	if c.cursor != nil {
		c.cursor.Close()
		c.cursor = nil
	}
}

func (c *consumer) readBlocks() (mustWait bool) {
	blocks, mustWait, err := c.cursor.Read()
	if hasCrashed := c.node.stopIfCrashed(); hasCrashed {
		c.disconnect()
		return true
	}
	if err != nil {
		c.disconnect()
		c.handleError(err)
		return true
	}
	for len(blocks) > 0 {
		// The connection may break after any change.
		isBroken := c.isInjecting && c.drawChance(0.03)
		blocks, c.refusalCount = c.checker.checkBlock(blocks, isBroken), 0
		if isBroken {
			c.disconnect()
			return true
		}
	}
	return mustWait
}

func (c *consumer) handleError(err error) {
	node := c.node
	c.tracef("%s gets from %s: %v", c.name, node.name, err)
	if errors.Is(err, changefeed.ErrBusy) {
		return
	}
	if !errors.Is(err, storage.ErrNotRetained) {
		failf("%s fails on %s: %v", c.name, node.name, err)
	}
	// While a replica replaces its log, the old one is no longer readable.
	firstReadableOp, _ := node.core.GetCommittedRange()
	isIntact := node.disk.damageCount == 0 && firstReadableOp == node.storage.Log.GetOldestOp()
	if oldestOp := node.feed.GetOldestOp(); isIntact && !c.checker.isInSnapshot && c.checker.nextOp >= oldestOp {
		failf("%s offers the changes from op %d, but refuses op %d: %v", node.name, oldestOp, c.checker.nextOp, err)
	}
	c.refusalCount++
	if c.refusalCount >= maxRefusalCount && !c.isArchiveComplete() {
		c.counters[CounterLostOffset]++
		c.refusalCount = 0
		c.skipLostChanges()
	}
}

// skipLostChanges continues with a snapshot, or without a packlog.StateLister at the oldest op of c.node.
func (c *consumer) skipLostChanges() {
	if c.oracle.reference.Executor.CanListState() {
		c.checker.expectSnapshot()
	} else if oldestOp := c.node.feed.GetOldestOp(); oldestOp > c.checker.nextOp {
		c.checker.nextOp, c.checker.nextIndex = oldestOp, 0
	}
}
