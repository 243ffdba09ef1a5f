package operations_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDevLeavesARunningClusterUnchanged(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	for _, m := range d.machines {
		m.directory = filepath.Dir(d.getConfigPath())
	}
	d.startAllNodes()
	before, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)

	output := d.runCommand(1, "dev")
	if after, _ := os.ReadFile(d.getConfigPath()); !bytes.Equal(after, before) {
		t.Error("dev has changed the cluster file")
	}
	for index := range d.cluster.Replicas {
		_, err := os.Stat(storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, d.cluster.ClusterID, index))
		require.NoError(t, err)
	}
	requireText(t, output, "replica-0 is already running")
	d.waitUntilHealthy()
}

func TestDevKeepsTheShowsOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	stopDev := d.startDev()
	d.runCommand(0, "sale", "pause", "--show", "1")
	d.runCommand(0, "inventory", "set-capacity", "--show", "1", "--section", "Standing", "--capacity", "7")
	before := d.runCommand(0, "lookup", "--show", "1")
	stopDev()
	d.startDev()
	requireText(t, d.runCommand(0, "lookup", "--show", "1"), before)
}

func TestDevArchivesItsLastOpsWhenInterrupted(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	archive := t.TempDir()
	stopDev := d.startDev("--application", "eventlog", "--set", "archive_stores=['"+archive+"']")
	d.runCommand(0, "append", "the last event")
	stopDev()
	requireText(t, d.runCommand(0, "tail", "--archive", archive, expectAnyOpFlag), "the last event")
}

func TestDevSavesNoSettingOfAFailedStart(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	d.startDev()()
	d.runCommand(1, "dev", "--base-port", "0", "--set", "data_directory=cluster.toml")
	d.startDev()
	d.runCommand(0, "lookup", "--show", "1")
}

func TestDevAddsNoSampleSeatsToAShowOfTheUser(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	for _, m := range d.machines {
		m.directory = filepath.Dir(d.getConfigPath())
	}
	d.startAllNodes()
	d.runCommand(0, "inventory", "create-show", "--show", "1")
	for _, id := range d.getReplicaIDs() {
		d.terminateNode(id)
	}
	d.startDev()
	if output := d.runCommand(0, "lookup", "--show", "1"); strings.Contains(output, "Stalls") {
		t.Errorf("show 1 has sample sections:\n%s", output)
	}
}

func TestDevWithoutItsDataBeginsNoSecondHistory(t *testing.T) {
	t.Parallel()
	// A directory of an earlier release has logs, but no bootstrap record.
	for _, removedPattern := range []string{"logs", bootstrapRecordPattern} {
		d := &deployment{t: t, directory: t.TempDir()}
		d.startDev()()
		d.removeOperatorFiles("data")
		d.removeOperatorFiles(removedPattern)
		requireText(t, d.runCommand(1, "dev", "--base-port", "0"), "has had a history")
	}
}
