package credentials

import (
	"os"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNodePrincipalEndsWithItsCertificate(t *testing.T) {
	cluster, gatewayID := createCluster(t), config.NewGatewayID(0)
	replica := loadNode(t, cluster, config.NewReplicaID(0))
	certificate, err := loadNodeCertificate(cluster.CredentialsDirectory, gatewayID)
	require.NoError(t, err)
	principal, err := replica.AuthenticateNode(certificate.Leaf)
	require.NoError(t, err)
	for _, revokesOld := range []bool{false, true} {
		require.NoError(t, RenewNodeCertificate(cluster, gatewayID, time.Hour, revokesOld))
		require.NoError(t, RenewNodeCertificate(cluster, config.NewReplicaID(0), time.Hour, false))
		reloadNode(t, replica)
		for range 2 {
			if isValid := replica.IsValid(principal); isValid == revokesOld {
				t.Errorf("IsValid is %t after a renewal with revokesOld %t", isValid, revokesOld)
			}
			if _, err := replica.AuthenticateNode(certificate.Leaf); (err != nil) != revokesOld {
				t.Errorf("AuthenticateNode returns %v after a renewal with revokesOld %t", err, revokesOld)
			}
		}
	}
}

func TestNoPrefixOfARegistryLoadsWithOtherContent(t *testing.T) {
	directory := createCluster(t).CredentialsDirectory
	require.NoError(t, AddClientInChannel(directory, "agency", RoleSales, 12))
	complete, err := LoadRegistry(directory)
	require.NoError(t, err)
	content, err := os.ReadFile(GetRegistryPath(directory))
	require.NoError(t, err)
	for size := len(content) - 1; size >= 0; size-- {
		require.NoError(t, os.Truncate(GetRegistryPath(directory), int64(size)))
		if partial, err := LoadRegistry(directory); err == nil && partial.GetVersion() != complete.GetVersion() {
			t.Errorf("%d of %d bytes load as %v", size, len(content), partial.Clients)
		}
	}
}
