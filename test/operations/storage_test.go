package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/seccomptest"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// waitForReplicaStatuses polls without logging an op, unlike "packlog status".
func (d *deployment) waitForReplicaStatuses(isExpected func(*replica.Status) bool) {
	d.t.Helper()
	var credential *credentials.Client
	if d.cluster.CredentialsDirectory != "" {
		credential = d.loadCredential(credentials.AdminClientName)
	}
	adminClient := admin.NewClient(d.cluster, credential)
	defer adminClient.Close()
	for index := range d.cluster.Replicas {
		waitUntil(d.t, func() error {
			status, err := adminClient.GetStatus(d.t.Context(), config.NewReplicaID(index))
			if err == nil && (status.Replica == nil || !isExpected(status.Replica)) {
				return fmt.Errorf("replica %d has status %+v", index, status.Replica)
			}
			return err
		})
	}
}

// startAndBootstrap does not wait until the cluster is healthy.
func (d *deployment) startAndBootstrap() {
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.runCommand(0, "bootstrap")
}

func (d *deployment) killAllNodes() {
	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
	}
}

func isFullyArchived(status *replica.Status) bool {
	return status.ArchivedOp == status.HeadOp && status.ArchiveError == "" && status.ArchiveLagSeconds == 0
}

func TestRestoreHasTheLastSaleOfAnIdleClusterAndNamesThePausedSales(t *testing.T) {
	t.Parallel()
	// The archive cannot be created at first, because its parent is a file.
	volume, backupPath := filepath.Join(t.TempDir(), "volume"), filepath.Join(t.TempDir(), "sale.packlog")
	require.NoError(t, os.WriteFile(volume, nil, 0o600))
	archiveSetting := "archive_directory=" + filepath.Join(volume, "archive")
	d := initializeCluster(t, 3, 0, archiveSetting)
	d.startAndBootstrap()
	session := d.connectClient("admin")
	_, err := session.ApplyAll(t.Context(),
		reservation.NewCreateShow(7, 0), reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10),
		reservation.NewCreateShow(2, 0), reservation.NewSetSaleState(2, reservation.SalePaused))
	require.NoError(t, err)
	d.runCommand(0, "backup", backupPath)
	d.waitForReplicaStatuses(func(status *replica.Status) bool {
		return strings.Contains(status.ArchiveError, "not a directory") && status.ArchiveLagSeconds > 0
	})
	require.NoError(t, os.Remove(volume))

	seats, id := reservation.Seats{Show: 1, Seat: 3, Quantity: 1}, reservation.NewID()
	for _, event := range []reservation.Event{reservation.NewHold(seats, id, id, 900),
		reservation.NewConfirm(seats, id)} {
		_, err = session.ApplyAll(t.Context(), event)
		require.NoError(t, err)
	}
	d.waitForReplicaStatuses(isFullyArchived)
	d.killAllNodes()

	restored := initializeCluster(t, 3, 0, archiveSetting)
	var output string
	for _, id := range restored.cluster.GetNodeIDs() {
		output = restored.runCommand(0, "restore", expectAnyOpFlag, backupPath, "--index", strconv.Itoa(id.Index),
			"--config", filepath.Join(restored.machines[id].directory, config.FileName))
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	requireText(t, restored.runCommand(0, "lookup", "--reservation", id.String()), "sold")
	list, err := os.ReadFile(filepath.Join(restored.getDataDirectory(config.NewReplicaID(0)),
		inventory.PausedShowsFileName))
	require.NoError(t, err)
	requireText(t, output, "--show "+string(list))
	restored.runCommand(0, strings.Fields(regexp.MustCompile("sale open --show .*").FindString(output))...)
	for show, expectedState := range map[string]string{"1": "open", "2": "paused", "7": "open"} {
		requireText(t, restored.runCommand(0, "lookup", "--show", show, "--json"), strconv.Quote(expectedState))
	}
}

func TestLowerRetentionFreesSpaceOnAnIdleCluster(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1GiB")
	session := d.connectClient("admin")
	// Each op takes a block of 4 KiB. Slow execution causes a checkpoint, after which the count starts again.
	var lastShow uint32
	var headOp, checkpointOp uint64
	for headOp <= checkpointOp+400 {
		for range 400 {
			lastShow++
			_, err := session.ApplyAll(t.Context(), reservation.NewCreateShow(lastShow, 0))
			require.NoError(t, err)
		}
		headOp = uint64(lastShow) + 1
		d.waitForReplicaStatuses(func(status *replica.Status) bool {
			checkpointOp = max(checkpointOp, status.CheckpointOp)
			return status.HeadOp >= headOp
		})
	}
	d.killAllNodes()
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	content = []byte(strings.Replace(string(content), "retention_bytes = '1GiB'", "retention_bytes = '1MiB'", 1))
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.OldestOp > checkpointOp+1 })
}

// The test is not parallel: its thread exits with it, and Pdeathsig then kills the nodes that other tests
// have started from that thread.
func TestClusterServesUnderARestrictiveSeccompProfile(t *testing.T) {
	d := initializeCluster(t, 3, 0, "archive_directory="+t.TempDir())
	seccomptest.RefuseSystemCalls(t, unix.EPERM,
		unix.SYS_IO_SETUP, unix.SYS_IO_URING_SETUP, unix.SYS_PWRITEV2, unix.SYS_EPOLL_PWAIT2, unix.SYS_FALLOCATE,
		unix.SYS_SCHED_SETAFFINITY, unix.SYS_SETPRIORITY, unix.SYS_MLOCK, unix.SYS_MEMFD_CREATE, unix.SYS_MEMBARRIER)
	d.startAndBootstrap()
	d.startLoad().stopAndVerify()
	d.waitForReplicaStatuses(isFullyArchived)
	requireText(t, d.machines[config.NewReplicaID(0)].readLog(), "no AIO")
}
