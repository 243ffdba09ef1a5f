package operations_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// writePendingFork leaves the record of a promotion of west that was killed after its request.
func (d *deployment) writePendingFork(id, parentID wire.HistoryID) {
	content, err := json.Marshal(admin.RecoveryRecord{PendingForks: []admin.PendingFork{
		{ID: id, LatestID: parentID, InitiatorIndex: 3, Voters: []int{3, 4, 5}},
	}})
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.getRecoveryRecordPath(), content, 0o600))
}

func TestCommandWithTheRecordOfAnInterruptedPromotionRefusesAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	var record admin.RecoveryRecord
	content, err := os.ReadFile(d.getRecoveryRecordPath())
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &record))
	d.writePendingFork(record.HistoryID, wire.HistoryID{})
	arguments := append([]string{"--timeout", "3s", "--config", earlierPath}, firstSeatHoldArguments...)
	if output, exitCode := runPacklog(t, d.directory, arguments...); exitCode == 0 ||
		!strings.Contains(output, record.HistoryID.String()) {
		t.Errorf("the hold exits with %d, expected the refusal of the history: %s", exitCode, output)
	}
}

func TestRecoveryEndsTheRefusalOfAForkThatNeverBegan(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	d.createTenSeats()
	parentID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	d.writePendingFork(wire.NewForkHistoryID(1<<20, parentID, time.Now().UnixNano()), parentID)
	output, _ := runPacklog(t, d.directory, "status", "--config", d.getConfigPath())
	requireText(t, output, "run 'packlog recover' again")
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "--abandon-inherited-log")
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--abandon-inherited-log"), "has begun")
	d.waitUntilHealthy()
	d.runCommand(0, "sale", "open", "--show", "1")
	requireHoldStatus(t, d.connectToReplicas(east), 0, reservation.StatusOK)
}

func TestStatusBesideTheRecordDoesNotAdviseTheRolesOfAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, _ := deployReplacedRegion(t)
	var output string
	waitUntil(t, func() error {
		output, _ = runPacklog(t, d.directory, "status", "--config", d.getConfigPath())
		if !strings.Contains(output, "Primary replica-") {
			return errors.New("east has no primary: " + output)
		}
		return nil
	})
	if strings.Contains(output, "Use the cluster file") || !strings.Contains(output, "which replaces history") {
		t.Fatalf("expected the replacement of the history, and no advice to change the roles: %s", output)
	}
}

func TestKnownBugGatewayKeepsAWithdrawnForkUntilItsRestart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.waitUntilHealthy()
	id, parentID := d.cluster.GetNodeIDs()[3], d.getStatus().Replicas[0].Status.Replica.HistoryID
	d.killNode(id)
	d.writePendingFork(wire.NewForkHistoryID(1<<20, parentID, time.Now().UnixNano()), parentID)
	path := filepath.Join(d.machines[id].directory, filepath.Base(d.getRecoveryRecordPath()))
	require.NoError(t, os.Rename(d.getRecoveryRecordPath(), path))
	d.startNode(id)
	waitUntil(t, func() error {
		if report := d.getStatus().Gateways[0]; report.Status == nil {
			return errors.New(report.Error)
		}
		return nil
	})
	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o600))
	var violation error
	if output, exitCode := runPacklog(t, d.directory, "status", "--wait", "5s"); exitCode != 0 {
		requireText(t, output, "it reaches no primary")
		violation = errors.New("the gateway refuses the cluster, although its record has no fork")
	}
	d.killNode(id)
	d.startNode(id)
	d.waitUntilHealthy()
	knownbug.ExpectFailure(t, violation)
}
