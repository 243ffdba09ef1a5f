package main

import (
	"flag"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var runsScenarios = flag.Bool("scenarios", false,
	"run the scenarios and TestRandomFaults, which take minutes and mount file systems if run as root")

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "packlog-promises-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	if binaryPath, err = buildBinary(directory); err != nil {
		log.Panic(err)
	}
	m.Run()
}

func newTestOptions(seed uint64, replicaCount int, faultNames ...string) options {
	return options{seed: seed, replicaCount: replicaCount, clientCount: 4, requestRate: 400,
		snapshotInterval: defaultSnapshotInterval,
		usesDatagrams:    true, binaryPath: binaryPath, faultNames: faultNames}
}

func requireNoViolation(t *testing.T, history *record, err error) {
	t.Helper()
	if err == nil {
		err = reportRecord(history)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func runAndCheck(t *testing.T, settings options) *record {
	t.Helper()
	history, err := runLocalCluster(t.Context(), settings, t.TempDir())
	requireNoViolation(t, history, err)
	return history
}

func TestThreeReplicas(t *testing.T) {
	t.Parallel()
	history := runAndCheck(t,
		newTestOptions(1, 3, "kill_primary", "drop_replies", "isolate_primary", "roll_back_witness", "pause_majority",
			"reinstate_primary", "return_witness", "restore_sealed_copy", "stutter_gateway"))
	testCorruptedRecords(t, history, slices.Concat(commonCorruptions, ticketingCorruptions, venueCorruptions))
}

func TestEventLog(t *testing.T) {
	t.Parallel()
	settings := newTestOptions(5, 3, "kill_primary", "drop_replies", "reboot_all")
	settings.application, settings.usesTLS = "eventlog", true
	testCorruptedRecords(t, runAndCheck(t, settings), slices.Concat(commonCorruptions, eventLogCorruptions))
}

func TestFiveReplicasWithTLS(t *testing.T) {
	t.Parallel()
	settings := newTestOptions(2, 5, "pause_primary", "erase_minority", "gateway_cannot_send", "kill_gateway",
		"reboot_all", "move_and_return",
		"recreate_needed")
	settings.usesTLS = true
	runAndCheck(t, settings)
}

func TestKillDuringRollback(t *testing.T) {
	t.Parallel()
	runAndCheck(t, newTestOptions(4, 3, "kill_during_rollback"))
}

func TestRestoreAfterFaults(t *testing.T) {
	t.Parallel()
	for _, application := range []string{"ticketing", "eventlog"} {
		t.Run(application, func(t *testing.T) {
			settings := newTestOptions(6, 3, "erase_minority", "isolate_primary")
			settings.application, settings.usesArchive = application, true
			if runAndCheck(t, settings).Restored == nil {
				t.Error("the record has no restore")
			}
		})
	}
}

func TestExternalCluster(t *testing.T) {
	t.Parallel()
	testExternalCluster(t, "ticketing")
}

func TestExternalEventLog(t *testing.T) {
	t.Parallel()
	testExternalCluster(t, "eventlog")
}

func testExternalCluster(t *testing.T, application string) {
	settings := newTestOptions(3, 4)
	settings.duration, settings.application = time.Second, application
	nodes := startCluster(t.Context(), settings, t.TempDir())
	defer nodes.closeCluster()
	if nodes.err != nil {
		t.Fatal(nodes.err)
	}
	for range 2 { // The second run finds a used cluster.
		history, err := runExternalCluster(t.Context(), settings, nodes.getPath("cluster.toml"))
		requireNoViolation(t, history, err)
	}
}

func TestParseOutage(t *testing.T) {
	startTime := time.Unix(100, 0)
	outage, err := parseOutage("101.5,103", startTime)
	if err != nil || outage.Start != 1500*time.Millisecond || outage.End != 3*time.Second {
		t.Errorf("got %+v and %v, expected 1.5 s to 3 s", outage, err)
	}
	for _, text := range []string{"", "101", "103,101", "99,101", "a,b"} {
		if _, err := parseOutage(text, startTime); err == nil {
			t.Errorf("expected an error for %q", text)
		}
	}
}

func requireScenarios(t *testing.T) {
	if !*runsScenarios {
		t.Skip("needs -scenarios")
	}
}

func TestScenarios(t *testing.T) {
	requireScenarios(t)
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		if scenarios[name].isLong {
			continue // See TestPromiseCheckRunsEveryLongScenario.
		}
		t.Run(name, func(t *testing.T) {
			if scenarios[name].needsVolumes {
				require.RootUser(t)
			}
			runAndCheck(t, newTestOptions(1, 3, name))
		})
	}
}

func TestPromiseCheckRunsEveryLongScenario(t *testing.T) {
	script, err := os.ReadFile("../../.ci/promises")
	require.NoError(t, err)
	for name, scenario := range scenarios {
		if scenario.isLong && !regexp.MustCompile(`(?m) ?-faults (\w+,)*`+name+`(,|$)`).Match(script) {
			t.Errorf(".ci/promises does not run the scenario %s", name)
		}
	}
}

// TestScenariosWithForks runs three of the long scenarios and their checks on corrupted records.
func TestScenariosWithForks(t *testing.T) {
	requireScenarios(t)
	t.Parallel()
	t.Run("lost_region", func(t *testing.T) {
		t.Parallel()
		testCorruptedRecords(t, runAndCheck(t, newTestOptions(1, 3, "lost_region")), forkCorruptions)
	})
	t.Run("trust_old_disks", func(t *testing.T) {
		t.Parallel()
		settings := newTestOptions(2, 3, "prune", "trust_old_disks")
		settings.application = "eventlog"
		testCorruptedRecords(t, runAndCheck(t, settings), archiveCorruptions)
	})
}

func TestRandomFaults(t *testing.T) {
	requireScenarios(t)
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(randomFaults)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runAndCheck(t, newTestOptions(1, 3, name))
		})
	}
}
