package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

const exitCodeRejected = 2

func (d *deployment) waitForTable(expected statestore.TableUsage) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		if tables := d.getStatus().Tables; !slices.Contains(tables, expected) {
			return fmt.Errorf("tables = %+v, expected an entry %+v", tables, expected)
		}
		return nil
	})
}

// The test follows the runbook "A table is full".
func TestFullTableIsRelievedByADeletionOrARaise(t *testing.T) {
	t.Parallel()
	const seatLimit = "limits.max_seat_count=1000"
	d := deployCluster(t, 3, 0, seatLimit)
	manifestPath, backupPath := filepath.Join(d.directory, "venue.csv"), filepath.Join(d.directory, "sale.packlog")
	require.NoError(t, os.WriteFile(manifestPath, []byte("section,row,first_seat,last_seat\nStalls,A,1,600\n"), 0o600))
	d.runCommand(0, "import", manifestPath, "--show", "1")
	d.runCommand(0, "hold", "--show", "1", "--section", "Stalls", "--quantity", "2")
	requireText(t, d.runCommand(exitCodeRejected, "import", manifestPath, "--show", "2"), "table seats")

	requireText(t, d.runCommand(exitCodeRejected, "inventory", "delete-show", "--show", "1", "--force"), "sale close")
	d.runCommand(0, "sale", "close", "--show", "1")
	requireText(t, d.runCommand(0, "list", "shows"), "closed")
	requireText(t, d.runCommand(exitCodeRejected, "inventory", "delete-show", "--show", "1"), "--force")
	d.runCommand(0, "inventory", "delete-show", "--show", "1", "--force")
	requireText(t, d.runCommand(exitCodeRejected, "inventory", "delete-show", "--show", "1"), "show_not_found")
	d.waitForTable(statestore.TableUsage{Name: "labels", Limit: 1064})
	d.waitForTable(statestore.TableUsage{Name: "tickets", Limit: 1000})
	d.runCommand(0, "import", manifestPath, "--show", "2")

	raiseLimit := func(expectedExitCode int, table, limit string) string {
		return d.runCommand(expectedExitCode, "inventory", "raise-limit", "--table", table, "--limit", limit)
	}
	requireText(t, raiseLimit(exitCodeRejected, "seats", "999"), "limit_out_of_range")
	requireText(t, raiseLimit(1, "chairs", "5000"), "expected one of")
	raiseLimit(0, "seats", "5000")
	raiseLimit(0, "sessions", "2000000")
	raiseLimit(0, "idempotency_key_bytes", "1GiB")
	requireText(t, d.runCommand(exitCodeRejected, "import", manifestPath, "--show", "1"), "show_deleted")
	d.runCommand(0, "import", manifestPath, "--show", "4")
	changes := d.runCommand(0, "tail")
	requireText(t, changes, `"operation":"delete_show","show":1,"force":true}`)
	requireText(t, changes, `"operation":"raise_limit","table":"seats","limit":5000}`)

	d.runCommand(0, "backup", backupPath)
	restored := initializeCluster(t, 3, 0, seatLimit)
	for _, id := range restored.cluster.GetNodeIDs() {
		arguments := []string{"restore", "--config", config.FileName, "--index", fmt.Sprint(id.Index), backupPath}
		if output, exitCode := runPacklog(t, restored.machines[id].directory, arguments...); exitCode != 0 {
			t.Fatalf("restore exited with %d:\n%s", exitCode, output)
		}
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	restored.waitForTable(statestore.TableUsage{Name: "seats", Used: 1200, Limit: 5000})
	restored.waitForTable(statestore.TableUsage{Name: "idempotency_key_bytes", Limit: 1 << 30})
	restored.runCommand(0, "import", manifestPath, "--show", "3")
}

// It is not parallel, because the default inventory is sized for all cores of the machine.
func TestBenchmarkDeletesOnlyItsOwnShows(t *testing.T) {
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "inventory", "create-show", "--show", "1")
	output, exitCode := runPacklog(t, d.directory,
		"bench", "--config", d.getConfigPath(), "--rate", "100", "--clients", "10", "--duration", "1s")
	if exitCode < 0 { // Other exit codes depend on the latency.
		t.Fatalf("a signal has ended the benchmark:\n%s", output)
	}
	requireText(t, d.runCommand(0, "tail")+output, `"operation":"delete_show"`)
	if shows := d.runCommand(0, "list", "shows", "--json"); strings.Count(shows, `"show":`) != 1 {
		t.Errorf("shows after the benchmark = %s, expected only show 1", shows)
	}
}

func TestEventLogRaisesItsLimits(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	limits := map[string]uint64{"sessions": 2_000_000, "reply_cache_bytes": 1 << 30, "idempotency_key_bytes": 1 << 29}
	for table, limit := range limits {
		for range 2 {
			d.runCommand(0, "raise-limit", "--table", table, "--limit", fmt.Sprint(limit))
		}
		for _, invalid := range []uint64{limit - 1, 1 << 62} {
			requireText(t, d.runCommand(1, "raise-limit", "--table", table, "--limit", fmt.Sprint(invalid)), "ceiling")
		}
	}
	requireText(t, d.runCommand(1, "raise-limit", "--table", "seats", "--limit", "1"), "expected sessions")
	d.compareStateHashes()
	d.terminateEveryNode()
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	d.appendTextEvent("after the restart")
	for table, limit := range limits {
		isRaised := func(usage statestore.TableUsage) bool { return usage.Name == table && usage.Limit == limit }
		if tables := d.getStatus().Tables; !slices.ContainsFunc(tables, isRaised) {
			t.Errorf("the tables are %+v, expected %s with limit %d", tables, table, limit)
		}
	}
}
