package backup

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDownloadPrefersACheckpointWithTheHashOfAMajority(t *testing.T) {
	for _, test := range []struct {
		unconfirmedIndexes []int
		expectedIndex      int
	}{{nil, 1}, {[]int{1}, 2}, {[]int{1, 2}, 0}, {[]int{0, 1, 2}, 1}} {
		cluster := replaytest.NewCluster(wire.ClusterID{1})
		for index, fake := range newFakeReplicas(5, 5) {
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fake.startServer(t, index)})
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has(ConfirmedParameter) && slices.Contains(test.unconfirmedIndexes, index) {
					http.Error(writer, ErrUnconfirmed.Error(), http.StatusPreconditionFailed)
					return
				}
				proxy.ServeHTTP(writer, request)
			}))
			t.Cleanup(server.Close)
			cluster.Replicas[index].AdminAddress = server.Listener.Addr().String()
		}
		client := admin.NewClient(cluster, nil)
		t.Cleanup(client.Close)
		result, err := Download(t.Context(),
			DownloadOptions{Admin: client, ReplicaCount: 3, Path: filepath.Join(t.TempDir(), "backup")})
		require.NoError(t, err)
		if result.ReplicaIndex != test.expectedIndex || result.IsUnconfirmed != (len(test.unconfirmedIndexes) == 3) {
			t.Errorf("%+v: the backup is from replica %d, and IsUnconfirmed is %t", test, result.ReplicaIndex,
				result.IsUnconfirmed)
		}
	}
}
