package simulator

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// feedChecker requires that a consumer gets the changes of the committed log, each once and in order.
type feedChecker struct {
	oracle  *oracle
	name    string
	decoder changestream.Decoder
	// nextOp and nextIndex are the offset of the first change that the consumer lacks. In a snapshot they are
	// its op and the number of its received changes.
	nextOp       uint64
	nextIndex    uint32
	isInSnapshot bool
	// streamIndex is the index that the next block of the stream must start at. A stream repeats a whole op.
	streamIndex uint32
	// snapshot holds the received records of a snapshot.
	snapshot []byte
}

func (c *feedChecker) expectSnapshot() {
	c.isInSnapshot, c.nextIndex, c.snapshot = true, 0, nil
}

func (c *feedChecker) startStream() { c.streamIndex = 0 }

// checkBlock checks the first of blocks, or with isBroken a part of it, and returns the others.
func (c *feedChecker) checkBlock(blocks []byte, isBroken bool) (rest []byte) {
	header, err := c.decoder.Decode(blocks)
	requireNoError(err, "decode a change block")
	c.checkHeader(&header)
	changeCount := header.ChangeCount
	if isBroken {
		changeCount = c.oracle.random.IntN(changeCount + 1)
	}
	for index := range changeCount {
		if c.streamIndex == c.nextIndex {
			c.checkChange(index)
			c.nextIndex++
		}
		c.streamIndex++
	}
	if header.IsLast && !isBroken {
		c.finishOp()
	}
	return blocks[header.Size:]
}

func (c *feedChecker) checkHeader(header *changestream.Header) {
	if c.isInSnapshot && c.nextIndex == 0 {
		c.nextOp = header.Op
	}
	if header.Op != c.nextOp || header.FirstIndex != c.streamIndex || header.IsSnapshot != c.isInSnapshot {
		failf("%s gets block %+v, expected op %d, index %d and IsSnapshot %t",
			c.name, *header, c.nextOp, c.streamIndex, c.isInSnapshot)
	}
	if header.Op > uint64(len(c.oracle.log)) {
		failf("%s gets op %d, but only %d ops are committed", c.name, header.Op, len(c.oracle.log))
	}
	if header.Op > 0 && header.Timestamp != c.oracle.log[header.Op-1].prepare.GetCalendarTime() {
		failf("%s gets op %d with time %d, which is not that of the committed op", c.name, header.Op, header.Timestamp)
	}
}

// checkChange checks the change at index of the decoded block.
func (c *feedChecker) checkChange(index int) {
	record := c.decoder.GetRecords()[index][:]
	if c.isInSnapshot {
		c.snapshot = append(c.snapshot, record...)
		return
	}
	changes := &c.oracle.log[c.nextOp-1].changes
	if int(c.nextIndex) >= changes.GetCount() {
		failf("%s gets more than the %d changes of op %d", c.name, changes.GetCount(), c.nextOp)
	}
	actual := slices.Concat(record, getOptionalResult(c.decoder.GetResults(), index))
	expectedRecord := changes.Records[c.nextIndex*packlog.EventSize:][:packlog.EventSize]
	expected := slices.Concat(expectedRecord, getOptionalResult(changes.Results, int(c.nextIndex)))
	if !bytes.Equal(actual, expected) {
		failf("%s gets\n%x as change %d of op %d, expected\n%x", c.name, actual, c.nextIndex, c.nextOp, expected)
	}
	c.oracle.counters[CounterDeliveredChange]++
}

func getOptionalResult(results []byte, index int) []byte {
	if len(results) == 0 {
		return nil
	}
	return packlog.GetResult(results, index)
}

func (c *feedChecker) finishOp() {
	if c.isInSnapshot {
		c.checkSnapshot()
	} else if expected := c.oracle.log[c.nextOp-1].changes.GetCount(); int(c.streamIndex) != expected {
		failf("%s gets %d changes of op %d, expected %d", c.name, c.streamIndex, c.nextOp, expected)
	}
	c.nextOp, c.nextIndex, c.streamIndex, c.isInSnapshot = c.nextOp+1, 0, 0, false
}

func (c *feedChecker) checkSnapshot() {
	check := c.oracle.compareListedState
	if model, hasModel := c.oracle.history.workload.(FeedModel); hasModel {
		check = model.CheckSnapshot
	}
	if err := check(c.nextOp, c.snapshot); err != nil {
		failf("%s gets a wrong snapshot after op %d: %v", c.name, c.nextOp, err)
	}
	c.oracle.counters[CounterSnapshot]++
}

// compareListedState requires the records that a state machine lists after it has executed the log up to op.
func (o *oracle) compareListedState(op uint64, records []byte) error {
	state := o.newState()
	defer state.Close()
	for _, entry := range o.log[:op] {
		requireNoError(state.Apply(entry.prepare), "replay the log")
	}
	var expected []byte
	state.Machine.(packlog.StateLister).ListState(executor.DescribePrepare(&state.Head), func(record []byte) {
		expected = append(expected, record...)
	})
	if found, index := compareElements(expected, records, packlog.EventSize); found != nil {
		return fmt.Errorf("record %d differs between two calls of ListState, which must be deterministic:\n%x\n%x",
			index, found.expected, found.actual)
	}
	return nil
}

// checkChanges checks the changes that the reference execution has recorded for the last op.
func (o *oracle) checkChanges(changes executor.Changes) {
	if model, hasModel := o.history.workload.(FeedModel); hasModel {
		if err := model.CheckChanges(changes.Records); err != nil {
			failf("op %d: %v", len(o.log), err)
		}
	}
	_, hasOwnRecords := o.reference.Machine.(packlog.ChangeRecorder)
	applied := o.history.appliedEvents
	isEqual := bytes.Equal(changes.Records, applied.Records) && bytes.Equal(changes.Results, applied.Results)
	if !hasOwnRecords && !isEqual {
		failf("the %d changes of op %d differ from its %d applied events and their results",
			changes.GetCount(), len(o.log), applied.GetCount())
	}
}

// checkEndOfFeed checks the rule by which a subscription finds its end: some log of every majority of
// verified replicas reaches the last executed op.
func (o *oracle) checkEndOfFeed() {
	for _, membership := range o.memberships.committed {
		var headOps []uint64
		for _, node := range o.replicas {
			if node.core == nil || !membership.HasView(node.core.GetRole().View) {
				continue
			}
			if (o.counters[CounterPromotion] > 0 || o.parameters.losesOps()) &&
				o.isEarlierHistory(node.storage.GetHistoryID()) {
				continue // A region that is cut off keeps its majority, and a subscription counts only its own history.
			}
			if node.core.GetRole().Status != wire.StatusRecovering && membership.IsVoter(node.id) &&
				!node.core.GetMembershipStatus().IsChanging {
				headOps = append(headOps, node.core.GetHeadOp())
			}
		}
		slices.Sort(headOps)
		if index := membership.GetMajority() - 1; index < len(headOps) && headOps[index] < uint64(len(o.log)) {
			failf("a majority of verified logs ends by op %d, but op %d was executed", headOps[index], len(o.log))
		}
	}
}
