package operations_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	sinkTimeoutFlag      = "--timeout=5s"
	absentStandbyWarning = "only an unavailable standby or learner may have"
)

// hasRecycledStart reports whether the running replicas lack the change at config.From.
func (d sinkDeployment) hasRecycledStart(config client.SubscribeConfig) bool {
	// A read would keep the replayed changes retained.
	for _, report := range d.getStatus().Replicas {
		if report.Status != nil && report.Status.Replica.Feed.OldestOp <= config.From.Op {
			return false
		}
	}
	subscription := d.subscribe(config)
	defer subscription.Close()
	_, err := subscription.Receive(d.t.Context())
	return errors.Is(err, client.ErrOffsetNotRetained)
}

// recycleChanges returns once the three replicas from firstIndex on lack every earlier change, with their addresses.
func (d sinkDeployment) recycleChanges(firstIndex int) (adminAddresses []string) {
	for _, replica := range d.cluster.Replicas[firstIndex : firstIndex+3] {
		adminAddresses = append(adminAddresses, replica.AdminAddress)
	}
	latest := d.subscribe(client.SubscribeConfig{AdminAddresses: adminAddresses, Start: client.StartLatest})
	cycler := d.newSeatCyclerInShow(9)
	var from client.Offset // The offset of an op without changes outlasts the log.
	for from.Op == 0 {
		batch, err := latest.Receive(d.t.Context())
		require.NoError(d.t, err)
		if len(batch.Changes) > 0 {
			from = batch.Changes[0].Offset
		}
	}
	latest.Close()
	config := client.SubscribeConfig{AdminAddresses: adminAddresses, From: from}
	cycler.cycleUntil(func() bool { return d.hasRecycledStart(config) })
	return adminAddresses
}

// promoteBesideSink loses east and promotes west. It runs the sink after the sale of show 2, and then sells show 3.
func promoteBesideSink(t *testing.T) sinkDeployment {
	database := pgtest.StartServer(t)
	cluster, east := deployRegions(t, "retention_bytes=2MiB")
	d := sinkDeployment{cluster, database}
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	text := strings.Replace(string(content), "[[replicas]]\n", "[[replicas]]\nregion = 'east'\n", len(east))
	require.NoError(t, os.WriteFile(d.getConfigPath(), []byte(text), 0o600))
	d.sellShow(1)
	d.waitUntilCommitIsReplicated()
	for _, id := range east {
		d.killNode(id)
	}
	d.runCommand(0, "recover", "--promote-region", "west")
	d.loadCluster()
	d.sellShow(2)
	d.runSinkOnce(0, sinkTimeoutFlag)
	d.sellShow(3)
	return d
}

func TestSinkLeavesARecycledSiblingForkWhileItsRegionIsDown(t *testing.T) {
	t.Parallel()
	d := promoteBesideSink(t)
	d.runSinkOnce(0)
	ids := d.cluster.GetNodeIDs()
	for _, id := range ids[3:] {
		d.killNode(id)
	}
	for _, id := range ids[:3] {
		d.startNode(id)
	}
	d.waitForPrimary()
	requireText(t, d.runCommand(0, "recover", "--promote-region", "east"), "has begun")
	d.loadCluster()
	d.sellShow(4)
	d.recycleChanges(0)
	output := d.runSinkOnce(exitCodeNewHistory, sinkTimeoutFlag)
	d.requireRows("SELECT DISTINCT show::text FROM packlog.lost_changes WHERE state = 'sold' AND show > 2", "3")
	requireText(t, d.runSinkOnce(0, append(findAcceptFlag(output), sinkTimeoutFlag)...), absentStandbyWarning)
	d.compareTickets()
	d.requireRows("SELECT count(*)::text FROM packlog.gaps", "1")
}

func TestSinkSkipsARecycledRestoreWithoutAStandbyButNotWithoutAVoter(t *testing.T) {
	t.Parallel()
	d := restoreBehindSink(t, "retention_bytes=2MiB")
	backupID := d.waitForPrimary()[1]
	d.changeMembers("add", allocateHost(), "--region", "west") // It never starts.
	d.recycleChanges(0)
	flags := append(findAcceptFlag(d.runSinkOnce(exitCodeNewHistory)), sinkTimeoutFlag)
	d.killNode(backupID)
	requireText(t, d.runSinkOnce(1, flags...), "keep the offset")
	d.requireRows("SELECT first_op::text FROM packlog.gaps")
	d.startAndWaitUntilVerified(backupID)
	requireText(t, d.runSinkOnce(0, flags...), absentStandbyWarning)
	d.compareTickets()
	d.requireRows("SELECT count(*)::text FROM packlog.gaps", "1")
}

func TestNewSinkOfARestoredClusterStartsWhileAStandbyIsDown(t *testing.T) {
	t.Parallel()
	d := restoreBehindSink(t)
	d.changeMembers("add", allocateHost(), "--region", "west") // It never starts.
	requireText(t, d.runSinkOnce(0, "--schema", "fresh", sinkTimeoutFlag), absentStandbyWarning)
	d.requireSoldShows("fresh", 3)
}

func TestKnownBugSinkBehindTheRetentionWaitsForALostRegion(t *testing.T) {
	t.Parallel()
	d := promoteBesideSink(t)
	adminAddresses := d.recycleChanges(3)
	var violation error
	output, exitCode := runPacklog(t, d.directory, d.listSinkArguments("--once", sinkTimeoutFlag)...)
	if exitCode != 0 {
		requireText(t, output, "keep the offset")
		violation = fmt.Errorf("the sink stores no snapshot: %s", output)
	}
	knownbug.ExpectFailure(t, violation)
	d.runSinkOnce(0, "--admin-addresses", strings.Join(adminAddresses, ","))
	d.compareTickets()
}
