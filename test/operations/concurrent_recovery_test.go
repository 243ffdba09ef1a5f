package operations_test

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startPausedRecovery returns a recover command that has read the record, and is paused at its call of absentID.
func (d *deployment) startPausedRecovery(absentID config.NodeID) *exec.Cmd {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(d.t, err)
	defer listener.Close()
	cluster, path := *d.cluster, filepath.Join(filepath.Dir(d.getConfigPath()), "paused-"+config.FileName)
	cluster.Replicas = slices.Clone(cluster.Replicas)
	cluster.Replicas[absentID.Index].AdminAddress = listener.Addr().String()
	require.NoError(d.t, cluster.Save(path))
	command := newCommand(d.t.Context(), d.directory, "recover", "--trust-disk", "--config", path)
	require.NoError(d.t, command.Start())
	require.NoError(d.t, listener.SetDeadline(time.Now().Add(waitTimeout)))
	connection, err := listener.Accept()
	require.NoError(d.t, err)
	defer connection.Close()
	require.NoError(d.t, command.Process.Signal(syscall.SIGSTOP))
	return command
}

// The paused command would replace the record with one that lacks the forks of the other.
func TestRecoverRefusesWhileAnotherRunHasItsRecord(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	paused := d.startPausedRecovery(ids[2])
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "another packlog recover is running")
	require.NoError(t, paused.Process.Kill())
	require.ErrorText(t, paused.Wait(), "killed")
	d.forceQuorum(ids[:2]...)
}
