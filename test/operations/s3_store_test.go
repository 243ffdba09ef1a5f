package operations_test

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
	"github.com/palomar-seats/packlog/logclient"
)

func TestFailingS3StoreStopsNoSaleAndBlocksNoShutdown(t *testing.T) {
	t.Parallel()
	server := s3test.StartServer(t)
	store, backupURL := server.GetURL("archive/"), server.GetURL("backups/sale.packlog")
	d := deployCluster(t, 3, 0, getArchiveStoresSetting(store))
	load := d.startLoad()
	load.waitForProgress()
	d.runCommand(0, "backup", backupURL)
	requireText(t, d.runCommand(1, "backup", backupURL), "never overwrites")
	var reports []string
	for _, phase := range []struct {
		fault         s3test.Fault
		expectedError string
	}{
		{s3test.RefuseUploads, "space"}, {s3test.NewErrorFault(http.StatusForbidden, "AccessDenied"), "AccessDenied"},
	} {
		server.SetFault(phase.fault)
		d.waitForReplicaStatuses(func(status *replica.Status) bool {
			return strings.Contains(status.ArchiveError, phase.expectedError)
		})
		output, _ := runPacklog(t, d.directory, "status")
		requireText(t, output, phase.expectedError)
		reports = append(reports, output)
		load.waitForProgress()
	}

	server.SetFault(s3test.BlockRequest)
	load.waitForProgress()
	id := config.NewReplicaID(1)
	process := d.machines[id].process
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(waitTimeout, func() { _ = process.Process.Kill() }).Stop()
	require.ErrorText(t, process.Wait(), "exit status 1")
	d.startNode(id)
	load.waitForProgress()
	server.SetFault(nil)
	server.CloseConnections()
	d.waitUntilHealthy()
	load.stopAndVerify()

	expected := d.runCommand(0, "tail")
	d.waitUntilCommitsAreArchived()
	reports = append(reports, d.runCommand(0, "archive", "status", "--json"))
	d.killAllNodes()
	for _, machine := range d.machines {
		reports = append(reports, machine.readLog())
	}
	if text := strings.Join(reports, "\n"); strings.Contains(text, s3test.SecretKey) {
		t.Errorf("the status, the catalog or a log contains the secret key:\n%s", text)
	}
	requireSameOutput(t, d.runCommand(0, "tail", "--archive", server.GetURL(""), expectAnyOpFlag), expected)
	d.runCommand(0, "verify", backupURL, store, expectAnyOpFlag)
	restoreCluster(t, backupURL, "--archive", store).requireRestoredSale(load.getAcknowledgedCounts())
}

func TestEventLogMovesBetweenDirectoriesAndS3(t *testing.T) {
	t.Parallel()
	server := s3test.StartServer(t)
	store, backupURL := t.TempDir(), server.GetURL("events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	d.appendTextEvent("before the backup")
	d.runCommand(0, "backup", backupURL)
	d.appendTextEvent("after the backup")
	expected := d.readEventLog(logclient.Offset{})
	d.terminateEveryNode()
	for index, target := range []string{server.GetURL("first"), t.TempDir(), server.GetURL("second")} {
		d = initializeCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(target))
		for _, id := range d.cluster.GetNodeIDs() {
			d.runCommand(0, "restore", expectAnyOpFlag, backupURL, "--archive", store, "--index",
				strconv.Itoa(id.Index), "--config", d.machines[id].directory+"/"+config.FileName)
		}
		d.startAllNodes()
		if entries := d.readEventLog(logclient.Offset{}); !slices.Equal(entries, expected) {
			t.Fatalf("the events in %s are %v, expected %v", target, entries, expected)
		}
		d.waitForUploader()
		backupURL = server.GetURL(strconv.Itoa(index) + ".packlog")
		d.runCommand(0, "backup", backupURL)
		requireText(t, d.runCommand(0, "archive", "import", store), "new objects")
		d.runCommand(0, "verify", target, expectAnyOpFlag)
		requireText(t, d.runCommand(1, "archive", "remove", target), "still writes the archive "+target)
		d.moveArchiveStore(t.TempDir(), d.cluster.GetNodeIDs()...)
		requireText(t, d.runCommand(0, "archive", "remove", target), "Removed the archive "+target)
		d.killAllNodes()
		store = target
	}
}
