package credentials

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRevocationCoversEveryEarlierCertificateOfTheNode(t *testing.T) {
	cluster, id := createCluster(t), config.NewReplicaID(1)
	renewNode := func(revokesOld bool) *Node {
		require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, revokesOld))
		return loadNode(t, cluster, id)
	}
	revokedNodes := []*Node{loadNode(t, cluster, id), renewNode(false), renewNode(false)}
	validNodes := []*Node{renewNode(true), renewNode(false), loadNode(t, cluster, config.NewReplicaID(2))}

	require.NoError(t, AddClient(cluster.CredentialsDirectory, "later", RoleSales))
	peer := loadNode(t, cluster, config.NewReplicaID(0))
	runHandshakes := func(node *Node) []error {
		results := []error{verifyDialer(t, peer, peer.NewPeerListenerTLSConfig(), node.NewPeerDialerTLSConfig(0))}
		for _, client := range []*Client{
			loadClient(t, cluster, "sales"), loadClient(t, cluster, "later"), peer.NewMonitorClient(),
		} {
			_, err := runHandshake(t, node.NewClientListenerTLSConfig(), client.NewTLSConfig())
			results = append(results, err)
		}
		return results
	}
	for _, node := range revokedNodes {
		for _, err := range runHandshakes(node) {
			require.ErrorText(t, err, "the certificate of replica-1 is revoked")
		}
	}
	for _, node := range validNodes {
		for _, err := range runHandshakes(node) {
			require.NoError(t, err)
		}
	}
}
