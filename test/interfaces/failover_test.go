package interfaces

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/samplevenue"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// postUntilAnswered retries like a well-behaved caller: with the same key while the status is 5xx.
func postUntilAnswered(t *testing.T, cluster *localcluster.Cluster, replicaIndex int, key, body string) (int, string) {
	transport := &http.Transport{TLSClientConfig: cluster.Credential.NewTLSConfig()}
	defer transport.CloseIdleConnections()
	for {
		url := "https://" + cluster.Config.Replicas[replicaIndex].HTTPAddress + "/v1/operations/hold_best_available"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+cluster.Credential.Token)
		request.Header.Set("Idempotency-Key", key)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		if response.StatusCode < http.StatusInternalServerError {
			return response.StatusCode, string(content)
		}
	}
}

// Each replica is killed in turn with its embedded gateway, so the primary and the gateway of the
// Go client are each hit at least once.
func TestRetriesSurviveTheLossOfEachNode(t *testing.T) {
	ctx := t.Context()
	cluster, err := localcluster.Start(ctx, localcluster.Options{HasTLS: true})
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, samplevenue.Create(ctx, cluster.GetClientConfig()))
	session, err := client.Connect(ctx, cluster.GetClientConfig())
	require.NoError(t, err)
	defer session.Close()

	body := `{"show":1,"section":"Circle","quantity":2,"reservation_id":"` + reservation.NewID().String() + `"}`
	_, firstResponse := postUntilAnswered(t, cluster, 0, "order", body)
	if !strings.Contains(firstResponse, `"status":"ok"`) {
		t.Fatalf("first response is %s", firstResponse)
	}
	seat := reservation.Seats{Show: samplevenue.Show, Quantity: 1}
	for index := range cluster.Config.Replicas {
		var calls []*client.Call
		for range 500 {
			id := reservation.NewID()
			calls = append(calls, session.SubmitAsync(ctx, reservation.NewHold(seat, id, id, 0)),
				session.SubmitAsync(ctx, reservation.NewRelease(seat, id)))
		}
		require.NoError(t, cluster.Kill(config.NewReplicaID(index)))
		for position, call := range calls {
			if results, err := call.Wait(); err != nil || results[0].Status != reservation.StatusOK {
				t.Fatalf("request %d has results %v and error %v after replica %d was killed", position, results, err,
					index)
			}
		}

		// A second execution would have the status "repeated".
		survivor := (index + 1) % len(cluster.Config.Replicas)
		if _, response := postUntilAnswered(t, cluster, survivor, "order", body); response != firstResponse {
			t.Errorf("retry has response %s, expected %s", response, firstResponse)
		}
		code, response := postUntilAnswered(t, cluster, survivor, "order", strings.Replace(body, "Circle", "Stalls", 1))
		if code != http.StatusUnprocessableEntity {
			t.Errorf("another body under the same key has response %d %s", code, response)
		}
		require.NoError(t, cluster.Restart(config.NewReplicaID(index)))
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
}
