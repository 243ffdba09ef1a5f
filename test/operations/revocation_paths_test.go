package operations_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The operator reaches neither replica-0 nor the gateway, whose only admin path leads to that replica.
func TestRevocationReachesNodesOverThePeerPort(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	header, firewalls := d.getBearerHeader("sales"), d.installAdminFirewalls()
	gatewayPath := filepath.Join(d.machines[config.NewGatewayID(0)].directory, config.FileName)
	gatewayView, err := config.Load(gatewayPath)
	require.NoError(t, err)
	openFirewall := d.startFirewall(d.cluster.Replicas[0].AdminAddress, time.Hour)
	gatewayView.Replicas[0].AdminAddress = openFirewall.address
	require.NoError(t, gatewayView.Save(gatewayPath))
	d.killNode(config.NewGatewayID(0))
	d.startNode(config.NewGatewayID(0))
	d.waitUntilHealthy()
	for _, f := range firewalls {
		f.isBlocked.Store(true)
	}
	operatorView, err := config.Load(d.getConfigPath())
	require.NoError(t, err)
	operatorView.Replicas[0].AdminAddress = allocateHost() + ":7402"
	operatorView.Gateways[0].AdminAddress = allocateHost() + ":7402"
	require.NoError(t, operatorView.Save(d.getConfigPath()+".operator"))
	requireText(t, d.runCommand(0, "credentials", "revoke", "sales", "--config", d.getConfigPath()+".operator"),
		"replica-0 gets the registry once")
	for _, node := range []config.Node{d.cluster.Replicas[0], d.cluster.Gateways[0]} {
		waitUntil(t, func() error {
			code, _ := d.callListener(node.HTTPAddress, http.MethodGet, "/v1/gateways", header)
			if code != http.StatusUnauthorized {
				return fmt.Errorf("%s answers with status %d, expected 401", node.HTTPAddress, code)
			}
			return nil
		})
	}
}

// startAdminProxy returns the address of a proxy that answers with 503 if shouldRefuse returns true.
func (d *deployment) startAdminProxy(index int, shouldRefuse func(path string, body []byte) bool) string {
	node, err := credentials.LoadNode(d.cluster.CredentialsDirectory, config.NewReplicaID(index))
	require.NoError(d.t, err)
	target := &url.URL{Scheme: "https", Host: d.cluster.Replicas[index].AdminAddress}
	newProxy := func(credential *credentials.Client) http.Handler {
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{TLSClientConfig: credential.NewTLSConfig(), DisableKeepAlives: true}
		return proxy
	}
	tokenProxy, nodeProxy := newProxy(d.loadCredential("admin")), newProxy(node.NewMonitorClient())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		switch request.Body = io.NopCloser(bytes.NewReader(body)); {
		case err != nil || shouldRefuse(request.URL.Path, body):
			writer.WriteHeader(http.StatusServiceUnavailable)
		case request.URL.Path == admin.RegistryPath:
			nodeProxy.ServeHTTP(writer, request)
		default:
			tokenProxy.ServeHTTP(writer, request)
		}
	}))
	server.TLS = node.NewClientListenerTLSConfig()
	server.StartTLS()
	d.t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestRemovalRevokesTheCertificateAlthoughItsLastCheckFails(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 4, 0, fmt.Sprintf("archive_stores=[%q]", t.TempDir()))
	certificatePath := credentials.GetServerCertificatesPath(d.cluster.CredentialsDirectory)
	operatorView, err := config.Load(d.getConfigPath())
	require.NoError(t, err)
	var isRemoved atomic.Bool
	for index := range operatorView.Replicas {
		operatorView.Replicas[index].AdminAddress = d.startAdminProxy(index, func(path string, body []byte) bool {
			isRemoved.CompareAndSwap(false, path == "/v1/members" && bytes.Contains(body, []byte(`"remove"`)))
			return isRemoved.Load() && path == "/v1/system-ops"
		})
	}
	path := d.getConfigPath() + ".operator"
	require.NoError(t, operatorView.Save(path))
	output := d.runCommand(1, "member", "remove", "3", "--config", path, "--timeout", "20s")
	requireText(t, output, "the removal is committed")
	certificates, err := os.ReadFile(certificatePath)
	require.NoError(t, err)
	if count := bytes.Count(certificates, []byte("BEGIN CERTIFICATE")); count != 3 {
		t.Errorf("servers.crt has %d certificates, expected those of the 3 remaining replicas", count)
	}
}

func TestDamagedClientFileDoesNotWithholdTheRevocationOfANode(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	require.NoError(t, os.WriteFile(credentials.GetClientPath(d.cluster.CredentialsDirectory, "sales"), nil, 0o600))
	output := d.runCommand(1, "credentials", "renew", "gateway-0", "--revoke-old")
	requireText(t, output, "The registry is in effect on")
	requireText(t, output, "sales.credential")
}
