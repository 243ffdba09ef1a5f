package operations_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const exitCodeNotRetained = 2

func (d *deployment) subscribe(config client.SubscribeConfig) *client.Subscription {
	d.t.Helper()
	config.CredentialFile = d.getCredentialPath("consumer")
	if config.AdminAddresses == nil {
		for _, node := range d.cluster.Replicas {
			config.AdminAddresses = append(config.AdminAddresses, node.AdminAddress)
		}
	}
	subscription, err := client.Subscribe(d.t.Context(), config)
	require.NoError(d.t, err)
	d.t.Cleanup(subscription.Close)
	return subscription
}

// holdConsumer checks that it gets each hold of a load exactly once and in order.
type holdConsumer struct {
	subscription *client.Subscription
	nextSeats    [loadClientCount]uint32
	holds        []client.Change
}

func (c *holdConsumer) receiveHolds(t *testing.T, expectedCounts [loadClientCount]uint32) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for section, expectedCount := range expectedCounts {
		for c.nextSeats[section] < expectedCount {
			batch, err := c.subscription.Receive(ctx)
			require.NoError(t, err)
			for _, change := range batch.Changes {
				if event := change.Event; change.State == reservation.SeatHeld {
					if event.Seat != c.nextSeats[event.Section] ||
						event.ReservationID != getReservationID(event.Section, event.Seat) {
						t.Fatalf("change %s holds seat %d of section %d, expected seat %d", change.Offset, event.Seat,
							event.Section, c.nextSeats[event.Section])
					}
					c.nextSeats[event.Section]++
					c.holds = append(c.holds, change)
				}
			}
		}
	}
}

func TestChangeFeedContinuesAcrossFailuresOfEveryReplica(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1, "replica.checkpoint_interval_bytes=64KiB")
	load := d.startLoad()
	consumers := []*holdConsumer{{subscription: d.subscribe(client.SubscribeConfig{})},
		{subscription: d.subscribe(client.SubscribeConfig{Start: client.StartSnapshot})}}
	receiveAcknowledgedHolds := func() {
		load.waitForProgress()
		for _, consumer := range consumers {
			consumer.receiveHolds(t, load.getAcknowledgedCounts())
		}
	}
	receiveAcknowledgedHolds()
	for _, id := range d.waitForPrimary() {
		d.killNode(id)
		receiveAcknowledgedHolds()
		d.startNode(id)
		d.waitUntilHealthy()
		process := d.machines[id].process.Process
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		receiveAcknowledgedHolds()
		require.NoError(t, process.Signal(syscall.SIGCONT))
		d.waitUntilHealthy()
	}
	load.stopAndVerify()
	consumers[0].receiveHolds(t, load.getAcknowledgedCounts())

	// A replica that has installed a peer's checkpoint has only the changes after it. This load is far below
	// retention_bytes, so the log starts at op 1 unless the replica has installed one, and then right after it.
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	for index, node := range d.cluster.Replicas {
		var status changestream.Status
		require.NoError(t, adminClient.Call(t.Context(), config.NewReplicaID(index), http.MethodGet,
			changestream.StatusPath, &status))
		if replica := d.getStatus().Replicas[index].Status.Replica; status.OldestOp > replica.OldestOp {
			t.Fatalf("the feed of %s starts at op %d, after the start of its log at op %d", node.AdminAddress,
				status.OldestOp, replica.OldestOp)
		}
		subscription := d.subscribe(client.SubscribeConfig{AdminAddresses: []string{node.AdminAddress},
			Start: client.StartOldest, StopsAtEnd: true, AllowsStaleEnd: true})
		var holds []client.Change
		for batch, err := subscription.Receive(t.Context()); !errors.Is(err, io.EOF); batch,
			err = subscription.Receive(t.Context()) {
			require.NoError(t, err)
			holds = append(holds, slices.DeleteFunc(batch.Changes, func(change client.Change) bool {
				return change.State != reservation.SeatHeld
			})...)
		}
		expected := slices.DeleteFunc(slices.Clone(consumers[0].holds), func(change client.Change) bool {
			return change.Offset.Op < status.OldestOp
		})
		if !slices.Equal(holds, expected) {
			t.Fatalf("the %d holds from %s are not the consumer's %d from op %d on", len(holds), node.AdminAddress,
				len(expected), status.OldestOp)
		}
	}
}

type tailLine struct {
	Offset    string `json:"offset"`
	Operation string `json:"operation"`
	State     string `json:"state"`
	UserData  string `json:"user_data"`
}

func (d *deployment) runTail(arguments ...string) (lines []tailLine) {
	d.t.Helper()
	for text := range strings.Lines(d.runCommand(0, append([]string{"tail"}, arguments...)...)) {
		var line tailLine
		require.NoError(d.t, json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	return lines
}

func TestTailShowsExpiriesResumesAndRefusesLostOffsets(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	if lines := d.runTail(); len(lines) > 0 {
		t.Fatalf("a new cluster has changes: %v", lines)
	}
	expiries := d.subscribe(client.SubscribeConfig{Start: client.StartLatest})
	id := reservation.NewID()
	hold := reservation.NewHold(reservation.Seats{Show: 1, Quantity: 2}, id, id, 1)
	hold.UserData[0] = 0xab
	_, err := d.connectClient("admin").ApplyAll(t.Context(), reservation.NewCreateShow(1, 0),
		reservation.NewCreateSection(1, 0, 10), hold)
	require.NoError(t, err)
	for hasExpired := false; !hasExpired; {
		batch, err := expiries.Receive(t.Context())
		require.NoError(t, err)
		hasExpired = slices.ContainsFunc(batch.Changes, func(change client.Change) bool {
			return change.State == reservation.SeatExpired
		})
	}
	expiries.Close()
	for err = nil; err == nil; {
		_, err = expiries.Receive(t.Context())
	}
	if !errors.Is(err, client.ErrClosed) {
		t.Fatalf("error after Close is %v, expected %v", err, client.ErrClosed)
	}

	lines := d.runTail()
	if len(lines) != 6 || lines[5].Operation != "expire" || !strings.HasPrefix(lines[5].UserData, "ab00") {
		t.Fatalf("expected 2 creations, 2 holds and 2 expiries with user data: %v", lines)
	}
	for index, line := range lines {
		if !slices.Equal(d.runTail("--from", line.Offset), lines[index:]) ||
			!slices.Equal(d.runTail("--after", line.Offset), lines[index+1:]) {
			t.Fatalf("resuming at %s gives other changes", line.Offset)
		}
	}
	requireText(t, d.runCommand(exitCodeNotRetained, "tail", "--from", "00000000-1-0"), "another cluster")
	requireText(t, d.runCommand(1, "tail", "--from", "12"), "expected CLUSTER-OP-INDEX")
	requireText(t, d.runCommand(1, "tail", "--credential", d.getCredentialPath("sales")), "may not call")

	// A restored cluster has no history before its first checkpoint.
	backupPath := filepath.Join(t.TempDir(), "backup")
	d.runCommand(0, "backup", backupPath)
	restored := restoreCluster(t, backupPath)
	lostOffset := client.Offset{Cluster: [4]byte(restored.cluster.ClusterID[:]), Op: 1}
	requireText(t, restored.runCommand(exitCodeNotRetained, "tail", "--from", lostOffset.String()), "not retained")
	requireText(t, restored.runCommand(0, "tail", "--from", "snapshot"), "next_offset")
}
