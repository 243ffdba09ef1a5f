package operations_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// forkBesideSink forks a cluster whose sink has stored every change, and returns the offset of the last one. It calls
// runOutage before the forced quorum.
func (d sinkDeployment) forkBesideSink(runOutage func(sink *exec.Cmd), sinkFlags ...string) (offset string) {
	load := d.startLoad()
	sink := d.startSink(sinkFlags...)
	d.waitForMoreChanges()
	ids := d.crashOnlyBackup(load)
	served := d.runCommand(0, "tail", "--allow-stale")
	offset = requireSubmatch(d.t, served[strings.LastIndex(served, `{"offset":`):], `"offset":"([^"]+)"`)
	d.waitForCondition(fmt.Sprintf("SELECT (count(*) >= %d)::text FROM packlog.changes", strings.Count(served, "\n")))
	d.loseMachine(ids[0])
	runOutage(sink)
	d.forceQuorum(ids[:2]...)
	return offset
}

// followInheritedOps forks a cluster beside a running sink, and reports whether that had stored a change of whose
// commit the fork does not know.
func followInheritedOps(t *testing.T, outage time.Duration, sinkFlags ...string) (wasUnconfirmed bool) {
	d := deploySink(t)
	offset := d.forkBesideSink(func(*exec.Cmd) { time.Sleep(outage) }, sinkFlags...)
	d.sellShow(loadShow + 1)
	d.waitForCondition(fmt.Sprintf("SELECT (count(*) = 6)::text FROM packlog.changes WHERE show = %d", loadShow+1))
	d.compareChanges()
	d.requireRows("SELECT count(*)::text FROM packlog.abandoned_changes", "0")
	return !strings.Contains(d.runCommand(0, "tail"), offset)
}

// repeatUntilUnconfirmed repeats runFork until it reports that a fork has inherited an unconfirmed change.
func repeatUntilUnconfirmed(t *testing.T, runFork func(t *testing.T) (wasUnconfirmed bool)) {
	const maxAttemptCount = 40 // The backup may know of the last commit.
	wasUnconfirmed := false
	for attempt := 0; attempt < maxAttemptCount && !wasUnconfirmed && !t.Failed(); attempt++ {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) {
			wasUnconfirmed = true // A skip ends the attempts.
			wasUnconfirmed = runFork(t)
		})
	}
	if !wasUnconfirmed {
		t.Fatalf("none of %d forks has inherited an unconfirmed change", maxAttemptCount)
	}
}

func TestRunningSinkFollowsAForkFromAnInheritedOp(t *testing.T) {
	t.Parallel()
	repeatUntilUnconfirmed(t, func(t *testing.T) bool { return followInheritedOps(t, 0) })
}

func TestSinkFollowsAForkAfterAnOutageThatExceedsItsTimeout(t *testing.T) {
	t.Parallel()
	repeatUntilUnconfirmed(t, func(t *testing.T) bool {
		return followInheritedOps(t, 9*time.Second, "--timeout", "6s")
	})
}

func TestKnownBugRestartedSinkListsInheritedChangesAsLost(t *testing.T) {
	t.Parallel()
	repeatUntilUnconfirmed(t, func(t *testing.T) bool {
		d := deploySink(t)
		offset := d.forkBesideSink(func(sink *exec.Cmd) { _ = sink.Process.Kill() })
		changes := d.runCommand(0, "tail")
		if strings.Contains(changes, offset) {
			return false
		}
		requireText(t, changes, offset[strings.Index(offset, "-"):]+`"`)
		var violation error
		if output, exitCode := runPacklog(t, d.directory, d.listSinkArguments("--once")...); exitCode != 0 {
			requireText(t, output, "That history lacks")
			violation = fmt.Errorf("the fork has the change at %s, and the sink reports: %s", offset, output)
		}
		knownbug.ExpectFailure(t, violation)
		return true
	})
}
