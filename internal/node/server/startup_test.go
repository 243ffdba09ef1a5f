package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/ticketing"
)

// blockingFileSystem delays the load of a data directory until isReleased is closed.
type blockingFileSystem struct {
	vfs.FileSystem
	isReleased chan struct{}
}

func (f blockingFileSystem) List() ([]string, error) {
	<-f.isReleased
	return f.FileSystem.List()
}

func newLoopbackCluster(t *testing.T) *config.Cluster {
	cluster := config.NewDefault()
	cluster.ClusterID, cluster.DataDirectory, cluster.AllowVolatileDataDirectory = wire.NewClusterID(), t.TempDir(),
		true
	// The host depends on the process ID, so that concurrent runs can use the same ports.
	host := fmt.Sprintf("127.255.%d.%d", os.Getpid()>>8&255, os.Getpid()&255)
	cluster.AddNodes([]string{host, host, host}, nil, config.DefaultBasePort)
	return cluster
}

func TestLivenessCheckSucceedsWhileTheDataDirectoryLoads(t *testing.T) {
	cluster := newLoopbackCluster(t)
	directory, err := vfs.NewOSFileSystem(cluster.GetDataDirectory(0))
	require.NoError(t, err)
	fileSystem := blockingFileSystem{directory, make(chan struct{})}
	ctx, stop := context.WithTimeout(t.Context(), gatewayTestTimeout)
	result := make(chan error)
	go func() {
		options := ProcessOptions{Application: ticketing.NewApplication(),
			Cluster: cluster, Logger: slog.New(slog.DiscardHandler)}
		result <- RunReplica(ctx, ReplicaOptions{ProcessOptions: options, FileSystem: fileSystem})
	}()
	defer func() {
		stop()
		close(fileSystem.isReleased)
		require.NoError(t, <-result)
		require.NoError(t, DeleteWatermark(cluster, 0))
	}()

	client, id := admin.NewClient(cluster, nil), config.NewReplicaID(0)
	defer client.Close()
	require.NoError(t, admin.RetryUntilSuccess(ctx, func() error {
		return client.Call(ctx, id, http.MethodGet, "/healthz", nil)
	}))
	require.ErrorText(t, client.Call(ctx, id, http.MethodGet, "/readyz", nil), "it is starting")
	status := client.GetClusterStatus(ctx)
	if role := status.Replicas[0].Role; role != "starting" || status.Health != admin.HealthUnavailable {
		t.Errorf("the cluster is %s and the replica is %s, expected unavailable and starting", status.Health, role)
	}
}
