package operations_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// segmentKeepingFileSystem leaves the directory as a kill before the removal of a retired segment does.
type segmentKeepingFileSystem struct {
	vfs.FileSystem
	vfs.Linker
}

func (f segmentKeepingFileSystem) Remove(name string) error {
	if strings.HasPrefix(name, "log-") {
		return os.ErrPermission
	}
	return f.FileSystem.Remove(name)
}

// interruptStateTransfer keeps the log of the stopped replica id as an uncompared one, and retires its segments. It
// returns the content of each kept segment by path.
func (d *deployment) interruptStateTransfer(id config.NodeID) map[string][]byte {
	fileSystem, err := vfs.NewOSFileSystem(d.getDataDirectory(id))
	require.NoError(d.t, err)
	// Only a log with an archive retires its uncompared segments at once.
	stores := []objectstore.Store{objectstore.Open(d.t.TempDir())}
	opened, err := storage.Open(segmentKeepingFileSystem{fileSystem, fileSystem},
		replay.GetIdentity(d.cluster, id.Index), storage.Options{RetentionBytes: math.MaxInt64, Archives: stores})
	require.NoError(d.t, err)
	headOp, err := opened.KeepUncomparedLog(wire.RulesVersion5)
	require.NoError(d.t, err)
	_, err = opened.FindUncomparedLogs() // Reset uses its result.
	require.NoError(d.t, err)
	require.NoError(d.t, opened.Log.Reset(opened.Checkpoints.GetLatest().Head))
	require.NoError(d.t, opened.Close())
	paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), storage.GetUncomparedPrefix(headOp)+"log-*"))
	require.NoError(d.t, err)
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		require.NoError(d.t, err)
	}
	return contents
}

func (d *deployment) removeSpareSegments(id config.NodeID) {
	paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), "log-*"))
	require.NoError(d.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if require.NoError(d.t, err); len(content) == 0 || content[0] == 0 {
			require.NoError(d.t, os.Remove(path))
		}
	}
}

// Version 0.5 erases a retired segment under all its names before it checks the rules.
func TestKnownBugFifthReleaseDamagesALinkedSegmentOfAnUncomparedLog(t *testing.T) {
	t.Parallel()
	requireReleaseBuild(t, fifthReleaseCommit)
	d, id := deployCluster(t, 3, 0, eventLogFlag, "retention_bytes=20MiB"), config.NewReplicaID(0)
	d.appendTextEvent("in the first segment")
	d.terminateNode(id) // The next start begins another segment.
	d.startNode(id)
	d.waitUntilHealthy()
	d.appendTextEvent("in the second segment")
	d.compareStateHashes() // It writes a checkpoint.
	d.terminateEveryNode()
	expectedContents := d.interruptStateTransfer(id)
	d.removeSpareSegments(id) // 0.5 erases the first unused file at once, and later ones in a race with its exit.
	installRelease(t, d.machines[id].directory, fifthReleaseCommit)
	output, exitCode := runPacklog(t, d.machines[id].directory, "replica", "--config", config.FileName, "--index", "0")
	if exitCode <= 0 {
		t.Fatalf("0.5 exits with %d, expected a refusal: %s", exitCode, output)
	}
	var violation error
	for path, expected := range expectedContents {
		content, err := os.ReadFile(path)
		if require.NoError(t, err); !bytes.Equal(content, expected) {
			violation = fmt.Errorf("0.5 has changed %s, and has printed: %s", filepath.Base(path), output)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
