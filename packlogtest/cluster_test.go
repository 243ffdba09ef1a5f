package packlogtest

import (
	"encoding/binary"
	"net/http"
	"testing"

	"go.uber.org/goleak"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func TestClusterKeepsItsStateThroughStopsAndKills(t *testing.T) {
	cluster := StartCluster(t, newApplication((*adder).getSum, nil), ClusterOptions{})
	client, expectedSum := cluster.Connect(), uint64(0)
	addOne := func() {
		t.Helper()
		results, err := client.Submit(t.Context(), logclient.Event{3, 1})
		require.NoError(t, err)
		expectedSum++
		if sum := binary.LittleEndian.Uint64(results[0][:]); sum != expectedSum {
			t.Fatalf("the sum is %d, expected %d", sum, expectedSum)
		}
	}
	addOne()
	for _, stopReplica := range []func(int){cluster.KillReplica, cluster.StopReplica} {
		primary := cluster.GetPrimary()
		stopReplica(primary)
		if cluster.GetPrimary() == primary {
			t.Fatalf("GetPrimary returns the stopped replica %d", primary)
		}
		addOne()
		cluster.RestartReplica(primary)
		cluster.CompareStates()
	}
	for _, changeReplica := range []func(int){cluster.KillReplica, cluster.RestartReplica} {
		for index := range 3 {
			changeReplica(index)
		}
	}
	addOne()

	subscription := cluster.Subscribe()
	for changeCount := uint64(0); changeCount < expectedSum; {
		batch, err := subscription.Receive(t.Context())
		require.NoError(t, err)
		for _, change := range batch.Changes {
			changeCount++
			if sum := binary.LittleEndian.Uint64(change.Result[:]); sum != changeCount {
				t.Fatalf("change %d has the sum %d", changeCount, sum)
			}
		}
	}
}

func TestClusterAppliesItsOptionsAndLeavesNoGoroutine(t *testing.T) {
	earlierGoroutines := goleak.IgnoreCurrent()
	t.Cleanup(func() { goleak.VerifyNone(t, earlierGoroutines) })
	application := newApplication(func(m *adder, _ int) uint64 { return uint64(m.sums.GetLength()) }, nil)
	application.NewHTTPHandler = func(packlog.Node) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) })
	}
	cluster := StartCluster(t, application, ClusterOptions{ReplicaCount: 5, Limits: packlog.Limits{"sum_count": 9}})
	results, err := cluster.Connect().Submit(t.Context(), logclient.Event{})
	if err != nil || results[0][0] != 9 {
		t.Fatalf("the results are %v and the error is %v, expected the sum_count 9", results, err)
	}
	response, err := http.Get(cluster.GetHTTPURL(4))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if response.StatusCode != http.StatusAccepted {
		t.Fatalf("the status is %d, expected %d", response.StatusCode, http.StatusAccepted)
	}
}
