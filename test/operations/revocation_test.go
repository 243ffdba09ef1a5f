package operations_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (d *deployment) getBearerHeader(credentialName string) http.Header {
	return http.Header{"Authorization": {"Bearer " + d.loadCredential(credentialName).Token}}
}

func TestMonitorReadsNoCustomerData(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	monitorPath := d.getCredentialPath("monitor")
	d.runCommand(0, "status", "--wait", waitTimeout.String(), "--credential", monitorPath)
	node := d.cluster.Replicas[0]
	for _, testCase := range []struct {
		address, path string
		expectedCode  int
	}{
		{node.AdminAddress, "/", http.StatusOK},
		{node.AdminAddress, "/metrics", http.StatusOK},
		{node.AdminAddress, "/v1/cluster", http.StatusOK},
		{node.AdminAddress, changestream.StatusPath, http.StatusForbidden},
		{node.AdminAddress, changestream.StreamPath + "?from=1", http.StatusForbidden},
		{node.HTTPAddress, "/v1/reservations/0b5e0c7a9d2f4e51a3c86f1d2b7e4a90", http.StatusForbidden},
		{node.HTTPAddress, "/v1/shows/1/sections/A/seats", http.StatusForbidden},
	} {
		code, body := d.callListener(testCase.address, http.MethodGet, testCase.path, d.getBearerHeader("monitor"))
		if code != testCase.expectedCode {
			t.Errorf("%+v: the response is %d %.200q", testCase, code, body)
		}
	}
	requireText(t, d.runCommand(1, "backup", "monitor.packlog", "--credential", monitorPath), "has role monitor")
	_, err := client.Connect(t.Context(), d.getClientConfig("monitor"))
	require.ErrorIs(t, err, client.ErrAccessDenied, "monitor")
}

func TestStatusNamesTheNodesThatAcceptARevokedCredential(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	ids := d.cluster.GetNodeIDs()
	require.NoError(t, credentials.RevokeClient(d.cluster.CredentialsDirectory, "sales")) // It calls no node.
	for _, id := range ids {
		d.waitForStatusText(exitCodeDegraded, id.String()+" may accept revoked credentials")
	}
	d.copyFiles(ids[:3]...)
	// The status page has no access to the operator's registry.
	waitUntil(t, func() error {
		_, body := d.callAdminListener(http.MethodGet, "/v1/cluster", d.getBearerHeader("monitor"))
		if !strings.Contains(body, "gateway-0 may accept revoked") || strings.Count(body, "may accept revoked") != 1 {
			return fmt.Errorf("/v1/cluster does not name exactly gateway-0: %s", body)
		}
		return nil
	})
	d.copyFiles(ids[3])
	d.waitUntilHealthy()
}

func TestRevocationTakesEffectOnANodeWithAnUnusableCertificate(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	revokedHeader := d.getBearerHeader("consumer")
	require.NoError(t, credentials.RevokeClient(d.cluster.CredentialsDirectory, "consumer")) // It calls no node.
	directory := filepath.Join(d.machines[config.NewReplicaID(0)].directory, "credentials")
	registry, err := os.ReadFile(credentials.GetRegistryPath(d.cluster.CredentialsDirectory))
	require.NoError(t, errors.Join(err,
		os.WriteFile(credentials.GetNodePath(directory, config.NewReplicaID(0)), []byte("partial"), 0o600),
		config.WriteFileAtomically(credentials.GetRegistryPath(directory), registry, 0o600)))
	waitUntil(t, func() error {
		code, _ := d.callAdminListener(http.MethodGet, "/v1/status", revokedHeader)
		if code != http.StatusUnauthorized {
			return fmt.Errorf("the revoked credential gets status %d", code)
		}
		return nil
	})
	d.waitForStatusText(exitCodeDegraded, "replica-0 ignores a changed file")
}

// requestRecorder stands in for a node, and records the Authorization header of each request.
type requestRecorder struct {
	mutex          sync.Mutex
	authorizations []string
}

func (r *requestRecorder) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	authorization := request.Header.Get("Authorization")
	if isPeriodicSync := request.URL.Path == admin.RegistryPath && authorization == ""; !isPeriodicSync {
		r.authorizations = append(r.authorizations, authorization)
	}
	http.Error(writer, "recorded", http.StatusServiceUnavailable)
}

func (r *requestRecorder) takeAuthorizations() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	authorizations := r.authorizations
	r.authorizations = nil
	return authorizations
}

// replaceWithRecorder stops a node and serves its admin and client addresses with its present certificate.
func (d *deployment) replaceWithRecorder(id config.NodeID) *requestRecorder {
	d.killNode(id)
	path := credentials.GetNodePath(d.cluster.CredentialsDirectory, id)
	certificate, err := tls.LoadX509KeyPair(path, path)
	require.NoError(d.t, err)
	node, err := d.cluster.GetNode(id)
	require.NoError(d.t, err)
	recorder := &requestRecorder{}
	for _, address := range []string{node.AdminAddress, node.ClientAddress} {
		listener, err := net.Listen("tcp", address)
		require.NoError(d.t, err)
		server := &httptest.Server{
			Listener: listener, Config: &http.Server{Handler: recorder, ErrorLog: log.New(io.Discard, "", 0)},
			TLS: &tls.Config{Certificates: []tls.Certificate{certificate}},
		}
		server.StartTLS()
		d.t.Cleanup(server.Close)
	}
	return recorder
}

func TestNoTokenIsSentToANodeWithARevokedCertificate(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	revoked := config.NewReplicaID(2)
	recorder := d.replaceWithRecorder(revoked)
	// A copy that was handed out before the revocation is protected by this machine's registry.
	oldCredential, err := os.ReadFile(d.getCredentialPath("admin"))
	require.NoError(t, errors.Join(err,
		os.WriteFile(filepath.Join(d.directory, "old.credential"), oldCredential, 0o600)))
	require.NoError(t,
		credentials.RenewNodeCertificate(d.cluster, revoked, credentials.DefaultCertificateValidity, true))

	// replica-0 does not know of the revocation yet.
	d.callAdminListener(http.MethodGet, "/v1/cluster", d.getBearerHeader("admin"))
	if authorizations := recorder.takeAuthorizations(); !slices.Equal(authorizations, []string{""}) {
		t.Errorf("/v1/cluster sent %d requests or a token, expected one request without a token", len(authorizations))
	}
	d.copyFiles(config.NewReplicaID(0), config.NewReplicaID(1))
	const expectedText = "the certificate of replica-2 is revoked"
	d.waitForStatusText(exitCodeDegraded, expectedText)
	output, _ := runPacklog(t, d.directory, "status", "--credential", "old.credential")
	requireText(t, output, expectedText)
	d.runCommand(0, "tail")
	d.runCommand(0, "backup", "revoked.packlog")
	_, err = client.Connect(t.Context(), client.Config{
		Addresses: []string{d.cluster.Replicas[2].ClientAddress}, CredentialFile: d.getCredentialPath("sales"),
	})
	require.ErrorText(t, err, expectedText)
	if authorizations := recorder.takeAuthorizations(); len(authorizations) > 0 {
		t.Errorf("the revoked node received %d requests, expected none", len(authorizations))
	}
}

func TestAuthorityIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	ids := d.cluster.GetNodeIDs()
	oldConfig := d.getClientConfig("sales")
	copyAndWaitForReload := func() {
		const record = "reloaded the credentials"
		for _, id := range ids {
			previousCount := strings.Count(d.machines[id].readLog(), record)
			d.copyFiles(id)
			waitUntil(t, func() error {
				if strings.Count(d.machines[id].readLog(), record) == previousCount {
					return fmt.Errorf("%s has not reloaded its credentials", id)
				}
				return nil
			})
		}
		d.waitUntilHealthy()
	}
	d.runCommand(0, "credentials", "replace-authority", "--permit-hosts", "seats.test")
	copyAndWaitForReload()
	load := d.startLoad()
	requireText(t, d.runCommand(1, "credentials", "replace-authority", "--finish"), "renew replica-0")
	d.runCommand(0, "credentials", "renew", "replica-0", "replica-1", "replica-2", "gateway-0")
	copyAndWaitForReload()
	d.runCommand(0, "credentials", "replace-authority", "--finish")
	copyAndWaitForReload()
	load.stopAndVerify()

	_, err := client.Connect(t.Context(), oldConfig)
	require.ErrorText(t, err, "unknown authority")
	if count := strings.Count(d.loadCredential("sales").Authority, "BEGIN CERTIFICATE"); count != 1 {
		t.Errorf("a client trusts %d authorities, expected 1", count)
	}
}
