package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// restoreEventLogWithRelease returns a running cluster of thirdReleaseCommit.
func restoreEventLogWithRelease(t *testing.T, archive, backupPath string) *deployment {
	directory := t.TempDir()
	installRelease(t, directory, thirdReleaseCommit)
	d := initializeClusterIn(t, directory, 3, 0, eventLogFlag, "archive_directory="+archive)
	for id, m := range d.machines {
		installRelease(t, m.directory, thirdReleaseCommit)
		output, exitCode := runPacklog(t, m.directory,
			"restore", "--config", config.FileName, "--index", strconv.Itoa(id.Index), backupPath)
		if exitCode != 0 {
			t.Fatalf("restore exited with %d, expected 0:\n%s", exitCode, output)
		}
	}
	for id := range d.machines {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	return d
}

func TestEventLogThatTheReleaseRestoredKeepsItsEventsAndOffsets(t *testing.T) {
	t.Parallel()
	archive, responses, expectedLines := t.TempDir(), map[string]string{}, ""
	d := deployReleasedCluster(t, thirdReleaseCommit, 3, 0, eventLogFlag, "archive_directory="+archive)
	appendWithKey := func(key string) string {
		return d.callEvents(http.StatusOK,
			eventsRequest{credentialName: "sales", key: key, body: `{"events":[{"text":"` + key + `"}]}`})
	}
	stopWithBackup := func() string {
		backupPath := filepath.Join(t.TempDir(), "events.packlog")
		d.runCommand(0, "backup", backupPath)
		d.terminateEveryNode()
		return backupPath
	}
	checkOffsets := func() {
		requireSameOutput(t, d.runCommand(0, "tail"), expectedLines)
		for key, expected := range responses {
			requireSameOutput(t, appendWithKey(key), expected)
		}
	}
	for _, key := range []string{"first", "second"} {
		responses[key] = appendWithKey(key)
		expectedLines += d.runCommand(0, "tail")
		d = restoreEventLogWithRelease(t, archive, stopWithBackup())
	}
	d.terminateEveryNode()
	d.upgradeStoppedCluster()
	d.waitUntilHealthy()
	checkOffsets()
	d = startRestoredEventLog(t, archive, stopWithBackup())
	checkOffsets()
}

func TestKeyFromBeforeAnUntracedRestoreReturnsNoOffset(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployReleasedCluster(t, thirdReleaseCommit, 3, 0, eventLogFlag, "archive_directory="+archive)
	appendWithKey := func(key string) string {
		return d.callEvents(http.StatusOK,
			eventsRequest{credentialName: "admin", key: key, body: `{"events":[{"text":"paid"}]}`})
	}
	historyPrefix := requireSubmatch(t, appendWithKey("earlier"), `"offset":"([0-9a-f]+)-`)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = restoreEventLogWithRelease(t, archive, backupPath)
	expected := appendWithKey("later")
	d.terminateEveryNode()
	paths, err := filepath.Glob(filepath.Join(archive, "*", historyPrefix+"*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	d.upgradeStoppedCluster()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	requireSameOutput(t, d.runCommand(0, "append", "--idempotency-key=earlier", "--json", "paid"),
		`{"sequence":0}`+"\n")
	requireSameOutput(t, d.runCommand(0, "append", "--idempotency-key=earlier", "paid"), "unknown\n")
	requireText(t, appendWithKey("earlier"), `[{"sequence":0}]`)
	requireSameOutput(t, appendWithKey("later"), expected)
}
