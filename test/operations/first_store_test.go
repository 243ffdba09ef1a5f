package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// editMachineFile replaces the lines of the cluster file of id that match pattern.
func (d *deployment) editMachineFile(id config.NodeID, pattern, replacement string) {
	path := filepath.Join(d.machines[id].directory, config.FileName)
	content, err := os.ReadFile(path)
	require.NoError(d.t, err)
	content = regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement))
	require.NoError(d.t, os.WriteFile(path, content, 0o600))
}

// addStoreBesideSilentReplica stops replica-2, which has the given retention, once the others have recycled the first
// hold. It then gives all replicas their first store, and returns the offset of that hold.
func addStoreBesideSilentReplica(t *testing.T, retention string) (d *deployment, firstOffset string) {
	d = deployCluster(t, 3, 0, "retention_bytes=1MiB")
	ids, store := d.getReplicaIDs(), t.TempDir()
	d.terminateNode(ids[2])
	d.editMachineFile(ids[2], `(?m)^retention_bytes.*`, "retention_bytes = '"+retention+"'")
	d.startNode(ids[2])
	d.waitUntilHealthy()
	cycler := d.newSeatCycler()
	cycler.cycleUntil(func() bool { return cycler.changeCount > 0 })
	firstOffset = requireSubmatch(t, d.runCommand(0, "tail", fromOldestFlag), `"offset":"([^"]+)"`)
	cycler.cycleUntil(func() bool {
		recycledCount := 0
		for _, node := range d.getStatus().Replicas {
			if node.Status != nil && node.Status.Replica.HasRecycledLog && node.Status.Replica.OldestOp > 100 {
				recycledCount++
			}
		}
		return recycledCount == 3 || recycledCount == 2 && retention != "1MiB"
	})
	d.waitUntilCommitsAreExecuted()
	for _, id := range ids {
		d.editMachineFile(id, `(?m)^retention_bytes`, getArchiveStoresSetting(store)+"\n$0")
	}
	d.terminateNode(ids[2])
	for _, id := range ids[:2] {
		d.terminateNode(id)
		d.startNode(id)
		d.waitForPrimary()
	}
	output := d.waitForArchiveStatusText("Archive of replica-1")
	if strings.Contains(output, "Accepted loss") {
		t.Fatalf("a loss is accepted while replica-2 is silent:\n%s", output)
	}
	requireText(t, d.runCommand(1, "archive", "accept-loss", "1-50"), "replica-2")
	return d, firstOffset
}

func (d *deployment) waitForArchiveStatusText(expectedText string) (output string) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		if output, _ = runPacklog(d.t, d.directory, "archive", "status"); !strings.Contains(output, expectedText) {
			return fmt.Errorf("the archive's status lacks %q:\n%s", expectedText, output)
		}
		return nil
	})
	return output
}

func TestFirstStoreGetsTheOpsOfASilentLongerLog(t *testing.T) {
	t.Parallel()
	d, firstOffset := addStoreBesideSilentReplica(t, "1GiB")
	d.startNode(config.NewReplicaID(2))
	if output := d.waitForArchiveStatusText("Missing ops: none"); strings.Contains(output, "Accepted loss") {
		t.Fatalf("a loss is accepted, although replica-2 has every op:\n%s", output)
	}
	store := requireSubmatch(t, d.waitForArchiveStatusText("Archive of replica-2"), `replica-2: (\S+)`)
	waitUntil(t, func() error {
		output, exitCode := runPacklog(t, d.directory, "tail", "--archive", store, "--to-op", firstOffset)
		if exitCode != 0 || !strings.Contains(output, firstOffset) {
			return fmt.Errorf("tail exits with %d, expected 0 and offset %s: %.500s", exitCode, firstOffset, output)
		}
		return nil
	})
}

func TestFirstStoreGivesUpRecycledOpsOnceEveryReplicaAnswers(t *testing.T) {
	t.Parallel()
	d, _ := addStoreBesideSilentReplica(t, "1MiB")
	d.startNode(config.NewReplicaID(2))
	d.waitForArchiveStatusText("Accepted loss: 1-")
	d.waitForArchiveStatusText("Missing ops: none")
}
