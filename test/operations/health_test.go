package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// logExpensiveRequests leaves a log whose replay takes much longer than a view change.
func (d *deployment) logExpensiveRequests() {
	const requestCount, quantity = 6000, 64
	session := d.connectClient("admin")
	_, err := session.ApplyAll(d.t.Context(), reservation.NewCreateShow(1, 0),
		reservation.NewCreatePool(1, 0, quantity))
	require.NoError(d.t, err)
	var calls []*client.Call
	for range requestCount {
		var events []reservation.Event
		for range client.MaxEventCount / 2 {
			id, seats := reservation.NewID(), reservation.Seats{Show: 1, Quantity: quantity}
			events = append(events, reservation.NewHold(seats, id, id, 0), reservation.NewRelease(seats, id))
		}
		calls = append(calls, session.SubmitAsync(d.t.Context(), events...))
	}
	for _, call := range calls {
		results, err := call.Wait()
		if err != nil || results[0].Status != reservation.StatusOK {
			d.t.Fatalf("a request has the results %v and the error %v", results, err)
		}
	}
}

func TestHealthWaitsForTheReplayAfterARestartOfAllReplicas(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1GiB")
	d.logExpensiveRequests()
	commitOp := d.getStatus().CommitOp
	adminClient := admin.NewClient(d.cluster, d.loadCredential("admin"))
	defer adminClient.Close()
	ids := d.cluster.GetNodeIDs()
	waitUntilReady := func() {
		waitUntil(t, func() error {
			body, err := adminClient.OpenStream(t.Context(), ids[0], http.MethodGet, "/readyz")
			if err != nil {
				return err
			}
			return body.Close()
		})
	}
	for name, waitForHealth := range map[string]func(){"status --wait": d.waitUntilHealthy, "/readyz": waitUntilReady} {
		for _, id := range ids {
			d.killNode(id)
		}
		for _, id := range ids {
			d.startNode(id)
		}
		waitForHealth()
		var appliedOp uint64
		for _, id := range ids {
			if status, err := adminClient.GetStatus(t.Context(), id); err == nil {
				appliedOp = max(appliedOp, status.Replica.AppliedOp)
			}
		}
		if appliedOp < commitOp {
			t.Errorf("%s succeeded at applied op %d, but no request is answered before op %d", name, appliedOp,
				commitOp)
		}
	}
}

func TestStatusReportsATableBeforeItRefusesWrites(t *testing.T) {
	t.Parallel()
	const ticketLimit = 1000
	d := deployCluster(t, 3, 0, fmt.Sprintf("limits.max_seat_count=%d", ticketLimit))
	session := d.connectClient("admin")
	_, err := session.ApplyAll(t.Context(),
		reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 2*ticketLimit))
	require.NoError(t, err)
	for heldCount := 0; ; heldCount += 50 {
		health := d.getStatus().Health
		id := reservation.NewID()
		if _, err := session.Hold(t.Context(), reservation.Seats{Show: 1, Quantity: 50}, id, id, 3600); err != nil {
			if client.GetRejectionStatus(err) != reservation.StatusStateFull || health == admin.HealthOK {
				t.Fatalf("with %d tickets the cluster is %s and a hold returns %v", heldCount, health, err)
			}
			break
		}
	}
	d.waitForStatusText(exitCodeDegraded, "The table tickets is 100% full")
	requireText(t, d.scrapeMetrics(), `packlog_replica_table_limit{table="tickets"} 1000`)
}

func TestStatusReportsARejectionByATableThatIsNotNearlyFull(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "limits.max_seat_count=120")
	d.createSeats()
	d.runCommand(0, "status")
	output, _ := runPacklog(t, d.directory,
		"inventory", "create-section", "--show", "1", "--section-id", "1", "--capacity", "100")
	requireText(t, output, "state_full")
	requireText(t, d.runCommand(exitCodeDegraded, "status"), "The table seats has rejected a write")
	d.runCommand(0, "inventory", "raise-limit", "--table", "seats", "--limit", "1000")
	d.runCommand(0, "status")
}

func TestStatusReportsAKeyTableWithoutSpace(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0, "limits.idempotency_key_bytes=0")
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.runCommand(0, "bootstrap")
	d.waitForStatusText(exitCodeDegraded, "idempotency_key_bytes is 0")
}

func TestStatusReportsAFailingArchive(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0, "archive_directory=archive")
	obstaclePath := filepath.Join(d.machines[config.NewReplicaID(0)].directory, "archive")
	require.NoError(t, os.WriteFile(obstaclePath, nil, 0o600))
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.runCommand(0, "bootstrap")
	d.waitForStatusText(exitCodeDegraded, "replica-0 cannot archive its log")
	requireText(t, d.scrapeMetrics(), "packlog_replica_archive_error 1")
	require.NoError(t, os.Remove(obstaclePath))
	d.waitUntilHealthy()
}

func TestStatusReportsAStoppedConsumer(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB")
	d.runCommand(0, "tail", fromOldestFlag, "--consumer", "billing")
	d.waitForStatusText(0, "\nbilling ")
	d.logExpensiveRequests()
	d.waitForStatusText(exitCodeDegraded, "consumer billing")
	requireText(t, d.scrapeMetrics(), `packlog_feed_consumer_retention_used_percent{consumer="billing"}`)
	d.runCommand(0, "tail", "--forget", "billing")
	d.waitUntilHealthy()
}

func TestStatusReportsEachConnectionLimit(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1, "gateway.max_connection_count=2", "gateway.max_http_connection_count=1")
	clientConfig := d.getClientConfig("sales")
	connectClient := func(transport client.Transport) {
		clientConfig.Transport = transport
		session, err := client.Connect(t.Context(), clientConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = session.Shutdown(t.Context()) })
	}
	connectClient(client.TransportUDP)
	connectClient(client.TransportTCP)
	d.waitUntilHealthy()
	connectClient(client.TransportUDP)
	d.waitForStatusText(exitCodeDegraded, "limit of 2 datagram connections")

	transport := &http.Transport{TLSClientConfig: clientConfig.TLSConfig}
	defer transport.CloseIdleConnections()
	url := "https://" + d.cluster.Gateways[0].HTTPAddress + "/v1/shows/1"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header = d.getBearerHeader("sales")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	d.waitForStatusText(exitCodeDegraded, "limit of 1 http connections")
}
