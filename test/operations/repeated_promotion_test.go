package operations_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func (d *deployment) createTenSeats() {
	_, err := d.connectClient("admin").ApplyAll(d.t.Context(),
		reservation.NewCreateShow(loadShow, 0), reservation.NewCreateSection(loadShow, 0, 10))
	require.NoError(d.t, err)
}

// East returns only after the promoted region has failed, so it serves the replaced history.
func TestPromotionOfARegionThatMissedAPromotionReplacesIt(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	west := d.cluster.GetNodeIDs()[3:]
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	text := strings.Replace(string(content), "[[replicas]]\n", "[[replicas]]\nregion = 'east'\n", len(east))
	require.NoError(t, os.WriteFile(d.getConfigPath(), []byte(text), 0o600))
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	for _, id := range east {
		d.killNode(id)
	}
	requireText(t, d.runCommand(0, "recover", "--promote-region", "west"), "omits the logs of these replicas")
	for _, id := range west {
		d.killNode(id)
	}
	for _, id := range east {
		d.startNode(id)
	}
	d.waitForPrimary()
	session := d.connectToReplicas(east)
	requireHoldStatus(t, session, 0, reservation.StatusOK)

	requireText(t, d.runCommand(0, "recover", "--promote-region", "east"), "has begun")
	requireHoldStatus(t, session, 1, reservation.StatusSalePaused)
	requireText(t, d.runCommand(1, "recover", "--promote-region", "east"), "no history was begun")
	d.runCommand(0, "sale", "open", "--show", "1")
	requireHoldStatus(t, session, 1, reservation.StatusOK)
	for _, id := range west {
		d.startNode(id)
	}
	d.waitUntilFenced(west)
	changes := d.runCommand(0, "tail", "--operation", "hold")
	requireText(t, changes, `"seat_index":0`)
	requireText(t, changes, `"seat_index":1`)
}

func TestForcedQuorumWithAnEmptyDiskPausesTheSales(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	require.NoError(t, os.RemoveAll(d.getDataDirectory(ids[1])))
	d.forceQuorumWithFlags(ids[:2], "--no-old-disk")
	requireHoldStatus(t, d.connectToReplicas(ids[:2]), 0, reservation.StatusSalePaused)
}

func TestForcedQuorumWithAnOldDiskSellsNoSeatTwice(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	d.killNode(ids[1])
	oldCopy := d.copyDataDirectory(ids[1])
	d.startNode(ids[1])
	d.waitUntilHealthy()
	d.killNode(ids[2])
	requireHoldStatus(t, d.connectToReplicas(ids[:2]), 0, reservation.StatusOK)
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
	}
	d.replaceDataDirectory(ids[1], oldCopy)
	d.forceQuorum(ids[1:]...)
	requireHoldStatus(t, d.connectToReplicas(ids[1:]), 0, reservation.StatusSalePaused)
}

func TestForcedQuorumWithoutMetadataPausesTheSalesOnce(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
		if id != ids[0] {
			d.replaceDataDirectory(id, t.TempDir())
		}
	}
	paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(ids[0]), "metadata-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	}
	d.forceQuorum(ids...)
	session := d.connectToReplicas(ids)
	requireHoldStatus(t, session, 0, reservation.StatusSalePaused)
	d.runCommand(0, "sale", "open", "--show", "1")
	d.waitUntilHealthy()
	d.runCommand(0, "transfer-primary")
	requireHoldStatus(t, session, 0, reservation.StatusOK)
}

// Only the record on the operator's machine knows a fork, whose wall clock was one day ahead.
func TestForcedQuorumReplacesTheForkOfTheOperatorsRecord(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.createTenSeats()
	parentID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	missedID := wire.NewForkHistoryID(1<<20, parentID, time.Now().Add(24*time.Hour).UnixNano())
	path := filepath.Join(filepath.Dir(d.getConfigPath()), "recovered-"+d.cluster.ClusterID.String())
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"history_id": "%s"}`, missedID), 0o600))

	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "with history "+missedID.String())
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--abandon-inherited-log", "--no-old-disk"),
		"has begun")
	requireText(t, d.runCommand(0, "recover", "--trust-disk"), "no history was begun")
	requireHoldStatus(t, d.connectToReplicas(d.getReplicaIDs()), 0, reservation.StatusSalePaused)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var record admin.RecoveryRecord
	require.NoError(t, json.Unmarshal(content, &record))
	recordedID := record.HistoryID
	d.waitUntilHealthy()
	if actual := d.getStatus().Gateways[0].Status.GatewayHistoryID; actual != recordedID {
		t.Fatalf("the gateway reports history %s, expected %s", actual, recordedID)
	}
	if !recordedID.IsSuccessorOf(missedID) {
		t.Fatalf("the record has history %s, expected a successor of %s", recordedID, missedID)
	}
}

// The first run selects the log of a replica that has no majority. No replica of the second run has heard of that.
func TestRepeatedForcedQuorumKeepsTheLogOfTheOperatorsRecord(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	ids := d.waitForPrimary()
	source, lagging, emptied := ids[0], ids[1], ids[2]
	d.runAppend(0, "first\n")
	d.waitUntilCommitIsReplicated()
	d.powerOffMachine(lagging)
	d.runAppend(0, "second\n")
	d.powerOffMachine(emptied)
	require.NoError(t, os.RemoveAll(d.getDataDirectory(emptied)))
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "1 of the 2 replicas")

	d.powerOffMachine(source)
	d.startNode(lagging)
	d.startNode(emptied)
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("%s is not ready", lagging))
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("%s is not ready", emptied))
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "has selected a log up to op")
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--abandon-inherited-log"), "has begun")
}

// The replicas of east record the promotion, and restart. The second command has neither the record nor the new roles.
func TestForcedQuorumOfNotifiedReplicasNeedsTheFlag(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	outdatedPath := filepath.Join(filepath.Dir(d.getConfigPath()), "earlier-"+config.FileName)
	require.NoError(t, d.cluster.Save(outdatedPath))
	setBlocked(true)
	requireHoldStatus(t, d.connectToReplicas(east), 0, reservation.StatusOK) // East then cannot follow the fork.
	d.signalNodes(east, syscall.SIGSTOP)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.signalNodes(east, syscall.SIGCONT)
	setBlocked(false)
	d.waitUntilFenced(east)
	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
	}
	for _, id := range east {
		d.startNode(id)
	}
	d.waitUntilFenced(east)
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(outdatedPath), "recovered-"+d.cluster.ClusterID.String())))
	requireText(t, d.runCommand(1, "recover", "--trust-disk", "--config", outdatedPath), "has replaced history")

	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--abandon-inherited-log", "--no-old-disk"),
		"the voters [0 1 2]")
	requireHoldStatus(t, d.connectToReplicas(east), 1, reservation.StatusSalePaused)
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "no history was begun")
}

// The record is that of a command that was killed after its request.
func TestRepetitionOfAnUnfinishedPromotionBeginsTheLatestHistory(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	d.createTenSeats()
	requireHoldStatus(t, d.connectToReplicas(east), 0, reservation.StatusOK)
	d.waitUntilCommitIsReplicated()
	parentID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	for _, id := range east {
		d.killNode(id)
	}
	d.runCommand(0, "recover", "--promote-region", "west")
	d.loadCluster()
	firstID := d.getStatus().Replicas[3].Status.Replica.HistoryID
	content, err := json.Marshal(admin.RecoveryRecord{PendingForks: []admin.PendingFork{
		{ID: firstID, LatestID: parentID, InitiatorIndex: 3, Voters: []int{3, 4, 5}},
	}})
	require.NoError(t, err)
	path := filepath.Join(filepath.Dir(d.getConfigPath()), "recovered-"+d.cluster.ClusterID.String())
	require.NoError(t, os.WriteFile(path, content, 0o600))
	output := d.runCommand(0, "recover", "--promote-region", "west")
	requireText(t, output, "It continues history "+firstID.String())
	_, listCommand, _ := strings.Cut(output, "\n  packlog ")
	requireText(t, d.runCommand(0, strings.Fields(listCommand)...), `"paused"`)
	requireText(t, d.runCommand(0, "tail", "--operation", "hold"), `"seat_index":0`)
	requireText(t, d.runCommand(1, "recover", "--promote-region", "west"), "no history was begun")
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, id := range east { // Their logs may end with a test write that the fork lacks.
		d.replaceDataDirectory(id, t.TempDir())
		d.startNode(id)
	}
	d.waitUntilHealthy()
	requireText(t, d.runCommand(0, "recover", "--promote-region", "west"), "no history was begun")
}
