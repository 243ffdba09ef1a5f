package simulator

import (
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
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
	// seats holds the received part of a snapshot.
	seats map[seatKey]seatValue
}

type seatKey struct {
	show, section, seat uint32
	reservationID       reservation.ID
}

type seatValue struct {
	state    reservation.SeatState
	userData [32]byte
}

func (c *feedChecker) expectSnapshot() {
	c.isInSnapshot, c.nextIndex, c.seats = true, 0, map[seatKey]seatValue{}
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
		var change inventory.Change
		change.State, change.ExpiresAt = eventview.DecodeChange(&c.decoder.GetRecords()[index], &change.Event)
		if c.streamIndex == c.nextIndex {
			c.checkChange(&change)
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

func (c *feedChecker) checkChange(change *inventory.Change) {
	if c.isInSnapshot {
		applyChange(c.seats, change)
		return
	}
	entry := &c.oracle.log[c.nextOp-1]
	if int(c.nextIndex) >= len(entry.changes) {
		failf("%s gets more than the %d changes of op %d", c.name, len(entry.changes), c.nextOp)
	}
	expected := entry.changes[c.nextIndex]
	expected.ExpiresAt = entry.prepare.CalendarOffset.ConvertExpiry(expected.ExpiresAt)
	if *change != expected {
		failf("%s gets %+v as change %d of op %d, expected %+v", c.name, *change, c.nextIndex, c.nextOp, expected)
	}
	c.oracle.counters[CounterDeliveredChange]++
}

func (c *feedChecker) finishOp() {
	if c.isInSnapshot {
		c.checkSnapshot()
	} else if expected := len(c.oracle.log[c.nextOp-1].changes); int(c.streamIndex) != expected {
		failf("%s gets %d changes of op %d, expected %d", c.name, c.streamIndex, c.nextOp, expected)
	}
	c.nextOp, c.nextIndex, c.streamIndex, c.isInSnapshot = c.nextOp+1, 0, 0, false
}

// checkSnapshot requires the seats that the changes up to its op add up to.
func (c *feedChecker) checkSnapshot() {
	expected := map[seatKey]seatValue{}
	for _, entry := range c.oracle.log[:c.nextOp] {
		for index := range entry.changes {
			applyChange(expected, &entry.changes[index])
		}
	}
	if int(c.streamIndex) != len(expected) || !maps.Equal(c.seats, expected) {
		failf("%s gets a snapshot of %d seats after op %d that differs from the %d seats of the changes",
			c.name, c.streamIndex, c.nextOp, len(expected))
	}
	c.oracle.counters[CounterSnapshot]++
}

// applyChange updates the held and sold seats as docs/change-feed.md tells a consumer to.
func applyChange(seats map[seatKey]seatValue, change *inventory.Change) {
	event := &change.Event
	if change.State == 0 {
		if event.Operation == reservation.OperationDeleteShow {
			maps.DeleteFunc(seats, func(key seatKey, _ seatValue) bool { return key.show == event.Show })
		}
		return
	}
	key := seatKey{event.Show, event.Section, event.Seat, event.ReservationID}
	delete(seats, key)
	if event.Operation == reservation.OperationTransfer {
		key.reservationID = event.TargetReservationID
		if event.Value != 0 {
			key.seat = event.Value - 1
		}
	}
	if change.State == reservation.SeatHeld || change.State == reservation.SeatSold {
		seats[key] = seatValue{change.State, event.UserData}
	}
}

// checkEndOfFeed checks the rule by which a subscription finds its end: some log of every majority of
// verified replicas reaches the last executed op.
func (o *oracle) checkEndOfFeed() {
	var headOps []uint64
	for _, node := range o.replicas {
		if node.core != nil && node.core.GetRole().Status != wire.StatusRecovering {
			headOps = append(headOps, node.core.GetHeadOp())
		}
	}
	slices.Sort(headOps)
	if index := len(o.replicas) / 2; index < len(headOps) && headOps[index] < uint64(len(o.log)) {
		failf("a majority of verified logs ends by op %d, but op %d was executed", headOps[index], len(o.log))
	}
}
