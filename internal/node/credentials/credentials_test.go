package credentials

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func createCluster(t *testing.T) *config.Cluster {
	cluster, err := config.NewLoopbackCluster(3, 1, config.DefaultBasePort)
	require.NoError(t, err)
	cluster.CredentialsDirectory = t.TempDir()
	require.NoError(t, Initialize(cluster))
	return cluster
}

func loadNode(t *testing.T, cluster *config.Cluster, id config.NodeID) *Node {
	node, err := LoadNode(cluster.CredentialsDirectory, id)
	require.NoError(t, err)
	return node
}

func loadClient(t *testing.T, cluster *config.Cluster, name string) *Client {
	client, err := LoadClient(GetClientPath(cluster.CredentialsDirectory, name))
	require.NoError(t, err)
	return client
}

func reloadNode(t *testing.T, node *Node) {
	t.Helper()
	generation := node.GetGeneration()
	hasChanged, err := node.Reload()
	require.NoError(t, err)
	if !hasChanged || node.GetGeneration() == generation {
		t.Fatal("Reload found no change")
	}
}

// runHandshake returns the server's view of a loopback connection, and the
// errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientErrors := make(chan error)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, err = io.ReadAll(connection)
			_ = connection.Close()
		}
		clientErrors <- err
	}()
	socket, err := listener.Accept()
	require.NoError(t, err)
	connection := tls.Server(socket, serverConfig)
	serverErr := connection.Handshake()
	_ = connection.Close()
	return connection.ConnectionState(), errors.Join(serverErr, <-clientErrors)
}

func TestPeerHandshakeEstablishesIdentities(t *testing.T) {
	cluster := createCluster(t)
	listener := loadNode(t, cluster, config.NewReplicaID(0))
	for _, id := range []config.NodeID{config.NewReplicaID(1), config.NewGatewayID(0)} {
		state, err := runHandshake(t, listener.NewPeerListenerTLSConfig(),
			loadNode(t, cluster, id).NewPeerDialerTLSConfig(0))
		require.NoError(t, err)
		if actualID, err := listener.VerifyPeer(state.PeerCertificates[0]); err != nil || actualID != id {
			t.Errorf("the peer is %v (error %v), expected %v", actualID, err, id)
		}
	}
}

func TestHandshakeRefusesWrongIdentity(t *testing.T) {
	cluster, otherCluster := createCluster(t), createCluster(t)
	replica := loadNode(t, cluster, config.NewReplicaID(0))
	gateway := loadNode(t, cluster, config.NewGatewayID(0))
	foreignReplica := loadNode(t, otherCluster, config.NewReplicaID(0))
	foreignDialer := gateway.NewPeerDialerTLSConfig(0)
	foreignDialer.GetClientCertificate = foreignReplica.NewPeerDialerTLSConfig(0).GetClientCertificate
	client := loadClient(t, cluster, AdminClientName).NewTLSConfig()
	for name, testCase := range map[string]struct {
		server, client *tls.Config
		expectedError  string
	}{
		"client on the peer port":   {replica.NewPeerListenerTLSConfig(), client, "didn't provide a certificate"},
		"dialer of another cluster": {replica.NewPeerListenerTLSConfig(), foreignDialer, "unknown authority"},
		"peer of another cluster": {foreignReplica.NewPeerListenerTLSConfig(), gateway.NewPeerDialerTLSConfig(0),
			"unknown authority"},
		"server of another cluster": {foreignReplica.NewClientListenerTLSConfig(), client, "unknown authority"},
		"another replica": {replica.NewPeerListenerTLSConfig(), gateway.NewPeerDialerTLSConfig(1),
			"names replica-0, expected replica-1"},
		"gateway as a replica": {gateway.NewPeerListenerTLSConfig(), replica.NewPeerDialerTLSConfig(0),
			"names gateway-0, expected replica-0"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runHandshake(t, testCase.server, testCase.client)
			require.ErrorText(t, err, testCase.expectedError)
		})
	}
}

func TestAddedAndRevokedClientTakeEffectOnReload(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	node := loadNode(t, cluster, config.NewGatewayID(0))
	require.NoError(t, AddClient(directory, "kiosk-17", RoleSales))
	require.ErrorText(t, AddClient(directory, "kiosk-17", RoleAdmin), "already exists")
	require.ErrorText(t, AddClient(directory, "../kiosk", RoleSales), "client name")
	token := []byte(loadClient(t, cluster, "kiosk-17").Token)
	reloadNode(t, node)
	principal, err := node.Authenticate(token)
	if err != nil || principal.Name != "kiosk-17" || principal.Role != RoleSales || !node.IsValid(principal) {
		t.Fatalf("the principal is %+v (error %v), expected a valid kiosk-17 with role sales", principal, err)
	}

	require.NoError(t, RevokeClient(directory, "kiosk-17"))
	require.ErrorText(t, RevokeClient(directory, "kiosk-17"), "is not in")
	// A new credential of the same name must not revive the old token.
	require.NoError(t, AddClient(directory, "kiosk-17", RoleSales))
	reloadNode(t, node)
	for _, refusedToken := range [][]byte{token, nil} {
		if _, err := node.Authenticate(refusedToken); !errors.Is(err, ErrUnknownToken) {
			t.Errorf("error is %v, expected ErrUnknownToken", err)
		}
	}
	if node.IsValid(principal) || node.IsValid(Principal{}) {
		t.Error("a revoked or zero principal is valid")
	}
}

// verifyDialer makes the checks of a peer listener.
func verifyDialer(t *testing.T, listener *Node, listenerConfig, dialerConfig *tls.Config) error {
	state, err := runHandshake(t, listenerConfig, dialerConfig)
	if err == nil {
		_, err = listener.VerifyPeer(state.PeerCertificates[0])
	}
	return err
}

func TestRenewalAppliesToExistingTLSConfigs(t *testing.T) {
	cluster := createCluster(t)
	listener, dialer := loadNode(t, cluster, config.NewReplicaID(0)), loadNode(t, cluster, config.NewReplicaID(1))
	listenerConfig, dialerConfig := listener.NewPeerListenerTLSConfig(), dialer.NewPeerDialerTLSConfig(0)
	require.NoError(t, RenewNodeCertificate(cluster, config.NewReplicaID(1), time.Hour, true))
	reloadNode(t, listener)
	require.ErrorText(t, verifyDialer(t, listener, listenerConfig, dialerConfig),
		"the certificate of replica-1 is revoked")

	reloadNode(t, dialer)
	require.NoError(t, verifyDialer(t, listener, listenerConfig, dialerConfig))
	if validity := time.Until(dialer.GetCertificateExpiry()); validity > time.Hour {
		t.Errorf("the certificate is valid for %v, expected at most an hour", validity)
	}
}

func TestPartiallyCopiedRegistryRevokesNobody(t *testing.T) {
	cluster := createCluster(t)
	node := loadNode(t, cluster, config.NewReplicaID(0))
	token := []byte(loadClient(t, cluster, AdminClientName).Token)
	path := GetRegistryPath(cluster.CredentialsDirectory)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for size := range len(strings.TrimSpace(string(content))) {
		require.NoError(t, os.WriteFile(path, content[:size], publicFileMode))
		_, err := node.Reload()
		require.ErrorText(t, err, registryFileName)
		_, err = node.Authenticate(token)
		require.NoError(t, err)
	}
}

func TestNodeRefusesWrongOrExpiredCertificate(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	require.NoError(t, os.Rename(GetNodePath(directory, config.NewGatewayID(0)),
		GetNodePath(directory, config.NewReplicaID(0))))
	_, err := LoadNode(directory, config.NewReplicaID(0))
	require.ErrorText(t, err, "is the certificate of gateway-0")

	require.NoError(t, issueNodeCertificate(cluster, config.NewReplicaID(1), -time.Hour))
	_, err = LoadNode(directory, config.NewReplicaID(1))
	require.ErrorText(t, err, "expired")
}

func TestSecretsAreConfinedToPrivateFiles(t *testing.T) {
	cluster := createCluster(t)
	require.ErrorText(t, Initialize(cluster), "already contains a certificate authority")
	client := loadClient(t, cluster, AdminClientName)
	secretCount := 0
	require.NoError(t, filepath.WalkDir(cluster.CredentialsDirectory,
		func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, _ := os.ReadFile(path)
			text := string(content)
			if strings.Contains(text, "PRIVATE KEY") || strings.Contains(text, `"token"`) ||
				strings.Contains(text, client.Token) {
				secretCount++
				if info, _ := entry.Info(); info.Mode().Perm() != secretFileMode {
					t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
				}
			}
			return nil
		}))
	if expectedCount := 1 + len(cluster.GetNodeIDs()) + 4; secretCount != expectedCount {
		t.Errorf("%d files contain a secret, expected %d", secretCount, expectedCount)
	}
	if formatted := fmt.Sprintf("%v %+v", client, client); strings.Contains(formatted, client.Token) {
		t.Error("formatting a credential prints its token")
	}
}
