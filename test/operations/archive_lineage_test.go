package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (d *deployment) terminateEveryNode() {
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
	}
}

// appendTextEvent returns the offset of the event.
func (d *deployment) appendTextEvent(text string) string {
	return regexp.MustCompile("[0-9a-f]{8}-[0-9]+-[0-9]+").FindString(d.runCommand(0, "append", text))
}

func startRestoredEventLog(t *testing.T, archiveDirectory string, restoreArguments ...string) *deployment {
	d := initializeCluster(t, 3, 0, eventLogFlag, "archive_directory="+archiveDirectory)
	for _, id := range d.cluster.GetNodeIDs() {
		arguments := append([]string{"restore", "--config", config.FileName, "--index", strconv.Itoa(id.Index)},
			addExpectedEnd(restoreArguments)...)
		if output, exitCode := runPacklog(t, d.machines[id].directory, arguments...); exitCode != 0 {
			t.Fatalf("restore exited with %d, expected 0:\n%s", exitCode, output)
		}
		d.startNode(id)
	}
	d.waitUntilHealthy()
	return d
}

func TestSecondRestoreKeepsTheEventsOfTheRestoredCluster(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	keptOffset, discardedOffset := first.appendTextEvent("kept"), first.appendTextEvent("mistake")
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", keptOffset)
	secondOffset := second.appendTextEvent("second")
	second.terminateEveryNode()

	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--from", secondOffset, expectAnyOpFlag),
		"second")
	output := second.runCommand(1, "tail", "--archive", archive, "--from", keptOffset, expectAnyOpFlag)
	if !strings.Contains(output, "kept") || strings.Contains(output, "mistake") {
		t.Errorf("expected only the restored event in:\n%s", output)
	}
	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--from", discardedOffset, expectAnyOpFlag),
		"mistake")
	requireSameOutput(t, second.runCommand(1, "tail", "--archive", archive, expectAnyOpFlag), output)
	keptLine := strings.SplitAfter(output, "\n")[0]
	requireSameOutput(t,
		second.runCommand(0, "tail", "--archive", archive, "--to-op", keptOffset), keptLine)

	requireText(t, second.runCommand(1, "verify", expectAnyOpFlag, backupPath, archive), "is followed by")
	output = initializeCluster(t, 3, 0, eventLogFlag).runCommand(1, "restore", backupPath, "--archive", archive)
	requireText(t, output, "is followed by")
	historyID := regexp.MustCompile("--history ([0-9a-f]{32})").FindStringSubmatch(output)[1]
	third := startRestoredEventLog(t, archive, backupPath, "--history", historyID)
	requireText(t, third.runCommand(0, "tail", "--from", third.appendTextEvent("third")), `"sequence":2,`)
}

func TestKeyedAppendKeepsItsOffsetAcrossRestores(t *testing.T) {
	t.Parallel()
	archive, responses := t.TempDir(), map[string]string{}
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	appendWithKey := func(key string) string {
		return d.callEvents(http.StatusOK,
			eventsRequest{credentialName: "sales", key: key, body: `{"events":[{"text":"paid"}]}`})
	}
	for _, newKey := range []string{"first", "second"} {
		responses[newKey] = appendWithKey(newKey)
		backupPath := filepath.Join(t.TempDir(), "events.packlog")
		d.runCommand(0, "backup", backupPath)
		d.terminateEveryNode()
		d = startRestoredEventLog(t, archive, backupPath)
		for key, expected := range responses {
			requireText(t, appendWithKey(key), expected)
		}
	}
}

func TestRestoreRefusesAnArchiveThatTheClusterHasLeft(t *testing.T) {
	t.Parallel()
	archive, backupPath := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "sale.packlog")
	d, oldArchive := deployCluster(t, 3, 0, "archive_directory="+archive), t.TempDir()
	d.runCommand(0, "backup", backupPath)
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		require.NoError(t, os.Rename(filepath.Join(archive, id.String()), filepath.Join(oldArchive, id.String())))
		d.runCommand(0, "archive", "remove", filepath.Join(archive, id.String()))
		d.startNode(id)
		d.waitUntilHealthy()
	}
	expectedEnd := "--expect-through=" + time.Now().Format(time.RFC3339Nano)
	d.compareStateHashes() // It logs an op.
	d.terminateEveryNode()
	restored := initializeCluster(t, 3, 0)
	requireText(t, restored.runCommand(1, "restore", backupPath, "--archive", oldArchive), "pass --expect-through")
	requireText(t, restored.runCommand(1, "restore", backupPath, expectedEnd, "--archive", oldArchive),
		"before the expected time")
	restored.runCommand(0, "restore", backupPath, expectedEnd, "--archive", oldArchive, "--archive", archive)
}

func TestTailRefusesTheArchiveOfAnotherApplication(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	deployCluster(t, 3, 0, "archive_directory="+archive).terminateEveryNode()
	requireText(t, initializeCluster(t, 3, 0, eventLogFlag).runCommand(1, "tail", "--archive", archive),
		"another application")
}

func TestStopFailsIfCommittedOpsAreNotArchived(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory=archive")
	primary := d.machines[d.waitForPrimary()[0]]
	path := filepath.Join(primary.directory, "archive")
	waitUntil(t, func() error { // The replica creates a missing directory.
		_ = os.RemoveAll(path)
		return os.WriteFile(path, nil, 0o600)
	})
	d.appendTextEvent("unarchived")
	require.NoError(t, primary.process.Process.Signal(syscall.SIGTERM))
	require.ErrorText(t, primary.process.Wait(), "exit status 1")
	requireText(t, primary.readLog(), "committed ops are not archived")
}

func TestRestoredEventLogServesEarlierEvents(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.appendTextEvent("earlier")
	first.runCommand(0, "backup", backupPath)
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath)
	offset := second.appendTextEvent("later")
	output := second.runCommand(0, "tail")
	if !strings.Contains(output, "earlier") {
		t.Errorf("tail omits the event from before the restore:\n%s", output)
	}
	second.terminateEveryNode()
	requireSameOutput(t, second.runCommand(0, "tail", "--archive", archive, "--expect-through", offset), output)
	requireText(t, second.runCommand(1, "tail", "--archive", archive), "may continue elsewhere")
	requireText(t, second.runCommand(1, "tail", "--archive", archive, "--expect-through", offset[:8]+"-1000000-0"),
		"ends before")
}

func TestTailNeedsAConfirmationForAnArchiveThatNamesNoApplication(t *testing.T) {
	t.Parallel()
	const fixture = "../formats/testdata/v3-eventlog"
	arguments := []string{"tail", "--config", config.FileName, expectAnyOpFlag, "--archive"}
	output, exitCode := runPacklog(t, fixture, append(arguments, "../v3/archive")...) // It is of ticketing.
	if exitCode != 1 || strings.Contains(output, "sequence") || !strings.Contains(output, "--trust-cluster-file") {
		t.Errorf("tail exited with %d, expected a refusal:\n%s", exitCode, output)
	}
	output, exitCode = runPacklog(t, fixture, append(arguments, "archive", "--trust-cluster-file")...)
	if exitCode != 0 || !strings.Contains(output, `"sequence":0`) {
		t.Errorf("tail exited with %d, expected the events:\n%s", exitCode, output)
	}
}
