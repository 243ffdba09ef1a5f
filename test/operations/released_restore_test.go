package operations_test

import (
	"net/http"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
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
