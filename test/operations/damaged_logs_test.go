package operations_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// findLoggedPrepare returns the bytes of op in the log of replica id, or nil.
func (d *deployment) findLoggedPrepare(id config.NodeID, op uint64) []byte {
	const recordMagic, recordHeaderSize = "PLOGWAL\xa5", 136
	paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), "log-*"))
	require.NoError(d.t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A running replica deletes spare files.
		for record := range bytes.SplitSeq(content, []byte(recordMagic)) {
			prepare, err := wire.ParsePrepare(record[min(len(record), recordHeaderSize-len(recordMagic)):])
			if err == nil && prepare.Op == op {
				return prepare.Bytes
			}
		}
	}
	return nil
}

// deleteCheckpoints leaves the directory of a killed replica whose first checkpoint was not complete.
func (d *deployment) deleteCheckpoints(id config.NodeID) {
	paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), "checkpoint-*"))
	require.NoError(d.t, err)
	for _, path := range paths {
		if filepath.Base(path) != "checkpoint-chunks" {
			require.NoError(d.t, os.Remove(path))
		}
	}
}

func TestClusterMergesLogsThatAreDamagedAtDifferentOps(t *testing.T) {
	t.Parallel()
	requireMergeOfDamagedLogs(t, false)
}

func TestClusterMergesDamagedLogsAfterASecondStart(t *testing.T) {
	t.Parallel()
	requireMergeOfDamagedLogs(t, true)
}

func requireMergeOfDamagedLogs(t *testing.T, isStartedTwice bool) {
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	for _, id := range d.cluster.GetNodeIDs() {
		for d.findLoggedPrepare(id, 100) == nil {
			load.waitForProgress()
		}
	}
	d.killAllNodes()
	for _, id := range d.cluster.GetNodeIDs() {
		// A slow execution causes a checkpoint, and a start reads no op before its checkpoint.
		d.deleteCheckpoints(id)
		d.corruptLoggedText(id, string(d.findLoggedPrepare(id, uint64(2+id.Index))))
		if isStartedTwice {
			d.startNode(id)
			d.waitForLogText(id, "the data directory is damaged")
			d.killNode(id)
		}
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	for _, id := range d.cluster.GetNodeIDs() {
		requireText(t, d.machines[id].readLog(), fmt.Sprintf("op %d of the log is unreadable", 2+id.Index))
	}
	load.waitForProgress()
	load.stopAndVerify()
}

func TestTailWaitsForTheRepairOfCorruptRecords(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	for _, id := range d.cluster.GetNodeIDs() {
		d.appendTextEvent("corrupt on " + id.String())
	}
	lastOffset := d.appendTextEvent("last record")
	d.compareStateHashes() // It writes a checkpoint.
	d.killAllNodes()
	for _, id := range d.cluster.GetNodeIDs() {
		d.corruptLoggedText(id, "corrupt on "+id.String())
		d.startNode(id)
	}
	d.waitUntilHealthy()
	requireText(t, d.runCommand(0, "tail", "--from", lastOffset, "--timeout", waitTimeout.String()), "last record")
}
