package credentials

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestChangesOfARemovedAuthorityNeedANewSignature(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	secondOperator, node := copyDirectory(t, directory), loadStoringNode(t, copyDirectory(t, directory))
	copyFiles := func(target string, names ...string) {
		for _, name := range names {
			content, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(target, name), content, secretFileMode)))
		}
		_, err := node.Reload()
		require.NoError(t, err)
	}
	require.NoError(t, AddAuthority(cluster))
	for _, id := range cluster.GetNodeIDs() {
		require.NoError(t, RenewNodeCertificate(cluster, id, DefaultCertificateValidity, false))
	}
	copyFiles(node.directory, "authority.crt", "replica-0.pem")
	require.NoError(t, errors.Join(RemoveOldAuthorities(cluster), syncDirectory(directory, node)))
	require.NoError(t, AddClient(secondOperator, "late", RoleAdmin))
	// The second operator has each content of the node with the earlier signature.
	require.NoError(t, syncDirectory(secondOperator, node))
	_, err := authenticateByName(t, node, secondOperator, "late")
	require.NoError(t, err)
	copyFiles(node.directory, "authority.crt")
	// The first operator can neither list nor revoke this credential.
	for _, node := range []*Node{node, loadStoringNode(t, node.directory)} {
		if _, err := authenticateByName(t, node, secondOperator, "late"); err == nil {
			t.Error("the node accepts a credential that only the removed authority has signed")
		}
	}

	require.NoError(t, RevokeClient(secondOperator, "sales"))
	copyFiles(secondOperator, "authority.crt", "authority.key")
	require.NoError(t, syncDirectory(secondOperator, node))
	if _, err := authenticateByName(t, node, directory, "sales"); err == nil {
		t.Error("after a successful sync, the node accepts a credential that the second operator has revoked")
	}
	_, err = authenticateByName(t, node, secondOperator, "late")
	require.NoError(t, err)
}

func TestNodeWithOnlyTheNewAuthoritySyncsWithOneThatHasBoth(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	secondOperator := copyDirectory(t, directory)
	require.NoError(t, AddAuthority(cluster))
	for _, id := range cluster.GetNodeIDs() {
		require.NoError(t, RenewNodeCertificate(cluster, id, DefaultCertificateValidity, false))
	}
	replica := loadStoringNode(t, copyDirectory(t, directory))
	require.NoError(t, errors.Join(RemoveOldAuthorities(cluster), syncDirectory(directory, replica)))
	gatewayDirectory := copyDirectory(t, directory)
	require.NoError(t, os.Remove(getChangesPath(gatewayDirectory)))
	gateway := loadStoringNode(t, gatewayDirectory)
	require.NoError(t, gateway.SyncWith(replica.ServeExchange))

	require.NoError(t, gateway.PollPeer("replica-0", replica.ServeExchange))
	require.NoError(t, gateway.PollPeer("replica-0", func(request ExchangeMessage) (ExchangeMessage, error) {
		response, err := replica.ServeExchange(request)
		if count := len(response.IDs) + len(response.Changes); count > 0 {
			t.Errorf("a repeated poll transfers %d IDs and changes, expected none", count)
		}
		return response, err
	}))

	// The gateway cannot verify this revocation, so it must not count as current.
	require.NoError(t, RevokeClient(secondOperator, "sales"))
	require.NoError(t, syncDirectory(secondOperator, replica))
	require.ErrorText(t, gateway.SyncWith(replica.ServeExchange), "signed by an authority that")
	for range 2 {
		require.ErrorText(t, gateway.PollPeer("replica-0", replica.ServeExchange), "signed by an authority that")
	}
}
