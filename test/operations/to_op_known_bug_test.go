package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The op is that of the later history, and only a copy of the archive from before that history remains.
func TestKnownBugToOpReachesAnAbandonedOp(t *testing.T) {
	t.Parallel()
	archive, earlierCopy, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	restoredOp := strings.Split(first.appendTextEvent("kept"), "-")[1]
	for range 20 {
		first.appendTextEvent("abandoned")
	}
	first.terminateEveryNode()
	require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(archive)))
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", restoredOp)
	offset := second.appendTextEvent("later")
	second.terminateEveryNode()

	arguments := []string{"tail", "--archive", earlierCopy, "--to-op", strings.Split(offset, "-")[1]}
	second.runCommand(1, append(arguments, "--from", offset)...)
	var violation error
	if output, exitCode := runPacklog(t, second.directory, arguments...); exitCode == 0 {
		violation = fmt.Errorf("tail exits with 0 without the event at %s: %s", offset, output)
	}
	knownbug.ExpectFailure(t, violation)
}
