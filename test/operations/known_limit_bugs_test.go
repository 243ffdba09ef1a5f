package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// deployReplacedRegion promotes west and pauses it, while east serves on. earlierPath is the cluster file from before.
func deployReplacedRegion(t *testing.T) (d *deployment, earlierPath string) {
	d, east := deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	d.createSeats()
	d.waitUntilCommitIsReplicated()
	earlierPath = filepath.Join(filepath.Dir(d.getConfigPath()), "earlier-"+config.FileName)
	require.NoError(t, d.cluster.Save(earlierPath))
	setBlocked(true)
	d.signalNodes(east, syscall.SIGSTOP)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.signalNodes(east, syscall.SIGCONT)
	d.signalNodes(d.cluster.GetNodeIDs()[3:], syscall.SIGSTOP)
	return d, earlierPath
}

func TestKnownBugNewProcessReadsTheFeedOfAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	var violation error
	output, exitCode := runPacklog(t, d.directory, "tail", "--config", earlierPath, "--timeout", waitTimeout.String())
	if exitCode == 0 && !strings.Contains(output, "set_sale_state") {
		violation = errors.New("tail succeeds without the pause with which the new history has begun: " + output)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugNewProcessWritesToAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	var violation error
	if _, exitCode := runPacklog(t, d.directory, "hold", "--config", earlierPath, "--timeout", waitTimeout.String(),
		"--show", "1", "--section-id", "0", "--seat-index", "0"); exitCode == 0 {
		violation = errors.New("the replaced region acknowledges the hold of a new process")
	}
	knownbug.ExpectFailure(t, violation)
}
