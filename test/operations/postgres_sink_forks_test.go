package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// promoteBothRegions sells shows 1 and 2 in east beside a sink, and promotes west, which lacks show 2. It then calls
// runInWest, loses west, promotes east, and sells show 4.
func promoteBothRegions(t *testing.T, runInWest func(d sinkDeployment, sink *exec.Cmd)) sinkDeployment {
	database := pgtest.StartServer(t)
	cluster, east := deployRegions(t)
	d, west := sinkDeployment{cluster, database}, cluster.cluster.GetNodeIDs()[3:]
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	text := strings.Replace(string(content), "[[replicas]]\n", "[[replicas]]\nregion = 'east'\n", len(east))
	require.NoError(t, os.WriteFile(d.getConfigPath(), []byte(text), 0o600))
	setBlocked := d.installRegionFirewalls()
	d.sellShow(1)
	d.waitUntilCommitIsReplicated()
	sink := d.startSink()
	setBlocked(true)
	d.sellShow(2)
	d.waitForCondition("SELECT (count(*) = 12)::text FROM packlog.changes")
	for _, id := range east {
		d.killNode(id)
	}
	d.runCommand(0, "recover", "--promote-region", "west")
	d.loadCluster()
	runInWest(d, sink)
	for _, id := range west {
		d.killNode(id)
	}
	for _, id := range east {
		d.startNode(id)
	}
	d.waitForPrimary()
	requireText(t, d.runCommand(0, "recover", "--promote-region", "east"), "has begun")
	d.loadCluster()
	d.sellShow(4)
	return d
}

func TestSinkThatHasStoppedAtAForkContinuesInTheNextOne(t *testing.T) {
	t.Parallel()
	d := promoteBothRegions(t, func(d sinkDeployment, sink *exec.Cmd) {
		d.sellShow(3)
		require.ErrorText(t, sink.Wait(), fmt.Sprint("exit status ", exitCodeNewHistory))
	})
	d.runSinkOnce(0)
	d.requireSoldShows("packlog", 1, 2, 4)
	d.compareChanges()
	d.compareTickets()
}

func TestSinkThatHasAcceptedAnAbandonedForkCopiesEveryChangeOfTheNextOne(t *testing.T) {
	t.Parallel()
	d := promoteBothRegions(t, func(d sinkDeployment, sink *exec.Cmd) {
		d.sellShow(3)
		require.ErrorText(t, sink.Wait(), fmt.Sprint("exit status ", exitCodeNewHistory))
		d.acceptHistory("2")
	})
	d.acceptHistory("1", "3") // The fork of west has paused show 1.
	d.requireSoldShows("packlog", 1, 2, 4)
	d.compareChanges()
}

// deploySinkInSiblingFork has stopped the sink in the fork of west, with the sales of shows 1 and 3.
func deploySinkInSiblingFork(t *testing.T) sinkDeployment {
	return promoteBothRegions(t, func(d sinkDeployment, sink *exec.Cmd) {
		d.sellShow(3)
		require.ErrorText(t, sink.Wait(), fmt.Sprint("exit status ", exitCodeNewHistory))
		d.acceptHistory("2")
		// The tables are as if west had inherited the op of show 1 without its commit.
		d.queryTexts("UPDATE packlog.changes SET history = (SELECT left(next_offset, 8) FROM packlog.sink)")
	})
}

func TestSinkKeepsTheChangesThatBothSiblingForksHaveInherited(t *testing.T) {
	t.Parallel()
	d := deploySinkInSiblingFork(t)
	output := d.runSinkOnce(exitCodeNewHistory)
	d.requireRows("SELECT DISTINCT show::text FROM packlog.lost_changes WHERE state = 'sold'", "3")
	output += d.runSinkOnce(0, findAcceptFlag(output)...)
	if strings.Contains(output, "snapshot") || strings.Contains(output, "does not descend") {
		t.Errorf("the sink treats the sibling fork as another cluster:\n%s", output)
	}
	d.requireSoldShows("packlog", 1, 2, 4)
	d.compareChanges()
	d.compareTickets()
}

func TestKnownBugSinkOfTheFifthReleaseListsTheChangesOfASiblingForkAsLost(t *testing.T) {
	t.Parallel()
	d := deploySinkInSiblingFork(t)
	d.queryTexts("UPDATE packlog.sink SET history_id = DEFAULT") // The upgrade from 0.5 adds that column.
	d.runSinkOnce(exitCodeNewHistory)
	const query = "SELECT DISTINCT show::text FROM packlog.lost_changes WHERE state = 'sold' ORDER BY 1"
	var violation error
	if shows := d.queryTexts(query); !slices.Equal(shows, []string{"3"}) {
		d.requireRows(query, "1", "3")
		violation = fmt.Errorf("lost_changes has sales of the shows %q, expected only show 3", shows)
	}
	knownbug.ExpectFailure(t, violation)
}
