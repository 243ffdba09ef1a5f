package operations_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestIdleConnectionsOfAMonitorDoNotBlockItsRevocation(t *testing.T) {
	t.Parallel()
	const connectionCount = 140
	d := deployCluster(t, 3, 0)
	monitor, header := d.loadCredential("monitor"), d.getBearerHeader("monitor")
	dialer := tls.Dialer{Config: monitor.NewTLSConfig()}
	var connections []io.ReadWriter
	fetchStatus := func(connection io.ReadWriter) error {
		_, _ = fmt.Fprintf(connection, "GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n",
			monitor.Token)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, response.Body)
		return errors.Join(err, response.Body.Close())
	}
	for range connectionCount {
		connection, err := dialer.DialContext(t.Context(), "tcp", d.cluster.Replicas[0].AdminAddress)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, fetchStatus(connection))
		connections = append(connections, connection)
	}
	openCount := 0
	for _, connection := range connections {
		if fetchStatus(connection) == nil {
			openCount++
		}
	}
	if openCount > 96 {
		t.Fatalf("the monitor has %d connections, expected at most 96", openCount)
	}
	d.waitUntilHealthy()
	d.runCommand(0, "credentials", "revoke", "monitor")
	d.waitForStatusCode(http.StatusUnauthorized, header, config.NewReplicaID(0))
}

// installAdminFirewalls makes the running nodes dial each replica's admin address through a firewall.
func (d *deployment) installAdminFirewalls() (firewalls []*firewall) {
	for _, replica := range d.cluster.Replicas {
		firewalls = append(firewalls, d.startFirewall(replica.AdminAddress, time.Hour))
	}
	for id, machine := range d.machines {
		path := filepath.Join(machine.directory, config.FileName)
		cluster, err := config.Load(path)
		require.NoError(d.t, err)
		for index, f := range firewalls {
			cluster.Replicas[index].AdminAddress = f.address
		}
		require.NoError(d.t, cluster.Save(path))
		d.waitForLogText(id, "reloaded the addresses")
	}
	return firewalls
}

func TestGatewayThatReachesNoAdminAddressStops(t *testing.T) {
	t.Parallel()
	d, host := deployCluster(t, 3, 1), allocateHost()
	d.runCommand(0, "credentials", "renew", "gateway-shared")
	firewalls := d.installAdminFirewalls()
	setBlocked := func(isBlocked bool) {
		for _, f := range firewalls {
			f.isBlocked.Store(isBlocked)
		}
	}
	d.startJoinedGateway(host, firewalls[0].address)
	waitForCode := func(port, path string, header http.Header, expectedCode int) {
		t.Helper()
		waitUntil(t, func() error {
			if code, body := d.callListener(host+port, http.MethodGet, path, header); code != expectedCode {
				return fmt.Errorf("%s has status %d and body %q, expected %d", path, code, body, expectedCode)
			}
			return nil
		})
	}
	d.waitForGatewayCount(host+":7403", 2)
	waitForCode(":7402", "/readyz", http.Header{}, http.StatusOK)
	header, clientConfig := d.getBearerHeader("sales"), d.getClientConfig("sales")
	clientConfig.Addresses, clientConfig.DisableDiscovery = []string{host + ":7401"}, true
	session, err := client.Connect(t.Context(), clientConfig)
	require.NoError(t, err)
	defer session.Close()

	setBlocked(true)
	waitForCode(":7403", "/v1/shows", header, http.StatusServiceUnavailable)
	waitForCode(":7402", "/readyz", http.Header{}, http.StatusServiceUnavailable)
	d.waitForStatusText(exitCodeDegraded, "gateway-0 reaches no replica's admin_address")
	listed := d.cluster.Gateways[0].HTTPAddress
	code, _ := d.callListener(listed, http.MethodGet, "/v1/gateways", header)
	if code != http.StatusServiceUnavailable {
		t.Errorf("the gateway of the cluster file answers with status %d, expected 503", code)
	}
	d.runCommand(0, "credentials", "revoke", "sales")
	waitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := session.Submit(ctx, reservation.NewLookup(1, 0, 0)); err == nil {
			return errors.New("the gateway answers the open session of the revoked credential")
		}
		return nil
	})

	setBlocked(false)
	waitForCode(":7403", "/v1/shows", header, http.StatusUnauthorized)
	waitForCode(":7403", "/v1/shows", d.getBearerHeader("admin"), http.StatusOK)
	d.waitUntilHealthy()
}

func TestConsumerCannotQueryTheStateDirectly(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	for name, expected := range map[string]int{"consumer": http.StatusForbidden, "admin": http.StatusBadRequest} {
		if code, body := d.callAdminListener(http.MethodGet, "/v1/state", d.getBearerHeader(name)); code != expected {
			t.Errorf("the empty query of %s has status %d and body %q, expected %d", name, code, body, expected)
		}
	}
}
