package operations_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newShellCommand returns a command that runs a node after shellCommand.
func (d *deployment) newShellCommand(id config.NodeID, shellCommand string) *exec.Cmd {
	node := newCommand(d.t.Context(), d.machines[id].directory, getNodeArguments(id)...)
	arguments := append([]string{"-c", shellCommand + ` && exec "$@"`, "sh"}, node.Args...)
	shell := exec.CommandContext(d.t.Context(), "sh", arguments...)
	shell.Dir, shell.Env, shell.SysProcAttr = node.Dir, node.Env, node.SysProcAttr
	return shell
}

// expectRefusedStart runs replica 0 after shellCommand, and expects an error before it has written its directory.
func (d *deployment) expectRefusedStart(shellCommand, expectedText string) {
	id := config.NewReplicaID(0)
	shell := d.newShellCommand(id, shellCommand)
	output, _ := shell.CombinedOutput()
	if exitCode := shell.ProcessState.ExitCode(); exitCode != 1 {
		d.t.Errorf("the replica exited with %d, expected 1", exitCode)
	}
	if entries, _ := os.ReadDir(d.getDataDirectory(id)); len(entries) > 0 {
		d.t.Errorf("the replica has written %v before it failed", entries)
	}
	requireText(d.t, string(output), expectedText)
}

func TestReplicaWithoutAddressSpaceDoesNotChangeItsDirectory(t *testing.T) {
	t.Parallel()
	initializeCluster(t, 3, 0).expectRefusedStart(fmt.Sprint("ulimit -v ", 16<<20), "RLIMIT_AS is 16 GiB")
}

func TestReplicaWithoutItsPortDoesNotChangeItsDirectory(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	listener, err := net.Listen("tcp", d.cluster.Replicas[0].PeerAddress)
	require.NoError(t, err)
	defer listener.Close()
	d.expectRefusedStart("true", "address already in use")
}

func TestReplayWithoutAddressSpaceStopsNoReplica(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	for _, m := range d.machines {
		pid := m.process.Process.Pid
		limit := measureAddressSpace(t, pid) + 64<<30
		require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_AS, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	}
	requireText(t, d.runCommand(1, "tail", "--from", "snapshot", "--timeout", "2s"), "RLIMIT_AS")
	load := d.startLoad()
	load.waitForProgress()
	load.stopAndVerify()
	d.compareStateHashes()
}

func measureAddressSpace(t *testing.T, pid int) uint64 {
	statistics, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	require.NoError(t, err)
	var pageCount uint64
	_, err = fmt.Sscan(string(statistics), &pageCount)
	require.NoError(t, err)
	return pageCount * uint64(os.Getpagesize())
}

func TestFIPSOnlyMode(t *testing.T) {
	for _, modes := range []struct{ nodes, client string }{{"only", "only"}, {"only", "off"}, {"off", "only"}} {
		t.Run(fmt.Sprintf("%+v", modes), func(t *testing.T) {
			t.Setenv("GODEBUG", "fips140="+modes.nodes)
			d := deployCluster(t, 3, 1)
			t.Setenv("GODEBUG", "fips140="+modes.client)
			d.createSeats()
			d.holdSeat(1)
			d.runCommand(0, "tail")
		})
	}
}

func TestClientWhoseTLSConfigAllowsRenegotiation(t *testing.T) {
	t.Parallel()
	clientConfig := deployCluster(t, 3, 0).getClientConfig("sales")
	clientConfig.TLSConfig.Renegotiation = tls.RenegotiateFreelyAsClient
	session, err := client.Connect(t.Context(), clientConfig)
	require.NoError(t, err)
	require.NoError(t, session.Shutdown(t.Context()))
}

func TestInitAcceptsIPv6AddressesInBrackets(t *testing.T) {
	t.Parallel()
	output, _ := runPacklog(t, t.TempDir(), "init", "--replicas", "[::1],[::1],::1")
	requireText(t, output, "clients: [::1]:7421")
}
