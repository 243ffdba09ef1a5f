package operations_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// startJoinedGateway runs on a machine that has only the three shared files.
func (d *deployment) startJoinedGateway(host string, seedAddresses ...string) *exec.Cmd {
	directory := d.t.TempDir()
	for _, name := range []string{"gateway-shared.pem", "authority.crt", "registry.toml"} {
		content, err := os.ReadFile(filepath.Join(d.cluster.CredentialsDirectory, name))
		require.NoError(d.t, err)
		require.NoError(d.t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	process := newCommand(d.t.Context(), directory, "gateway", "--join", strings.Join(seedAddresses, ","),
		"--host", host, "--credentials-dir", ".", "--set", "gateway.loop_count=1")
	process.Stderr = new(bytes.Buffer)
	require.NoError(d.t, process.Start())
	d.t.Cleanup(func() {
		if _ = process.Wait(); d.t.Failed() { // The test's context has killed it.
			d.t.Log(process.Stderr)
		}
	})
	return process
}

// waitForGatewayCount waits until the HTTP API at address lists expectedCount gateways.
func (d *deployment) waitForGatewayCount(address string, expectedCount int) {
	d.t.Helper()
	credential := d.loadCredential("admin")
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()}}
	defer caller.CloseIdleConnections()
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, "https://"+address+"/v1/gateways", nil)
	require.NoError(d.t, err)
	request.Header.Set("Authorization", "Bearer "+credential.Token)
	waitUntil(d.t, func() error {
		response, err := caller.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var list struct{ Gateways []struct{ Address string } }
		if require.NoError(d.t, json.NewDecoder(response.Body).Decode(&list)); len(list.Gateways) != expectedCount {
			return fmt.Errorf("%s lists %v, expected %d gateways", address, list.Gateways, expectedCount)
		}
		var addresses []string
		for _, gateway := range list.Gateways {
			addresses = append(addresses, gateway.Address)
		}
		slices.Sort(addresses)
		expectedDigest := fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, addresses)))
		if digest := response.Header.Get("Packlog-Gateways"); digest != expectedDigest {
			return fmt.Errorf("%s lists %v with the digest %q, expected %s", address, addresses, digest, expectedDigest)
		}
		return nil
	})
}

func TestGatewaysRegisterAndLeaveUnderLoad(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.runCommand(0, "credentials", "renew", "gateway-shared")
	d.runCommand(0, "credentials", "add", "partner", "--reservations", "any", "--channel", "0")
	revokedConfig := d.getClientConfig("partner")
	var hosts []string
	var processes []*exec.Cmd
	for index := range 3 {
		host := allocateHost()
		hosts = append(hosts, host)
		processes = append(processes, d.startJoinedGateway(host, host+":1", d.cluster.Replicas[index].AdminAddress))
	}
	for _, address := range []string{d.cluster.Gateways[0].HTTPAddress, d.cluster.Replicas[0].HTTPAddress,
		hosts[0] + ":7403"} {
		d.waitForGatewayCount(address, 4)
	}
	d.waitUntilHealthy()
	requireText(t, d.runCommand(0, "status", "--wait", "1m"), hosts[2]+":7402")

	// The load's clients are configured only with the listed gateway. Each opens a standby at a learned one.
	load, listedID := d.startLoad(), config.NewGatewayID(0)
	waitUntil(t, func() error {
		connectionCount := 0
		for _, report := range d.getStatus().Gateways[1:] {
			connectionCount += report.Status.Gateway.ConnectionCount
		}
		if connectionCount <= loadClientCount {
			return fmt.Errorf("the registered gateways have %d connections", connectionCount)
		}
		return nil
	})
	d.terminateNode(listedID)
	primaryID := d.waitForPrimary()[0]
	d.killNode(primaryID)
	load.waitForProgress()
	d.startNode(primaryID)
	d.startNode(listedID)
	d.waitUntilHealthy()

	require.NoError(t, processes[1].Process.Signal(syscall.SIGTERM))
	require.NoError(t, processes[1].Wait())
	require.NoError(t, processes[2].Process.Kill())
	if problems := strings.Join(d.getStatus().Problems, "\n"); strings.Contains(problems, "gives no status") {
		t.Errorf("the departures cause problems:\n%s", problems)
	}
	d.waitForGatewayCount(hosts[0]+":7403", 2)
	load.waitForProgress()
	load.stopAndVerify()

	revokedConfig.Addresses = []string{hosts[0] + ":7401"}
	session, err := client.Connect(t.Context(), revokedConfig)
	require.NoError(t, err)
	require.NoError(t, session.Close())
	d.runCommand(0, "credentials", "revoke", "partner")
	d.waitUntilHealthy() // That compares the registries.
	_, err = client.Connect(t.Context(), revokedConfig)
	require.ErrorText(t, err, "revoked")
}

func TestRemovingAListedGatewayRenumbersNoOther(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 2)
	d.terminateNode(config.NewGatewayID(0))
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	cluster, err := config.Parse(content)
	require.NoError(t, err)
	cluster.Gateways = slices.Delete(cluster.Gateways, 0, 1)
	require.NoError(t, cluster.Save(d.getConfigPath()))
	d.loadCluster()
	d.copyFiles(d.cluster.GetNodeIDs()...)
	d.terminateNode(config.NewGatewayID(1))
	d.startNode(config.NewGatewayID(1))
	d.waitUntilHealthy()
	_, err = d.connectClient("admin").ApplyAll(t.Context(), reservation.NewCreateShow(1, 0))
	require.NoError(t, err)
}

func TestRegistryChangeCountsRegisteredGateways(t *testing.T) {
	t.Parallel()
	d, host := deployCluster(t, 3, 0), allocateHost()
	d.runCommand(0, "credentials", "renew", "gateway-shared")
	d.startJoinedGateway(host, d.cluster.Replicas[0].AdminAddress)
	d.waitForGatewayCount(host+":7403", 4)
	waitUntil(t, func() error { // A busy machine can delay an answer beyond the command's timeout.
		if output := d.runCommand(0, "credentials", "sync"); !strings.Contains(output, "in effect on 4 of 4 nodes") {
			return fmt.Errorf("the output does not count the registered gateway: %s", output)
		}
		return nil
	})
}
