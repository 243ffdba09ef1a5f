package operations_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// getStatusCode returns the answer of a node's admin listener to a credential.
func (d *deployment) getStatusCode(id config.NodeID, header http.Header) int {
	node, err := d.cluster.GetNode(id)
	require.NoError(d.t, err)
	code, _ := d.callListener(node.AdminAddress, http.MethodGet, "/v1/status", header)
	return code
}

func (d *deployment) waitForStatusCode(expectedCode int, header http.Header, ids ...config.NodeID) {
	d.t.Helper()
	for _, id := range ids {
		waitUntil(d.t, func() error {
			if code := d.getStatusCode(id, header); code != expectedCode {
				return fmt.Errorf("%s answers with status %d, expected %d", id, code, expectedCode)
			}
			return nil
		})
	}
}

// requireRefusalFromStart starts a node, whose first answer must refuse the credential.
func (d *deployment) requireRefusalFromStart(id config.NodeID, header http.Header) {
	d.t.Helper()
	previousLength := len(d.machines[id].readLog())
	d.startNode(id)
	waitUntil(d.t, func() error {
		if !strings.Contains(d.machines[id].readLog()[previousLength:], "admin_address") {
			return fmt.Errorf("%s has not started", id)
		}
		return nil
	})
	if code := d.getStatusCode(id, header); code != http.StatusUnauthorized {
		d.t.Fatalf("%s answers a revoked credential with status %d", id, code)
	}
}

func TestRevocationReachesEveryNodeWithoutAMajorityOrCopies(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	ids, header, salesConfig := d.cluster.GetNodeIDs(), d.getBearerHeader("consumer"), d.getClientConfig("sales")
	staleOperator := &deployment{t: t, directory: t.TempDir(), cluster: d.cluster, machines: d.machines}
	require.NoError(t, os.CopyFS(staleOperator.directory, os.DirFS(d.directory)))
	withoutGateway, err := config.Load(d.getConfigPath())
	require.NoError(t, err)
	withoutGateway.Gateways = nil
	require.NoError(t, withoutGateway.Save(d.getConfigPath()+".replicas"))

	d.killNode(ids[1])
	require.NoError(t, d.machines[ids[2]].process.Process.Signal(syscall.SIGSTOP))
	output := d.runCommand(0, "credentials", "revoke", "consumer", "sales", "--config", d.getConfigPath()+".replicas")
	requireText(t, output, "in effect on 1 of 3 nodes")
	d.waitForStatusCode(http.StatusUnauthorized, header, ids[0], ids[3])
	require.NoError(t, d.machines[ids[2]].process.Process.Signal(syscall.SIGCONT))
	d.waitForStatusCode(http.StatusUnauthorized, header, ids[2])
	d.requireRefusalFromStart(ids[1], header)
	_, err = client.Connect(t.Context(), salesConfig)
	require.ErrorIs(t, err, client.ErrAccessDenied, "revoked")

	for _, id := range ids {
		d.killNode(id)
	}
	requireText(t, staleOperator.runCommand(1, "credentials", "set", "consumer", "--max-streams", "9"), "no node has")
	staleOperator.copyFiles(ids...)
	for _, id := range []config.NodeID{ids[3], ids[0], ids[1], ids[2]} { // The first two have only their own disks.
		d.requireRefusalFromStart(id, header)
	}
	staleOperator.runCommand(0, "credentials", "add", "later", "--role", "monitor")
	d.waitForStatusCode(http.StatusUnauthorized, header, ids...)
	d.waitForStatusText(exitCodeDegraded, "credentials sync")
	d.runCommand(0, "credentials", "sync")
	requireText(t, d.runCommand(0, "credentials", "list"), "later")
	d.waitUntilHealthy()
}

func TestRegistryChangesDuringARollingUpgrade(t *testing.T) {
	t.Parallel()
	d := deployReleasedCluster(t, sixthReleaseCommit, 3, 0)
	ids := d.cluster.GetNodeIDs()
	revokedHeader, expiringHeader := d.getBearerHeader("consumer"), d.getBearerHeader("monitor")
	upgradeNode := func(id config.NodeID) {
		d.terminateNode(id)
		uninstallRelease(t, d.machines[id].directory)
		d.requireRefusalFromStart(id, http.Header{})
	}
	uninstallRelease(t, d.directory)
	upgradeNode(ids[0])
	requireText(t, d.runCommand(0, "credentials", "revoke", "consumer"), "in effect on 3 of 3 nodes")
	d.runCommand(0, "credentials", "set", "monitor", "--expires", "24h")
	d.waitForStatusCode(http.StatusUnauthorized, revokedHeader, ids...)
	waitUntil(t, func() error {
		if problems := strings.Join(d.getStatus().Problems, " "); strings.Contains(problems, "registry") {
			return errors.New(problems)
		}
		return nil
	})
	upgradeNode(ids[1])
	d.waitForStatusCode(http.StatusOK, expiringHeader, ids...)
	d.connectClient("sales")
}
