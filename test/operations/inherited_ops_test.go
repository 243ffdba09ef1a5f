package operations_test

import (
	"fmt"
	"strings"
	"testing"
)

// followInheritedOps forks a cluster beside a running sink, and reports whether that had stored a change of whose
// commit the fork does not know.
func followInheritedOps(t *testing.T) (wasUnconfirmed bool) {
	d := deploySink(t)
	load := d.startLoad()
	d.startSink()
	d.waitForMoreChanges()
	ids := d.crashOnlyBackup(load)
	served := d.runCommand(0, "tail", "--allow-stale")
	offset := requireSubmatch(t, served[strings.LastIndex(served, `{"offset":`):], `"offset":"([^"]+)"`)
	d.waitForCondition(fmt.Sprintf("SELECT (count(*) >= %d)::text FROM packlog.changes", strings.Count(served, "\n")))
	d.loseMachine(ids[0])
	d.forceQuorum(ids[:2]...)
	d.sellShow(loadShow + 1)
	d.waitForCondition(fmt.Sprintf("SELECT (count(*) = 6)::text FROM packlog.changes WHERE show = %d", loadShow+1))
	d.compareChanges()
	d.requireRows("SELECT count(*)::text FROM packlog.abandoned_changes", "0")
	return !strings.Contains(d.runCommand(0, "tail"), offset)
}

func TestRunningSinkFollowsAForkFromAnInheritedOp(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 40 // The backup may know of the last commit.
	wasUnconfirmed := false
	for attempt := 0; attempt < maxAttemptCount && !wasUnconfirmed && !t.Failed(); attempt++ {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) {
			wasUnconfirmed = true // A skip ends the attempts.
			wasUnconfirmed = followInheritedOps(t)
		})
	}
	if !wasUnconfirmed {
		t.Fatalf("none of %d forks has inherited an unconfirmed change", maxAttemptCount)
	}
}
