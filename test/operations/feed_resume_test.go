package operations_test

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// recycleWithoutChanges logs rejected holds until no replica retains op. Restarts empty the feed's memory.
func (d *deployment) recycleWithoutChanges(session *client.Client, op uint64) {
	for range 20 {
		for range 600 {
			events := make([]reservation.Event, client.MaxEventCount)
			for index := range events {
				events[index] = reservation.NewHold(
					reservation.Seats{Show: 9, Quantity: 1}, reservation.NewID(), reservation.NewID(), 0)
			}
			_, err := session.Submit(d.t.Context(), events...)
			require.NoError(d.t, err)
		}
		for _, id := range d.getReplicaIDs() {
			d.killNode(id)
			d.startNode(id)
			d.waitUntilHealthy()
		}
		feeds, _ := d.getFeedStatuses()
		retainsOp := func(feed changestream.FeedStatus) bool { return feed.OldestOp <= op }
		if len(feeds) > 0 && !slices.ContainsFunc(feeds, retainsOp) {
			return
		}
	}
	d.t.Fatalf("a replica still retains op %d", op)
}

func TestTailResumesIfOnlyOpsWithoutLaterChangesAreRecycled(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB")
	session := d.newSeatCycler().session
	lines := d.runTail("--consumer", "billing")
	last, err := client.ParseOffset(lines[1].Offset)
	require.NoError(t, err)
	d.recycleWithoutChanges(session, last.Op+100)
	if consumer := d.findConsumer("billing"); consumer.IsLost {
		t.Errorf("the status is %+v, expected an offset that is not lost", consumer)
	}
	if later := d.runTail("--after", lines[1].Offset); len(later) > 0 {
		t.Fatalf("tail prints %v, expected no change", later)
	}

	id := reservation.NewID()
	_, err = session.Hold(t.Context(), reservation.Seats{Show: 1, Quantity: 3}, id, id, 0)
	require.NoError(t, err)
	if later := d.runTail("--after", lines[1].Offset); len(later) != 3 {
		t.Fatalf("tail prints %v, expected 3 holds", later)
	}
	requireText(t, d.runCommand(exitCodeNotRetained, "tail", "--after", lines[0].Offset), "not retained")
}
