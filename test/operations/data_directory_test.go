package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSecondBootstrapIsRefusedByTheRecordOfAReplica(t *testing.T) {
	t.Parallel()
	source, backupPath := deployCluster(t, 3, 0), filepath.Join(t.TempDir(), "backup")
	source.runCommand(0, "backup", backupPath)
	restored := initializeCluster(t, 3, 0)
	for _, id := range restored.getReplicaIDs() {
		arguments := []string{"restore", "--config", config.FileName, "--index", strconv.Itoa(id.Index), backupPath}
		if output, exitCode := runPacklog(t, restored.machines[id].directory, arguments...); exitCode != 0 {
			t.Fatalf("restore exited with %d, expected 0:\n%s", exitCode, output)
		}
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	for _, d := range []*deployment{source, restored} {
		d.unmountVolumes()
		d.rebootMachines(d.getReplicaIDs()...)
		d.removeOperatorFiles(bootstrapRecordPattern)
		d.requireRefusedBootstrap("replica-0 has the file")
	}
}

func TestBootstrapWithoutAnyTraceBeginsASecondHistory(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	firstID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	d.eraseHistory()
	d.runCommand(0, "bootstrap")
	d.waitUntilHealthy()
	if d.getStatus().Replicas[0].Status.Replica.HistoryID == firstID {
		t.Fatalf("both histories have the ID %s", firstID)
	}
	requireText(t, d.runCommand(2, "tail", "--from", firstID.String()[:8]+"-1-0"), "another cluster or history")
}

func TestCorruptApplicationFileIsRewritten(t *testing.T) {
	t.Parallel()
	d, id := deployCluster(t, 3, 0, eventLogFlag), config.NewReplicaID(2)
	d.terminateNode(id)
	path := filepath.Join(d.getDataDirectory(id), "application")
	require.NoError(t, os.WriteFile(path, []byte("\xe5ventlog\n"), 0o600))
	d.startNode(id)
	d.waitUntilHealthy()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	requireText(t, string(content), eventlog.ApplicationName)
}

func TestDataDirectoryOnAnOverlayOverTmpfsIsRefused(t *testing.T) {
	t.Parallel()
	d, id := initializeCluster(t, 3, 0), config.NewReplicaID(0)
	require.NoError(t, os.MkdirAll(d.getDataDirectory(id), 0o700))
	// The last step hides the upper layer, as in a container.
	script := fmt.Sprintf("mount -t tmpfs tmpfs %[1]s && mkdir %[1]s/upper %[1]s/work && mount -t overlay overlay "+
		"-o lowerdir=%[2]s,upperdir=%[1]s/upper,workdir=%[1]s/work %[2]s && umount -l %[1]s",
		t.TempDir(), d.getDataDirectory(id))
	probe := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", script)
	if output, err := probe.CombinedOutput(); err != nil {
		require.Prerequisite(t, "an overlay in a mount namespace", fmt.Errorf("%w: %s", err, output))
	}
	// A replica that accepts the directory fails later, at this limit.
	shell := d.newShellCommand(id, fmt.Sprint(script, " && ulimit -v ", 16<<20))
	shell.Path, shell.Args = probe.Path, append([]string{"unshare", "--mount"}, shell.Args...)
	output, _ := shell.CombinedOutput()
	requireText(t, string(output), "a reboot would erase")
}
