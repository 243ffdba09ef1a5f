package admin

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestGatewayDirectoryExpiresAndLimitsRegistrations(t *testing.T) {
	cluster, err := config.NewLoopbackCluster(3, 1, config.DefaultBasePort)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, cluster.Save(path))
	cluster, err = config.Load(path)
	require.NoError(t, err)
	directory, now := &GatewayDirectory{Cluster: cluster}, time.Now()
	announceHost := func(host string, isLeaving bool) error {
		gateway := &config.Node{ClientAddress: host + ":7401", AdminAddress: host + ":7402"}
		_, err := directory.ApplyAnnouncement(Announcement{Gateway: gateway, IsLeaving: isLeaving}, now)
		return err
	}
	requireCount := func(expected int) {
		t.Helper()
		listing, err := directory.ApplyAnnouncement(Announcement{}, now)
		if err != nil || len(listing.Gateways) != expected || len(cluster.GetCurrent().RegisteredGateways) != expected {
			t.Fatalf("got %d gateways and the error %v, expected %d", len(listing.Gateways), err, expected)
		}
	}
	require.ErrorText(t, announceHost("0.0.0.0", false), "at which clients reach")
	require.ErrorText(t, announceHost("a\nb", false), "at which clients reach")
	require.ErrorText(t, announceHost(config.LoopbackHost, false), "belongs to a node")
	requireCount(0)
	for index := range config.MaxGatewayCount - 1 {
		require.NoError(t, announceHost(fmt.Sprint("host", index), false))
	}
	require.ErrorText(t, announceHost("extra", false), "limit of 1024 gateways")
	require.NoError(t, announceHost("host1", true))
	now = now.Add(RegistrationTimeout - 1)
	require.NoError(t, announceHost("host2", false))
	requireCount(config.MaxGatewayCount - 2)
	now = now.Add(1)
	requireCount(1)
}
