package operations_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// crashOnlyBackupUnderLoad returns the primary, the backup that has crashed with ops of whose commit it does not know,
// and the one that was stopped before the load.
func crashOnlyBackupUnderLoad(t *testing.T) (*deployment, *load, []config.NodeID) {
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	return d, load, d.crashOnlyBackup(load)
}

func (d *deployment) crashOnlyBackup(load *load) []config.NodeID {
	ids := d.waitForPrimary()
	d.terminateNode(ids[2])
	load.waitForProgress()
	d.powerOffMachine(ids[1])
	load.isStopping.Store(true)
	return ids
}

func (d *deployment) loseMachine(id config.NodeID) {
	d.powerOffMachine(id)
	require.NoError(d.t, os.RemoveAll(d.getDataDirectory(id)))
}

func TestLostListHasTheUnconfirmedOpsOfAMinority(t *testing.T) {
	t.Parallel()
	d, load, ids := crashOnlyBackupUnderLoad(t)
	d.loseMachine(ids[0])
	d.forceQuorum(ids[0], ids[2])
	d.startNode(ids[1])
	d.waitUntilFenced(ids[1:2])
	changes := d.runCommand(0, "tail") + d.runCommand(0, "tail", "--lost", "--no-old-disk")
	for section := range loadClientCount {
		for seat := range load.acknowledgedCount[section].Load() {
			text := fmt.Sprintf(`"section_id":%d,"seat_index":%d,"state":"held"`, section, seat)
			if count := strings.Count(changes, text); count != 1 {
				t.Fatalf("both lists have %d changes with %s, expected 1", count, text)
			}
		}
	}
}

// findRefusedInheritedOffset returns an error if a fork has the last change that a consumer has read, and refuses its
// offset.
func findRefusedInheritedOffset(t *testing.T) error {
	d, _, ids := crashOnlyBackupUnderLoad(t)
	served := d.runCommand(0, "tail", "--allow-stale")
	lastLine := served[strings.LastIndex(served, `{"offset":`):]
	offset := requireSubmatch(t, lastLine, `"offset":"([^"]+)"`)
	d.loseMachine(ids[0])
	d.forceQuorum(ids[:2]...)
	requireText(t, d.runCommand(0, "tail"), requireSubmatch(t, lastLine, `"offset":"\w+(-.*)`))
	if output, exitCode := runPacklog(t, d.directory, "tail", "--after", offset); exitCode != 0 {
		return fmt.Errorf("the fork has the change at %s, and tail exits with %d: %s", offset, exitCode, output)
	}
	return nil
}

func TestKnownBugOffsetOfAnInheritedOpIsRefused(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 40 // The backup may know of the last commit.
	var violation error
	for attempt := 0; attempt < maxAttemptCount && violation == nil && !t.Failed(); attempt++ {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) { violation = findRefusedInheritedOffset(t) })
	}
	knownbug.ExpectFailure(t, violation)
}
