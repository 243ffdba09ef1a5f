package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/samplevenue"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// operationCaller posts single operations on seats of the sample venue's first section to the first gateway.
type operationCaller struct {
	t       *testing.T
	cluster *localcluster.Cluster
	client  *http.Client
}

func startOperationCaller(t *testing.T, overrides ...string) operationCaller {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{GatewayCount: 1, Overrides: overrides})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, samplevenue.Create(t.Context(), cluster.GetClientConfig()))
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	t.Cleanup(client.CloseIdleConnections)
	return operationCaller{t, cluster, client}
}

// post returns the response's body. An empty key sends no Idempotency-Key.
func (c operationCaller) post(operation, key string, seatIndex int, id reservation.ID) (string, error) {
	body := fmt.Sprintf(`{"show":%d,"section_id":0,"seat_index":%d,"reservation_id":"%v"}`,
		samplevenue.Show, seatIndex, id)
	url := "http://" + c.cluster.Config.Gateways[0].HTTPAddress + "/v1/operations/" + operation
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

func (c operationCaller) expect(expected, operation, key string, seatIndex int, id reservation.ID) {
	c.t.Helper()
	if response, err := c.post(operation, key, seatIndex, id); !strings.Contains(response, expected) {
		c.t.Fatalf("%s with key %q has response %s and error %v, expected %s", operation, key, response, err, expected)
	}
}

func TestFullTablesRefuseNoConfirmAndNoAdministrator(t *testing.T) {
	const keyCount, ok = 15, `"status":"ok"`
	c := startOperationCaller(t, "limits.max_session_count=2", "limits.idempotency_key_bytes=1KiB")
	for range 2 {
		session, err := client.Connect(t.Context(), c.cluster.GetClientConfig())
		require.NoError(t, err)
		defer session.Close()
	}
	cart := reservation.NewID()
	c.expect(ok, "hold", "cart", 0, cart)
	for index := range 4 * keyCount {
		c.expect("seat_held", "hold", fmt.Sprint("rejected-", index), 0, reservation.NewID())
	}
	for index := 1; index < keyCount; index++ {
		c.expect(ok, "hold", fmt.Sprint("accepted-", index), index, cart)
	}
	c.expect("idempotency_key_bytes", "hold", "refused", 20, cart)
	c.expect(`"outcome":"not_applied"`, "hold", "refused", 20, cart)
	c.expect(ok, "hold", "", 20, cart)
	for range 2 { // A second execution would not have the status ok.
		c.expect(ok, "confirm", "confirm", 0, cart)
		c.expect(ok, "release", "release", 1, cart)
		c.expect(ok, "refund", "refund", 0, cart)
	}
	c.expect(ok, "confirm", "", 2, cart)

	administrator, err := client.Connect(t.Context(), c.cluster.GetClientConfig())
	require.NoError(t, err)
	defer administrator.Close()
	require.NoError(t, administrator.SetSaleState(t.Context(), samplevenue.Show, reservation.SalePaused))
}

// Each replica is killed in turn, so the gateway resends its packs to a new primary at least once. A hold
// that applied twice would have the status repeated, and a release reservation_not_found.
func TestKeylessWritesApplyOnceAcrossFailovers(t *testing.T) {
	c := startOperationCaller(t)
	var isStopping atomic.Bool
	progress := make(chan struct{})
	group, ctx := errgroup.WithContext(t.Context())
	for worker := range 8 {
		group.Go(func() error {
			for !isStopping.Load() {
				id := reservation.NewID()
				for _, operation := range []string{"hold", "release"} {
					response, err := c.post(operation, "", worker, id)
					for strings.Contains(response, `"outcome":"not_applied"`) {
						response, err = c.post(operation, "", worker, id)
					}
					if !strings.Contains(response, `"status":"ok"`) {
						return fmt.Errorf("%s has response %s and error %w", operation, response, err)
					}
				}
				select {
				case progress <- struct{}{}:
				default:
				}
			}
			return nil
		})
	}
	waitForProgress := func() {
		for range 50 {
			select {
			case <-progress:
			case <-ctx.Done():
			}
		}
	}
	for index := range c.cluster.Config.Replicas {
		waitForProgress()
		require.NoError(t, c.cluster.Kill(config.NewReplicaID(index)))
		waitForProgress()
		require.NoError(t, c.cluster.Restart(config.NewReplicaID(index)))
		require.NoError(t, c.cluster.WaitUntilReady(t.Context()))
	}
	isStopping.Store(true)
	require.NoError(t, group.Wait())
}
