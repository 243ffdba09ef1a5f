package operations_test

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestLostListFailsWithoutTheFormerMachinesOfMovedReplicas(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	d.appendTextEvent("kept")
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	d.terminateNode(ids[2])
	d.appendTextEvent("acknowledged")
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		d.provisionMachine(id)
	}
	d.forceQuorum(ids...)
	d.waitUntilHealthy()
	requireText(t, d.runCommand(1, "tail", "--lost"), "a former machine")
}

func TestLostListIsCompleteIfTheVotersHaveKeptTheirLogs(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	d.addLearner()
	d.changeMembers("remove", "3")
	d.appendTextEvent("kept")
	ids := d.getReplicaIDs()[:3]
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	for _, id := range ids[:2] {
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "replica-0, replica-1 cannot be verified without replica-2")
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--no-old-disk"), "has begun")
	for _, id := range ids[:2] {
		d.killNode(id)
		d.startNode(id)
	}
	if output := d.runCommand(0, "tail", "--lost"); strings.TrimSpace(output) != "" {
		t.Fatalf("the list is %q, expected none", output)
	}
}

// startTruncatingProxy returns the address of a proxy that closes the first long responses of target.
func startTruncatingProxy(t *testing.T, target string) string {
	const maxByteCount, truncationCount = 12 << 10, 8
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var longCount atomic.Int64
	forward := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(upstream, downstream)
			_ = upstream.Close()
		}()
		if _, err := io.CopyN(downstream, upstream, maxByteCount); err == nil && longCount.Add(1) > truncationCount {
			_, _ = io.Copy(downstream, upstream)
		}
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go forward(connection)
		}
	}()
	return listener.Addr().String()
}

func TestLostListRepeatsAnInterruptedDownload(t *testing.T) {
	t.Parallel()
	d, _, ids := crashOnlyBackupUnderLoad(t)
	d.loseMachine(ids[0])
	d.forceQuorum(ids[0], ids[2])
	d.startNode(ids[1])
	d.waitUntilFenced(ids[1:2])
	expected := d.runCommand(0, "tail", "--lost", "--no-old-disk")
	cluster, path := *d.cluster, filepath.Join(t.TempDir(), config.FileName)
	cluster.Replicas = slices.Clone(cluster.Replicas)
	address := &cluster.Replicas[ids[1].Index].AdminAddress
	*address = startTruncatingProxy(t, *address)
	require.NoError(t, cluster.Save(path))
	requireSameOutput(t, d.runCommand(0, "tail", "--lost", "--no-old-disk", "--config", path), expected)
}

// The refilled disks have only copied the last ops of the surviving one, which does not commit them.
func TestLostListHasTheUnconfirmedOpsOfARefilledMajority(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	west := d.cluster.GetNodeIDs()[3:]
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	voters := slices.DeleteFunc(d.waitForPrimary(), func(id config.NodeID) bool { return !slices.Contains(east, id) })
	for _, id := range west {
		d.killNode(id)
	}
	d.loseMachine(voters[2])
	requireHoldStatus(t, d.connectToReplicas(voters[:2]), 1, reservation.StatusOK)
	d.loseMachine(voters[1])
	d.powerOffMachine(voters[0])
	for _, id := range east {
		d.startNode(id)
	}
	waitUntil(t, func() error {
		reports := d.getStatus().Replicas
		for _, id := range voters {
			status, survivor := reports[id.Index].Status, reports[voters[0].Index].Status
			if status == nil || survivor == nil || status.Replica.HeadOp != survivor.Replica.HeadOp {
				return fmt.Errorf("%s lacks the log of %s", id, voters[0])
			}
		}
		return nil
	})
	d.signalNodes(east, syscall.SIGSTOP)
	for _, id := range west {
		d.startNode(id)
	}
	d.runCommand(0, "recover", "--promote-region", "west")
	d.signalNodes(east, syscall.SIGCONT)
	d.waitUntilFenced(east)
	output := d.runCommand(1, "tail", "--lost", "--no-old-disk")
	requireText(t, output, "too few voters")
	if count := strings.Count(output, `"seat_index":1,"state":"held"`); count != 1 {
		t.Fatalf("the list has the hold %d times, expected 1: %s", count, output)
	}
}
