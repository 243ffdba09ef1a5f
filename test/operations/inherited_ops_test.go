package operations_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// forkBesideSink forks a cluster whose sink has stored every change, and returns the offset of the last one. It calls
// runOutage before the forced quorum.
func (d sinkDeployment) forkBesideSink(runOutage func(sink *exec.Cmd), sinkFlags ...string) (offset string) {
	load := d.startLoad()
	sink := d.startSink(sinkFlags...)
	d.waitForMoreChanges()
	ids := d.crashOnlyBackup(load)
	served := d.runCommand(0, "tail", fromOldestFlag, "--allow-stale")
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

// forkBesideStoppedSink is forkBesideSink with a sink that is killed in the outage.
func (d sinkDeployment) forkBesideStoppedSink() (offset string, wasUnconfirmed bool) {
	offset = d.forkBesideSink(func(sink *exec.Cmd) { require.NoError(d.t, sink.Process.Kill()) })
	changes := d.runCommand(0, "tail")
	requireText(d.t, changes, offset[strings.Index(offset, "-"):]+`"`)
	return offset, !strings.Contains(changes, offset)
}

func TestRestartedSinkFollowsAForkFromAnInheritedOp(t *testing.T) {
	t.Parallel()
	repeatUntilUnconfirmed(t, func(t *testing.T) bool {
		d := deploySink(t)
		_, wasUnconfirmed := d.forkBesideStoppedSink()
		d.runSinkOnce(0)
		d.compareChanges()
		d.requireRows("SELECT count(*)::text FROM packlog.abandoned_changes", "0")
		return wasUnconfirmed
	})
}

func TestSinkAbandonsOnlyTheOpsFromTheFirstRowThatDiffers(t *testing.T) {
	t.Parallel()
	repeatUntilUnconfirmed(t, func(t *testing.T) bool {
		d := deploySink(t)
		offset, wasUnconfirmed := d.forkBesideStoppedSink()
		if !wasUnconfirmed {
			return false
		}
		last, err := client.ParseOffset(offset)
		require.NoError(t, err)
		// The tables are as if the sink had also stored a lost op.
		end := client.Offset{Cluster: last.Cluster, Op: last.Op + 1000}
		d.queryTexts(fmt.Sprintf("UPDATE packlog.sink SET next_offset = '%s'", end))
		lostRows := d.queryTexts(fmt.Sprintf(`INSERT INTO packlog.changes (op, time, change_index, history, operation)
			VALUES (%d, now(), 0, '%x', 'hold') RETURNING op::text`, end.Op-1, end.Cluster))
		d.runSinkOnce(exitCodeNewHistory)
		d.requireRows("SELECT op::text FROM packlog.lost_changes", lostRows...)
		// Now also as if a lost view had had another op with the number of the last inherited one.
		lostRows = append(d.queryTexts(fmt.Sprintf(`UPDATE packlog.changes SET credential = 'lost' WHERE op = %d
			RETURNING op::text`, last.Op)), lostRows...)
		output := d.runSinkOnce(exitCodeNewHistory)
		d.requireRows("SELECT op::text FROM packlog.lost_changes c ORDER BY c.op", lostRows...)
		d.runSinkOnce(0, findAcceptFlag(output)...)
		d.requireRows("SELECT op::text FROM packlog.abandoned_changes c ORDER BY c.op", lostRows...)
		d.compareChanges()
		return true
	})
}

func TestKnownBugSinkListsInheritedChangesAsLostOnceTheyAreRecycled(t *testing.T) {
	t.Parallel()
	repeatUntilUnconfirmed(t, func(t *testing.T) bool {
		database := pgtest.StartServer(t)
		d := sinkDeployment{deployCluster(t, 3, 0, "retention_bytes=2MiB"), database}
		offset, wasUnconfirmed := d.forkBesideStoppedSink()
		if !wasUnconfirmed {
			return false
		}
		for index, report := range d.getStatus().Replicas {
			if report.Status == nil {
				d.startAndWaitUntilVerified(d.getReplicaIDs()[index])
			}
		}
		inherited := requireSubmatch(t, d.runCommand(0, "tail", fromOldestFlag),
			`"(\w+`+offset[strings.Index(offset, "-"):]+`)"`)
		from, err := client.ParseOffset(inherited)
		require.NoError(t, err)
		config := client.SubscribeConfig{From: from}
		d.newSeatCyclerInShow(loadShow + 1).cycleUntil(func() bool { return d.hasRecycledStart(config) })
		var violation error
		if output, exitCode := runPacklog(t, d.directory, d.listSinkArguments("--once")...); exitCode != 0 {
			requireText(t, output, "That history lacks")
			violation = fmt.Errorf("the fork has the change at %s, and the sink reports: %s", offset, output)
		}
		knownbug.ExpectFailure(t, violation)
		return true
	})
}
