package operations_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	exitCodeDegraded    = 2
	exitCodeUnavailable = 3
)

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 5, 2)
	load := d.startLoad()
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		load.waitForProgress()
		requireText(t, d.runCommand(exitCodeDegraded, "status"), id.String()+" gives no status")
		d.startNode(id)
		d.waitUntilHealthy()
		if log := d.machines[id].readLog(); strings.Contains(log, "stopping with") {
			t.Errorf("%s did not stop gracefully", id)
		}
	}
	load.stopAndVerify()
}

func TestTransferPrimary(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	oldPrimary := d.waitForPrimary()[0]
	requireText(t, d.runCommand(0, "transfer-primary"), "moved from "+oldPrimary.String())
	load.stopAndVerify()
}

// changeHost gives a replica a new host in the operator's cluster file.
func (d *deployment) changeHost(id config.NodeID) {
	oldHost, _, _ := net.SplitHostPort(d.cluster.Replicas[id.Index].PeerAddress)
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.getConfigPath(),
		[]byte(strings.ReplaceAll(string(content), oldHost+":", allocateHost()+":")), 0o600))
	d.loadCluster()
}

func TestEveryReplicaRestartsAtANewAddress(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
		d.changeHost(id)
	}
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, id := range ids {
		d.startNode(id)
	}
	load.stopAndVerify()
}

func TestReplicaRejoinsWhileClientsExceedTheConnectionLimit(t *testing.T) {
	t.Parallel()
	t.Run("TCP", func(t *testing.T) { rejoinAtConnectionLimit(t, client.TransportTCP, 1) })
	t.Run("default transport", func(t *testing.T) { rejoinAtConnectionLimit(t, client.Config{}.Transport, 2) })
}

// waitForConnectionLimits waits until every replica votes, and the only problems are connection limits of ids.
// Each of those must be at its limit of TCP clients, where it refuses clients of every transport.
func (d *deployment) waitForConnectionLimits(limit int, ids ...config.NodeID) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		status, explainedCount := d.getStatus(), 0
		problems := strings.Join(status.Problems, "\n")
		for _, id := range ids {
			prefix := fmt.Sprintf("%s refuses new clients at its limit of %d ", id, limit)
			if !strings.Contains(problems, prefix+"client connections") {
				return fmt.Errorf("the problems are %q, expected the connection limit of %s", status.Problems, id)
			}
			explainedCount += strings.Count(problems, prefix)
		}
		if status.VoterCount != len(d.cluster.Replicas) || len(status.Problems) != explainedCount {
			return fmt.Errorf("%d replicas vote, with the problems %q", status.VoterCount, status.Problems)
		}
		return nil
	})
}

// rejoinAtConnectionLimit overloads transportCount transports, to each of which the limit applies.
func rejoinAtConnectionLimit(t *testing.T, transport client.Transport, transportCount int) {
	t.Parallel()
	const connectionLimit = 4
	d := deployCluster(t, 3, 0, "gateway.max_connection_count="+strconv.Itoa(connectionLimit))
	backup := d.waitForPrimary()[1]
	d.killNode(backup)
	// The clients that are refused keep reconnecting, also to the restarted replica.
	for range 5 * connectionLimit * transportCount {
		clientConfig := d.getClientConfig("sales")
		clientConfig.Transport = transport
		session, err := client.New(clientConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = session.Shutdown(t.Context()) })
		session.SubmitAsync(t.Context(), reservation.NewLookupShow(loadShow))
	}
	waitUntil(t, func() error {
		adminClient := admin.NewClient(d.cluster, d.loadCredential("admin"))
		defer adminClient.Close()
		status, err := adminClient.GetStatus(t.Context(), d.waitForPrimary()[0])
		if err == nil && status.Gateway.ConnectionCount < connectionLimit {
			return fmt.Errorf("the primary has %d clients, expected %d", status.Gateway.ConnectionCount,
				connectionLimit)
		}
		return err
	})
	d.startNode(backup)
	d.waitForConnectionLimits(connectionLimit, d.cluster.GetNodeIDs()...)
	d.compareStateHashes()
}

func TestLostMachineIsReplacedAtNewAddress(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	lost := d.waitForPrimary()[0]
	d.powerOffMachine(lost)
	load.waitForProgress()

	d.changeHost(lost)
	d.runCommand(0, "credentials", "renew", lost.String(), "--revoke-old")
	d.provisionMachine(lost)
	d.copyFiles(d.cluster.GetNodeIDs()...)
	d.startNode(lost)
	d.waitUntilHealthy()

	// The new machine must count toward the majority, and the gateway must reach it.
	for d.waitForPrimary()[0] != lost {
		d.runCommand(0, "transfer-primary")
	}
	d.killNode(d.waitForPrimary()[1])
	load.stopAndVerify()
}

func TestLostMajorityAcknowledgesNothingUntilOneReplicaRestarts(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	probe := d.connectClient("sales")
	ids := d.waitForPrimary()
	d.killNode(ids[1])
	d.killNode(ids[2])

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	seats, id := reservation.Seats{Show: loadShow + 1, Quantity: 1}, reservation.NewID()
	results, err := probe.Submit(ctx, reservation.NewHold(seats, id, id, 0))
	if !errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrNotApplied) {
		t.Fatalf("a request without a majority returned %v, %v", results, err)
	}
	requireText(t, d.runCommand(exitCodeUnavailable, "status"), "No majority")

	d.startNode(ids[2])
	load.stopAndVerify()
}

func TestTrustDiskIsRefusedForAnUnconfirmedDisk(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.killNode(id)
	}
	d.startNode(ids[0])
	d.waitForStatusText(exitCodeUnavailable, "unconfirmed")
	requireText(t, d.runCommand(1, "recover", "--trust-disk", "--index", strconv.Itoa(ids[0].Index)),
		"1 of the 2 replicas that a majority needs")
}

func TestTrustDiskEndsBlockedRecovery(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	ids := d.waitForPrimary()
	rebooted, rebootedIndex := ids[1], strconv.Itoa(ids[1].Index)
	requireText(t, d.runCommand(1, "recover", "--trust-disk", "--index", rebootedIndex), "refusing to trust a disk")

	d.powerOffMachine(ids[0])
	load.waitForProgress()
	d.powerOffMachine(rebooted)
	d.startNode(rebooted)
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("%s cannot be verified without %s", rebooted, ids[0]))
	requireText(t, d.runCommand(1, "recover", "--index", rebootedIndex), "pass --trust-disk")
	load.expectsFork.Store(true)
	d.runCommand(0, "recover", "--trust-disk", "--no-old-disk", "--index", rebootedIndex)
	load.stopAndVerify()
}

func TestClusterStartsByItselfAfterEveryMachineReboots(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	for _, id := range d.cluster.GetNodeIDs() {
		d.powerOffMachine(id)
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	load.stopAndVerify()
}

func TestOldDiskDoesNotVoteUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	stale, snapshotDirectory := d.waitForPrimary()[1], filepath.Join(t.TempDir(), "snapshot")
	d.terminateNode(stale)
	require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(d.getDataDirectory(stale))))
	d.startNode(stale)
	d.waitUntilHealthy()

	// From here on, only stale and current have the acknowledged requests.
	current, lagging := config.NewReplicaID((stale.Index+1)%3), config.NewReplicaID((stale.Index+2)%3)
	d.killNode(lagging)
	load.waitForProgress()
	d.killNode(current)
	d.killNode(stale)
	require.NoError(t, errors.Join(os.RemoveAll(d.getDataDirectory(stale)),
		os.Rename(snapshotDirectory, d.getDataDirectory(stale))))
	d.startNode(stale)
	d.startNode(lagging)
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("%s cannot be verified without %s", stale, current))

	d.startNode(current)
	d.waitUntilHealthy()
	load.stopAndVerify()
}

func TestReplicaBackOnItsFormerMachineDoesNotVoteUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	moved, formerDirectory := d.waitForPrimary()[1], filepath.Join(t.TempDir(), "former")
	watermarkPath := storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, d.cluster.ClusterID, moved.Index)
	d.terminateNode(moved)
	formerWatermark, err := os.ReadFile(watermarkPath)
	require.NoError(t, errors.Join(err, os.Remove(watermarkPath),
		os.CopyFS(formerDirectory, os.DirFS(d.getDataDirectory(moved)))))
	d.startNode(moved)
	d.waitUntilHealthy()

	// From here on, only moved and current have the acknowledged requests.
	current, lagging := config.NewReplicaID((moved.Index+1)%3), config.NewReplicaID((moved.Index+2)%3)
	d.killNode(lagging)
	load.waitForProgress()
	d.killNode(current)
	d.killNode(moved)
	require.NoError(t, errors.Join(os.RemoveAll(d.getDataDirectory(moved)),
		os.Rename(formerDirectory, d.getDataDirectory(moved)),
		os.WriteFile(watermarkPath, formerWatermark, 0o600)))
	d.startNode(moved)
	d.startNode(lagging)
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("replicas [%d] have not replied", current.Index))

	d.startNode(current)
	d.waitUntilHealthy()
	load.stopAndVerify()
}

func TestErasedReplicaCatchesUp(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	d.compareStateHashes()
	for _, id := range d.waitForPrimary() {
		d.terminateNode(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
		load.waitForProgress()
		d.startNode(id)
		d.waitUntilHealthy()
	}
	load.stopAndVerify()
}

func TestMajorityOfEmptyDisksNeedsConfirmation(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	// Requests that only the two erased replicas had synced would be lost.
	load.stopAndVerify()
	ids := d.waitForPrimary()
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	}
	d.startNode(ids[0])
	d.startNode(ids[1])
	d.waitForStatusText(exitCodeUnavailable, "a majority of the disks is empty")
	d.runCommand(0, "recover", "--trust-disk", "--index", strconv.Itoa(ids[2].Index))
	d.waitUntilHealthy()
	load.verifySeats()
}

func TestDamagedFilesAreRepairedFromPeers(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	d.compareStateHashes()
	for index, pattern := range []string{"log-*", "checkpoint-*", "*"} {
		id := config.NewReplicaID(index)
		load.waitForProgress()
		d.killNode(id)
		paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no file matches %s (error %v)", pattern, err)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for offset := 100; offset < len(content); offset += 1000 {
				content[offset] ^= 1
			}
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		d.startNode(id)
		d.waitUntilHealthy()
	}
	load.stopAndVerify()
}

func TestReplicaRefusesDirectoryThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	id, other := config.NewReplicaID(1), config.NewReplicaID(2)
	requireRefusal := func(expectedText string, extraArguments ...string) {
		t.Helper()
		output, exitCode := runPacklog(t, d.machines[id].directory, append(getNodeArguments(id), extraArguments...)...)
		requireText(t, output, expectedText)
		if exitCode != 1 {
			t.Fatalf("the exit code is %d, expected 1", exitCode)
		}
	}
	requireRefusal("locked by another process")
	d.terminateNode(id)
	requireRefusal("configuration", "--set", "limits.max_session_count=5000")
	otherCluster := &config.Cluster{ClusterID: wire.NewClusterID()}
	t.Cleanup(func() { require.NoError(t, server.DeleteWatermark(otherCluster, id.Index)) })
	requireRefusal(d.cluster.ClusterID.String(), "--set", "cluster_id="+otherCluster.ClusterID.String())
	foreignDirectory := t.TempDir()
	d.terminateNode(other)
	require.NoError(t, os.Symlink(d.getDataDirectory(other), filepath.Join(foreignDirectory, id.String())))
	requireRefusal("replica 2", "--set", "data_directory="+foreignDirectory)

	d.startNode(id)
	d.startNode(other)
	load.stopAndVerify()
}
