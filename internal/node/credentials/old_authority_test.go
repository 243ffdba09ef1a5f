package credentials

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNodeThatStillTrustsTheOldAuthorityFetchesRevocations(t *testing.T) {
	cluster := createCluster(t)
	directory, token := cluster.CredentialsDirectory, []byte(loadClient(t, cluster, "sales").Token)
	require.NoError(t, AddClient(directory, "web", RoleSales))
	require.NoError(t, AddAuthority(cluster))
	for _, id := range cluster.GetNodeIDs() {
		require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, false))
	}
	node := loadStoringNode(t, copyDirectory(t, directory))
	require.NoError(t, RemoveOldAuthorities(cluster))
	require.NoError(t, RevokeClient(directory, "sales"))
	for range 2 {
		require.NoError(t, node.SyncWith(loadNode(t, cluster, config.NewReplicaID(1)).ServeExchange))
	}
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
}
