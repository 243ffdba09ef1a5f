package operations_test

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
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
