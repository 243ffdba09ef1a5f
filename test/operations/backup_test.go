package operations_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const exitCodeCorrupt = 2

// expectAnyOpFlag is for tests that check the restored data themselves.
const expectAnyOpFlag = "--expect-through=1"

// fromOldestFlag is for tests whose first changes may be gone.
const fromOldestFlag = "--from=oldest"

func addExpectedEnd(restoreArguments []string) []string {
	for _, name := range []string{"--to-op", "--to-time", "--expect-through"} {
		if slices.Contains(restoreArguments, name) {
			return restoreArguments
		}
	}
	return append(slices.Clip(restoreArguments), expectAnyOpFlag)
}

func (l *load) getAcknowledgedCounts() (counts [loadClientCount]uint32) {
	for section := range counts {
		counts[section] = l.acknowledgedCount[section].Load()
	}
	return counts
}

// restoreCluster follows docs/guide/backup.md: it restores each replica on its own machine and starts it.
func restoreCluster(t *testing.T, restoreArguments ...string) *deployment {
	return restoreReplicas(initializeCluster(t, 3, 0), restoreArguments...)
}

// restoreReplicas takes the result of initializeCluster, and returns it once it is healthy.
func restoreReplicas(d *deployment, restoreArguments ...string) *deployment {
	t := d.t
	var stateHashes []string
	for _, id := range d.cluster.GetNodeIDs() {
		arguments := append([]string{"restore", "--config", config.FileName, "--index", strconv.Itoa(id.Index)},
			addExpectedEnd(restoreArguments)...)
		output, exitCode := runPacklog(t, d.machines[id].directory, arguments...)
		stateHashes = append(stateHashes, regexp.MustCompile("State hash: .*").FindString(output))
		if exitCode != 0 || stateHashes[id.Index] != stateHashes[0] {
			t.Fatalf("restore exited with %d, expected 0 and %q:\n%s", exitCode, stateHashes[0], output)
		}
		d.startNode(id)
	}
	d.waitUntilHealthy()
	return d
}

// requireRestoredSale checks the held seats, and that the sale is paused until it is reopened.
func (d *deployment) requireRestoredSale(minCounts [loadClientCount]uint32) {
	t, session := d.t, d.connectClient("sales")
	for section, minCount := range minCounts {
		availability, err := session.GetAvailability(t.Context(), loadShow, uint32(section))
		require.NoError(t, err)
		if availability.Held < minCount {
			t.Errorf("section %d has %d held seats, expected at least %d", section, availability.Held, minCount)
		}
	}
	seats, id := reservation.Seats{Show: loadShow, Seat: loadSeatsPerSection - 1, Quantity: 1}, reservation.NewID()
	_, err := session.Hold(t.Context(), seats, id, id, 60)
	if client.GetRejectionStatus(err) != reservation.StatusSalePaused {
		t.Fatalf("error of a hold is %v, expected a paused sale", err)
	}
	d.runCommand(0, "sale", "open", "--show", strconv.Itoa(loadShow))
	_, err = session.Hold(t.Context(), seats, id, id, 60)
	require.NoError(t, err)
	d.compareStateHashes()
}

func TestBackupUnderLoadAndRestore(t *testing.T) {
	t.Parallel()
	archiveDirectory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "sale.packlog")
	d := deployCluster(t, 3, 0, "archive_directory="+archiveDirectory, "replica.checkpoint_interval_bytes=64KiB")
	load := d.startLoad()
	d.compareStateHashes()
	load.waitForProgress()
	countsBeforeBackup := load.getAcknowledgedCounts()
	d.runCommand(0, "backup", backupPath)
	requireText(t, d.runCommand(1, "backup", backupPath), "never overwrites")
	requireText(t, d.runCommand(1, "backup", backupPath+"2", "--credential", d.getCredentialPath("sales")),
		"may not call")
	load.stopAndVerify()

	// A replica archives the rest of its committed log when it stops.
	replica := d.waitForPrimary()[1]
	requireText(t, d.runCommand(1, "verify", d.getDataDirectory(replica)), "stop the replica")
	for _, id := range d.cluster.GetNodeIDs() {
		if id != replica {
			d.terminateNode(id)
		}
	}
	requireText(t, d.runCommand(1, "backup", backupPath+"2"), "--allow-stale")
	requireText(t, d.runCommand(0, "backup", backupPath+"2", "--allow-stale"), "may be missing")
	d.terminateNode(replica)
	requireText(t, d.runCommand(0, "verify", expectAnyOpFlag, backupPath, archiveDirectory,
		d.getDataDirectory(replica)), "archive of history")
	requireText(t, d.runCommand(1, "restore", backupPath), "create a new cluster")

	restoreCluster(t, backupPath, "--no-archive").requireRestoredSale(countsBeforeBackup)
	restoreCluster(t, backupPath, "--archive", archiveDirectory).requireRestoredSale(load.getAcknowledgedCounts())

	require.NoError(t, os.Truncate(backupPath, 1000))
	requireText(t, d.runCommand(exitCodeCorrupt, "verify", backupPath), "truncated")
}
