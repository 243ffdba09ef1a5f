package operations_test

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const cycleSeatCount = 32

// seatCycler holds and releases seats with random IDs and user data, which do not compress.
type seatCycler struct {
	show        uint32
	deployment  *deployment
	session     *client.Client
	changeCount int
}

func (d *deployment) newSeatCycler() *seatCycler { return d.newSeatCyclerInShow(1) }

func (d *deployment) newSeatCyclerInShow(show uint32) *seatCycler {
	_, err := d.connectClient("admin").ApplyAll(d.t.Context(),
		reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 0, cycleSeatCount))
	require.NoError(d.t, err)
	return &seatCycler{deployment: d, show: show, session: d.connectClient("sales")}
}

// cycleUntil adds changes until isDone.
func (c *seatCycler) cycleUntil(isDone func() bool) {
	t := c.deployment.t
	for roundCount := 0; !isDone(); roundCount++ {
		if roundCount == 2000 {
			t.Fatalf("the condition does not hold after %d changes", c.changeCount)
		}
		for range 50 {
			var events []reservation.Event
			for seat := range uint32(cycleSeatCount) {
				seats, id := reservation.Seats{Show: c.show, Seat: seat, Quantity: 1}, reservation.NewID()
				hold, userData := reservation.NewHold(seats, id, reservation.NewID(), 3600), reservation.NewID()
				copy(hold.UserData[:], userData[:])
				events = append(events, hold, reservation.NewRelease(seats, id))
			}
			_, err := c.session.ApplyAll(t.Context(), events...)
			require.NoError(t, err)
			c.changeCount += len(events)
		}
	}
}

func (d *deployment) getFeedStatuses() (feeds []changestream.FeedStatus, minOldestLogOp uint64) {
	minOldestLogOp = ^uint64(0)
	for _, node := range d.getStatus().Replicas {
		if node.Status == nil {
			return nil, 0
		}
		feeds = append(feeds, node.Status.Replica.Feed)
		minOldestLogOp = min(minOldestLogOp, node.Status.Replica.OldestOp)
	}
	return feeds, minOldestLogOp
}

// findConsumer returns the zero value for an unknown name.
func (d *deployment) findConsumer(name string) changestream.ConsumerStatus {
	feeds, _ := d.getFeedStatuses()
	var consumers []changestream.ConsumerStatus
	for _, feed := range feeds {
		consumers = changestream.MergeConsumers(consumers, feed.Consumers)
	}
	for _, consumer := range consumers {
		if consumer.Name == name {
			return consumer
		}
	}
	return changestream.ConsumerStatus{}
}

func (d *deployment) receiveToEnd(config client.SubscribeConfig) (changeCount int, nextOffset client.Offset) {
	config.StopsAtEnd = true
	subscription := d.subscribe(config)
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(d.t.Context())
		if errors.Is(err, io.EOF) {
			return changeCount, nextOffset
		}
		require.NoError(d.t, err)
		changeCount, nextOffset = changeCount+len(batch.Changes), batch.NextOffset
	}
}

func TestStoppedConsumerGetsItsChangesFromTheArchive(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB", "archive_directory="+t.TempDir())
	cycler := d.newSeatCycler()
	_, offset := d.receiveToEnd(client.SubscribeConfig{ConsumerName: "billing"})
	cycler.cycleUntil(func() bool {
		_, oldestLogOp := d.getFeedStatuses()
		return oldestLogOp > offset.Op
	})
	for _, id := range d.waitForPrimary() {
		d.killNode(id)
		d.startNode(id)
		d.waitUntilHealthy()
	}
	waitUntil(t, func() error {
		if consumer := d.findConsumer("billing"); consumer.LagOpCount == 0 || consumer.RetentionUsedPercent > 0 {
			return fmt.Errorf("the status is %+v, expected a lag that the archive keeps", consumer)
		}
		return nil
	})
	changeCount, offset := d.receiveToEnd(client.SubscribeConfig{From: offset, ConsumerName: "billing"})
	if changeCount != cycler.changeCount {
		t.Fatalf("the consumer gets %d changes, expected %d", changeCount, cycler.changeCount)
	}
	if consumer := d.findConsumer("billing"); consumer.NextOp != offset.Op {
		t.Fatalf("the status is %+v, expected op %d", consumer, offset.Op)
	}
}

func TestStoppedConsumerIsReportedBeforeAndAfterItsOffsetIsLost(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=8MiB")
	cycler := d.newSeatCycler()
	lines := d.runTail("--consumer", "billing")
	lastOffset := lines[len(lines)-1].Offset
	cycler.cycleUntil(func() bool { return d.findConsumer("billing").RetentionUsedPercent >= 50 })
	if count := len(d.runTail("--after", lastOffset)); count != cycler.changeCount {
		t.Fatalf("tail prints %d changes at the time of the alert, expected %d", count, cycler.changeCount)
	}
	cycler.cycleUntil(func() bool { return d.findConsumer("billing").IsLost })
	requireText(t, d.runCommand(exitCodeNotRetained, "tail", "--after", lastOffset), "not retained")

	requireText(t, d.runCommand(0, "tail", "--forget", "billing"), "no longer track")
	requireText(t, d.runCommand(1, "tail", "--forget", "billing"), "no replica tracks")
	requireText(t, d.runCommand(1, "tail", fromOldestFlag, "--consumer", "a/b"), "consumer name")
	if consumer := d.findConsumer("billing"); consumer.Name != "" {
		t.Fatalf("the status still has %+v", consumer)
	}
}
