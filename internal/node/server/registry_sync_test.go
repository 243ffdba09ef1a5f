package server

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestJoinedGatewayRestartsAtAForkWithoutAReplica(t *testing.T) {
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	cluster.CredentialsDirectory = t.TempDir()
	require.NoError(t, credentials.Initialize(cluster))
	replicaCredentials, err := credentials.LoadNode(cluster.CredentialsDirectory, config.NewReplicaID(0))
	require.NoError(t, err)
	handler := admin.NewHandler(admin.HandlerOptions{Cluster: cluster, Credentials: replicaCredentials})
	var isStarting atomic.Bool
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isStarting.Load() {
			new(admin.StartupHandler).ServeHTTP(writer, request)
		} else {
			handler.ServeRegistry(writer, request)
		}
	}))
	listener.TLS = replicaCredentials.NewAdminListenerTLSConfig()
	listener.StartTLS()
	defer listener.Close()
	for index := range cluster.Replicas {
		cluster.Replicas[index].AdminAddress = listener.Listener.Addr().String()
	}
	startGateway := func(joined *registration) (*process, error) {
		p := &process{id: config.NewReplicaID(1)} // The test needs only some certificate of a node.
		p.Cluster, p.registration = cluster, joined
		p.credentials, err = p.loadCredentials()
		require.NoError(t, err)
		p.replicaReader = newReplicaReader(p)
		defer p.close()
		return p, p.startRegistrySync()
	}
	joined := &registration{}
	first, err := startGateway(joined)
	require.NoError(t, err)

	isStarting.Store(true)
	second, err := startGateway(joined)
	require.NoError(t, err)
	if second.credentials != first.credentials || second.registryLease == nil {
		t.Error("the restarted gateway lacks the registry or the lease of its first start")
	}
	_, err = startGateway(&registration{})
	require.ErrorText(t, err, "no replica has sent the registry")
}
