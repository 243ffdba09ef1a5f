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

// The proxies refuse as a replica of version 0.4 does.
func TestDownloadTakesOnlyACheckpointWithTheHashOfAMajority(t *testing.T) {
	for _, test := range []struct {
		unconfirmedIndexes []int
		expectedIndex      int
	}{{nil, 1}, {[]int{1}, 2}, {[]int{1, 2}, 0}, {[]int{0, 1, 2}, -1}} {
		cluster := replaytest.NewCluster(wire.ClusterID{1})
		for index, fake := range newFakeReplicas(5, 5) {
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fake.startServer(t, index)})
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("confirmed") && slices.Contains(test.unconfirmedIndexes, index) {
					http.Error(writer, "no majority has reported the state hash", http.StatusPreconditionFailed)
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
		if test.expectedIndex < 0 && err != nil {
			continue
		}
		require.NoError(t, err)
		if result.ReplicaIndex != test.expectedIndex {
			t.Errorf("%+v: the backup is from replica %d", test, result.ReplicaIndex)
		}
	}
}
