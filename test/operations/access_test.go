package operations_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// callAdminListener sends a request to replica-0 and returns the status code and the body.
func (d *deployment) callAdminListener(method, path string, header http.Header) (int, string) {
	d.t.Helper()
	return d.callListener(d.cluster.Replicas[0].AdminAddress, method, path, header)
}

func (d *deployment) callListener(address, method, path string, header http.Header) (int, string) {
	d.t.Helper()
	transport := &http.Transport{TLSClientConfig: d.loadCredential("admin").NewTLSConfig()}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(d.t.Context(), method, "https://"+address+path, nil)
	require.NoError(d.t, err)
	request.Header = header
	response, err := transport.RoundTrip(request)
	require.NoError(d.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(d.t, err)
	return response.StatusCode, string(body)
}

func TestAdminListenerEnforcesRoles(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ownTarget, otherTarget := d.cluster.ClusterID.String()+"/replica-0", d.cluster.ClusterID.String()+"/replica-1"
	tokens := map[string]string{"wrong": "0123456789"}
	for _, name := range []string{"admin", "sales", "consumer"} {
		tokens[name] = d.loadCredential(name).Token
	}
	for _, testCase := range []struct {
		credential, method, path, target string
		expectedCode                     int
	}{
		{"none", http.MethodGet, "/healthz", "", http.StatusOK},
		{"none", http.MethodGet, "/readyz", "", http.StatusOK},
		{"none", http.MethodGet, "/", "", http.StatusUnauthorized},
		{"none", http.MethodGet, "/metrics", "", http.StatusUnauthorized},
		{"none", http.MethodPost, "/v1/force-quorum", ownTarget, http.StatusUnauthorized},
		{"wrong", http.MethodGet, "/v1/status", "", http.StatusUnauthorized},
		{"sales", http.MethodGet, "/v1/status", "", http.StatusForbidden},
		{"consumer", http.MethodGet, "/", "", http.StatusOK},
		{"consumer", http.MethodGet, "/metrics", "", http.StatusOK},
		{"consumer", http.MethodGet, "/v1/cluster", "", http.StatusOK},
		{"consumer", http.MethodGet, "/v1/shows", "", http.StatusOK},
		{"consumer", http.MethodGet, "/v1/shows?cursor=x", "", http.StatusBadRequest},
		{"sales", http.MethodGet, "/v1/shows", "", http.StatusForbidden},
		{"consumer", http.MethodGet, "/v1/shows/7/sections", "", http.StatusNotFound},
		{"consumer", http.MethodGet, "/v1/shows/x/sections", "", http.StatusBadRequest},
		{"consumer", http.MethodPost, "/v1/transfer-primary", ownTarget, http.StatusForbidden},
		{"admin", http.MethodGet, "/debug/pprof/", "", http.StatusNotFound},
		{"admin", http.MethodGet, "/v1/status", otherTarget, http.StatusMisdirectedRequest},
		{"admin", http.MethodPost, "/v1/transfer-primary", "", http.StatusMisdirectedRequest},
		{"admin", http.MethodPost, "/v1/transfer-primary", ownTarget, http.StatusOK},
	} {
		header := http.Header{"Authorization": {"Bearer " + tokens[testCase.credential]},
			"Packlog-Target": {testCase.target}}
		if code, body := d.callAdminListener(testCase.method, testCase.path, header); code != testCase.expectedCode {
			t.Errorf("%+v: the response is %d %.200q", testCase, code, body)
		}
	}
	d.runCommand(0, "init", "--dir", "other")
	for _, path := range []string{"packlog-data/credentials/clients/sales.credential",
		"other/credentials/clients/admin.credential"} {
		requireText(t, d.runCommand(1, "status", "--credential", path), "is unknown.")
	}
	for id, m := range d.machines {
		for name, token := range tokens {
			if strings.Contains(m.readLog(), token) {
				t.Errorf("the log of %s contains the %s token", id, name)
			}
		}
	}
}

func TestClientListenerEnforcesRoles(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	_, err := d.connectClient("sales").Apply(t.Context(), reservation.NewCreateShow(1, 0))
	if !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("a privileged event of a sales client returned %v, expected a rejection", err)
	}
	wrongToken, noTLS, peerPort := d.getClientConfig("sales"), d.getClientConfig("sales"), d.getClientConfig("admin")
	wrongToken.Token = "0123456789"
	noTLS.TLSConfig, noTLS.Token = nil, ""
	peerPort.Addresses = d.cluster.GetPeerAddresses()
	for name, clientConfig := range map[string]client.Config{"consumer": d.getClientConfig("consumer"),
		"wrong token": wrongToken, "no TLS": noTLS, "peer port": peerPort} {
		if session, err := client.Connect(t.Context(), clientConfig); err == nil {
			t.Errorf("%s: the client opened a session (Close: %v)", name, session.Close())
		}
	}
	d.waitUntilHealthy()
}

func TestGatewayCertificateCannotActAsReplica(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	for _, id := range []config.NodeID{config.NewGatewayID(0), config.NewReplicaID(2)} {
		node, err := credentials.LoadNode(d.cluster.CredentialsDirectory, id)
		require.NoError(t, err)
		connection, err := tls.Dial("tcp", d.cluster.Replicas[0].PeerAddress, node.NewPeerDialerTLSConfig(0))
		require.NoError(t, err)
		_, err = connection.Write(wire.AppendLinkHello(nil,
			wire.LinkHello{ClusterID: d.cluster.ClusterID, Kind: wire.LinkControl, Sender: 1}))
		require.NoError(t, errors.Join(err, connection.SetDeadline(time.Now().Add(waitTimeout))))
		refusal, _ := io.ReadAll(connection)
		_ = connection.Close()
		requireText(t, string(refusal), fmt.Sprintf("the certificate of %s cannot act as replica 1", id))
	}
}

func TestRevocationClosesOnlyThatCredential(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	d.runCommand(0, "credentials", "add", "kiosk-17", "--reservations", "any", "--channel", "0")
	requireText(t, d.runCommand(0, "credentials", "list"), "kiosk-17")
	d.copyFiles(d.cluster.GetNodeIDs()...)
	var kiosk *client.Client
	waitUntil(t, func() (err error) {
		kiosk, err = client.Connect(t.Context(), d.getClientConfig("kiosk-17"))
		return err
	})
	defer kiosk.Close()

	d.runCommand(0, "credentials", "revoke", "kiosk-17")
	d.copyFiles(d.cluster.GetNodeIDs()...)
	waitUntil(t, func() error {
		if _, err := kiosk.Lookup(t.Context(), loadShow, 0, 0); !errors.Is(err, client.ErrAccessDenied) {
			return fmt.Errorf("the revoked client is not denied: %w", err)
		}
		return nil
	})
	load.stopAndVerify()
}

func TestCertificatesReloadWithoutRestart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	names := []string{"replica-0", "replica-1", "replica-2", "gateway-0"}
	d.runCommand(0, append([]string{"credentials", "renew", "--validity", time.Hour.String()}, names...)...)
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, name := range names {
		d.waitForStatusText(exitCodeDegraded, "The certificate of "+name+" expires")
	}
	d.runCommand(0, append([]string{"credentials", "renew"}, names...)...)
	d.copyFiles(d.cluster.GetNodeIDs()...)
	d.waitUntilHealthy()
	load.stopAndVerify()
}

func TestRevokedNodeIsCutOff(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	ids := d.waitForPrimary()
	d.runCommand(0, "credentials", "renew", ids[0].String(), "--revoke-old")
	d.copyFiles(ids[1], ids[2], config.NewGatewayID(0))
	waitUntil(t, func() error {
		if status := d.getStatus(); status.Primary == nil || *status.Primary == ids[0] || status.VoterCount != 2 {
			return fmt.Errorf("the primary is %v with %d voters, expected another one with 2", status.Primary,
				status.VoterCount)
		}
		return nil
	})
	load.waitForProgress()
	d.copyFiles(ids[0])
	d.waitUntilHealthy()
	load.stopAndVerify()
}

func TestNodeWithoutTLSRefusesNonLoopbackListener(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	d.runCommand(0, "init", "--no-tls", "--replicas", allocateHost()+","+allocateHost()+","+allocateHost())
	d.loadCluster()
	d.cluster.Replicas[0].ListenHost = "0.0.0.0"
	require.NoError(t, d.cluster.Save(d.getConfigPath()))
	requireText(t, d.runCommand(1, "replica", "--index", "0"), "refusing to listen on 0.0.0.0:7400 without TLS")

	// The unusable data directory stops the replica after the check and before it listens.
	filePath := filepath.Join(d.directory, "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	requireText(t, d.runCommand(1, "replica", "--index", "0", "--insecure", "--set", "data_directory="+filePath),
		"not a directory")
}
