// Package operations_test follows the runbooks of docs/reference/runbooks.md with the
// real binary. Each node gets a loopback address and a directory of its own,
// which holds only the files that the documentation says to copy.
package operations_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const waitTimeout = 30 * time.Second

var (
	binaryPath string
	hostCount  atomic.Int32
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "packlog-binary-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "packlog")
	build := exec.Command("go", "build", "-o", binaryPath, "../../cmd/packlog")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		log.Panicf("build the binary: %v\n%s", err, output)
	}
	m.Run()
}

// allocateHost returns a loopback address that depends on the process ID, so
// that concurrent runs can all use the default ports.
func allocateHost() string {
	const hostsPerSubnet, subnetsPerProcess = 254, 16
	hostIndex := int(hostCount.Add(1))
	subnet := os.Getpid()*subnetsPerProcess + hostIndex/hostsPerSubnet%subnetsPerProcess
	return fmt.Sprintf("127.%d.%d.%d", 2+subnet>>8%252, subnet&255, 1+hostIndex%hostsPerSubnet)
}

func requireText(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("expected %q in:\n%s", expected, actual)
	}
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, admin.RetryUntilSuccess(ctx, check))
}

func newCommand(ctx context.Context, directory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, selectBinary(directory), arguments...)
	command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "PACKLOG_")
	})
	return command
}

// runPacklog returns the output and the exit code of one command.
func runPacklog(t *testing.T, directory string, arguments ...string) (string, int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	command := newCommand(ctx, directory, arguments...)
	output, err := command.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(t, err)
	}
	return string(output), command.ProcessState.ExitCode()
}

// deployment is a cluster made with "packlog init". directory is the operator's
// working directory.
type deployment struct {
	t         *testing.T
	directory string
	cluster   *config.Cluster
	machines  map[config.NodeID]*machine
}

type machine struct {
	directory string
	// process is nil while the node is stopped.
	process *exec.Cmd
}

// deployCluster starts an encrypted cluster and waits until it is healthy.
func deployCluster(t *testing.T, replicaCount, gatewayCount int, overrides ...string) *deployment {
	d := initializeCluster(t, replicaCount, gatewayCount, overrides...)
	d.startAllNodes()
	return d
}

// initializeCluster creates an encrypted cluster and its machines, and starts nothing.
func initializeCluster(t *testing.T, replicaCount, gatewayCount int, overrides ...string) *deployment {
	return initializeClusterIn(t, t.TempDir(), replicaCount, gatewayCount, overrides...)
}

func initializeClusterIn(
	t *testing.T, directory string, replicaCount, gatewayCount int, overrides ...string,
) *deployment {
	d := &deployment{t: t, directory: directory, machines: map[config.NodeID]*machine{}}
	allocateHosts := func(count int) string {
		hosts := make([]string, count)
		for index := range hosts {
			hosts[index] = allocateHost()
		}
		return strings.Join(hosts, ",")
	}
	arguments := []string{"init", "--replicas", allocateHosts(replicaCount), "--set", "retention_bytes=64MiB", "--set",
		"gateway.loop_count=1"}
	if gatewayCount > 0 {
		arguments = append(arguments, "--gateways", allocateHosts(gatewayCount))
	}
	for _, override := range overrides {
		if !strings.HasPrefix(override, "--") { // Any other element is a flag of init.
			arguments = append(arguments, "--set")
		}
		arguments = append(arguments, override)
	}
	d.runCommand(0, arguments...)
	d.loadCluster()
	for _, id := range d.cluster.GetNodeIDs() {
		d.provisionMachine(id)
	}
	return d
}

func (d *deployment) getConfigPath() string {
	return filepath.Join(d.directory, "packlog-data", config.FileName)
}

func (d *deployment) loadCluster() {
	var err error
	d.cluster, err = config.Load(d.getConfigPath())
	require.NoError(d.t, err)
}

func (d *deployment) getCredentialPath(name string) string {
	return credentials.GetClientPath(d.cluster.CredentialsDirectory, name)
}

func (d *deployment) loadCredential(name string) *credentials.Client {
	credential, err := credentials.LoadClient(d.getCredentialPath(name))
	require.NoError(d.t, err)
	return credential
}

func (d *deployment) runCommand(expectedExitCode int, arguments ...string) string {
	d.t.Helper()
	output, exitCode := runPacklog(d.t, d.directory, arguments...)
	if exitCode != expectedExitCode {
		d.t.Fatalf("packlog %s exited with %d, expected %d:\n%s", strings.Join(arguments, " "), exitCode,
			expectedExitCode, output)
	}
	return output
}

// provisionMachine gives a node a new, empty machine.
func (d *deployment) provisionMachine(id config.NodeID) {
	m, cluster := &machine{directory: d.t.TempDir()}, d.cluster
	d.machines[id] = m
	require.NoError(d.t, os.Mkdir(filepath.Join(m.directory, "credentials"), 0o700))
	d.copyFiles(id)
	d.t.Cleanup(func() {
		m.killProcess()
		if id.Kind == config.KindReplica {
			require.NoError(d.t, server.DeleteWatermark(cluster, id.Index))
		}
		if d.t.Failed() {
			d.t.Logf("log of %s:\n%s", id, m.readLog())
		}
	})
}

// copyFiles copies the cluster file and the node credentials to the machines.
func (d *deployment) copyFiles(ids ...config.NodeID) {
	for _, id := range ids {
		for _, name := range []string{config.FileName, "credentials/authority.crt", "credentials/registry.toml",
			"credentials/" + id.String() + ".pem"} {
			content, err := os.ReadFile(filepath.Join(filepath.Dir(d.getConfigPath()), name))
			if name != config.FileName && d.cluster.CredentialsDirectory == "" {
				continue
			}
			require.NoError(d.t, err)
			require.NoError(d.t,
				config.WriteFileAtomically(filepath.Join(d.machines[id].directory, name), content, 0o600))
		}
	}
}

func getNodeArguments(id config.NodeID) []string {
	return []string{string(id.Kind), "--config", config.FileName, "--index", strconv.Itoa(id.Index), "--log-level",
		"debug"}
}

func (d *deployment) startNode(id config.NodeID) {
	m := d.machines[id]
	logFile, err := os.OpenFile(filepath.Join(m.directory, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	defer logFile.Close()
	m.process = newCommand(context.Background(), m.directory, getNodeArguments(id)...)
	m.process.Stdout, m.process.Stderr = logFile, logFile
	require.NoError(d.t, m.process.Start())
}

func (d *deployment) terminateNode(id config.NodeID) {
	d.t.Helper()
	process := d.machines[id].process
	d.machines[id].process = nil
	require.NoError(d.t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
}

func (d *deployment) killNode(id config.NodeID) { d.machines[id].killProcess() }

// powerOffMachine kills a replica and deletes its watermark, as a reboot does.
func (d *deployment) powerOffMachine(id config.NodeID) {
	d.killNode(id)
	require.NoError(d.t, server.DeleteWatermark(d.cluster, id.Index))
}

func (d *deployment) getDataDirectory(id config.NodeID) string {
	return filepath.Join(d.machines[id].directory, "data", id.String())
}

func (m *machine) killProcess() {
	if m.process != nil {
		_ = m.process.Process.Kill()
		_ = m.process.Wait()
		m.process = nil
	}
}

func (m *machine) readLog() string {
	content, _ := os.ReadFile(filepath.Join(m.directory, "log"))
	return string(bytes.TrimSpace(content))
}

func (d *deployment) waitUntilHealthy() {
	d.t.Helper()
	d.runCommand(0, "status", "--wait", waitTimeout.String())
}

func (d *deployment) getStatus() *admin.ClusterStatus {
	d.t.Helper()
	output, _ := runPacklog(d.t, d.directory, "status", "--json")
	status := &admin.ClusterStatus{}
	require.NoError(d.t, json.Unmarshal([]byte(output), status))
	return status
}

// waitForPrimary returns the primary's ID, followed by those of the backups.
func (d *deployment) waitForPrimary() []config.NodeID {
	d.t.Helper()
	var primary *config.NodeID
	waitUntil(d.t, func() error {
		status := d.getStatus()
		primary = status.Primary
		if primary == nil {
			return fmt.Errorf("no primary: %q", status.Problems)
		}
		return nil
	})
	ids := d.cluster.GetNodeIDs()[:len(d.cluster.Replicas)]
	return slices.Concat(ids[primary.Index:], ids[:primary.Index])
}

func (d *deployment) waitForStatusText(expectedExitCode int, expectedText string) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		output, exitCode := runPacklog(d.t, d.directory, "status")
		if exitCode != expectedExitCode || !strings.Contains(output, expectedText) {
			return fmt.Errorf("status exited with %d, expected %d and %q:\n%s", exitCode, expectedExitCode,
				expectedText, output)
		}
		return nil
	})
}

// compareStateHashes checks that all running replicas have the same state.
func (d *deployment) compareStateHashes() {
	d.t.Helper()
	var replicaIndexes []int
	for index := range d.cluster.IterateReplicas {
		if d.machines[config.NewReplicaID(index)].process != nil {
			replicaIndexes = append(replicaIndexes, index)
		}
	}
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	defer cancel()
	_, err := adminClient.CompareStateHashes(ctx, replicaIndexes)
	require.NoError(d.t, err)
}
