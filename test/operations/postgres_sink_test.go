package operations_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	exitCodeNewHistory = 2
	exitCodeFenced     = 3
)

// sinkDeployment is a cluster with the database of its sink.
type sinkDeployment struct {
	*deployment
	database *pgtest.Server
}

func deploySink(t *testing.T) sinkDeployment {
	database := pgtest.StartServer(t)
	return sinkDeployment{deployCluster(t, 3, 0), database}
}

func (d sinkDeployment) listSinkArguments(flags ...string) []string {
	return append([]string{"sink", "postgres", "--database-url", d.database.URL,
		"--credential", d.getCredentialPath("consumer")}, flags...)
}

func (d sinkDeployment) runSinkOnce(expectedExitCode int, flags ...string) string {
	d.t.Helper()
	return d.runCommand(expectedExitCode, append(d.listSinkArguments(flags...), "--once")...)
}

func (d sinkDeployment) startSink(flags ...string) *exec.Cmd {
	process := newCommand(d.t.Context(), d.directory, d.listSinkArguments(flags...)...)
	process.Stderr = new(bytes.Buffer)
	require.NoError(d.t, process.Start())
	d.t.Cleanup(func() {
		if _ = process.Wait(); d.t.Failed() { // The test's context has killed it.
			d.t.Log(process.Stderr)
		}
	})
	return process
}

func (d sinkDeployment) queryTexts(query string) []string {
	d.t.Helper()
	texts, err := d.database.QueryTexts(query)
	require.NoError(d.t, err)
	return texts
}

func (d sinkDeployment) requireRows(query string, expected ...string) {
	d.t.Helper()
	if actual := d.queryTexts(query); !slices.Equal(actual, expected) {
		d.t.Fatalf("%s returns %d rows, expected %d:\n%.2000s\n%.2000s", query, len(actual), len(expected),
			fmt.Sprintf("%q", actual), fmt.Sprintf("%q", expected))
	}
}

func (d sinkDeployment) waitForCondition(query string) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		if texts, err := d.database.QueryTexts(query); !slices.Equal(texts, []string{"true"}) {
			return fmt.Errorf("%s returns %q and the error %w", query, texts, err)
		}
		return nil
	})
}

func (d sinkDeployment) waitForMoreChanges() {
	d.t.Helper()
	d.waitForCondition("SELECT (count(*) > 0)::text FROM packlog.changes")
	rowCount := d.queryTexts("SELECT count(*)::text FROM packlog.changes")[0]
	d.waitForCondition("SELECT (count(*) > " + rowCount + ")::text FROM packlog.changes")
}

// listTailFields returns the named fields of each change, without those that it lacks.
func (d sinkDeployment) listTailFields(from string, names ...string) (rows []string) {
	for text := range strings.Lines(d.runCommand(0, "tail", "--from", from)) {
		var line map[string]any
		var values []string
		require.NoError(d.t, json.Unmarshal([]byte(text), &line))
		for _, name := range names {
			if line[name] != nil {
				values = append(values, fmt.Sprint(line[name]))
			}
		}
		if values != nil {
			rows = append(rows, strings.Join(values, " "))
		}
	}
	return rows
}

func (d sinkDeployment) compareChanges() {
	d.t.Helper()
	d.requireRows(`SELECT concat_ws(' ', concat_ws('-', history, op, change_index), operation, credential, show, state,
		to_char(expires_at AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SSZ')) FROM packlog.changes
		ORDER BY op, change_index`,
		d.listTailFields("oldest", "offset", "operation", "credential", "show", "state", "expires_at")...)
}

func (d sinkDeployment) compareTickets() {
	d.t.Helper()
	expected := d.listTailFields("snapshot",
		"show", "section_id", "seat_index", "state", "reservation_id", "customer_id")
	d.requireRows(`SELECT replace(concat_ws(' ', show, section_id, seat_index, state, reservation_id, customer_id),
		'-', '') FROM packlog.tickets ORDER BY 1`, slices.Sorted(slices.Values(expected))...)
}

func (d sinkDeployment) applyEvents(events ...reservation.Event) {
	d.t.Helper()
	_, err := d.connectClient("admin").ApplyAll(d.t.Context(), events...)
	require.NoError(d.t, err)
}

// sellShow makes 6 changes, of which 2 sell a seat.
func (d sinkDeployment) sellShow(show uint32) {
	d.t.Helper()
	id := reservation.NewID()
	d.applyEvents(reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 0, 10),
		reservation.NewHoldInShow(show, 2, id, id, 3600), reservation.NewConfirmReservation(id))
}

func TestSinkCopiesEachChangeOnceThroughFaults(t *testing.T) {
	t.Parallel()
	d := deploySink(t)
	load := d.startLoad()
	for range 3 {
		process := d.startSink()
		d.waitForMoreChanges()
		require.NoError(t, process.Process.Kill())
	}
	getOwnerToken := func() string { return d.queryTexts("SELECT owner_token FROM packlog.sink")[0] }
	startOwner := func(flags ...string) *exec.Cmd {
		earlierToken, process := getOwnerToken(), d.startSink(flags...)
		d.waitForCondition("SELECT (owner_token <> '" + earlierToken + "')::text FROM packlog.sink")
		d.waitForMoreChanges()
		return process
	}
	paused := startOwner()
	require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))
	metricsAddress := allocateHost() + ":9402"
	successor := startOwner("--metrics-address", metricsAddress)
	require.NoError(t, paused.Process.Signal(syscall.SIGCONT))
	require.ErrorText(t, paused.Wait(), fmt.Sprint("exit status ", exitCodeFenced))

	primaryID := d.waitForPrimary()[0]
	d.killNode(primaryID)
	d.database.Crash()
	load.waitForProgress()
	d.database.Restart()
	d.waitForMoreChanges()
	d.startNode(primaryID)
	load.stopAndVerify()
	waitUntil(t, func() error {
		response, err := http.Get("http://" + metricsAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if !regexp.MustCompile(`(?s)changes_total [1-9].*errors_total [1-9].*lag_ops 0\n`).Match(text) {
			return fmt.Errorf("the metrics show no change, no error or a lag:\n%s", text)
		}
		return err
	})
	require.NoError(t, successor.Process.Signal(syscall.SIGTERM))
	require.NoError(t, successor.Wait())
	d.runSinkOnce(0)
	d.compareChanges()
	d.compareTickets()
	d.requireRows("SELECT first_op::text FROM packlog.gaps")
}

func TestSinkStoresEveryKindOfChange(t *testing.T) {
	t.Parallel()
	d := deploySink(t)
	const sectionText = `'); DROP TABLE x;--"\u0000é`
	sectionLabel, err := reservation.NewSectionLabel(sectionText)
	require.NoError(t, err)
	d.sellShow(2)
	d.applyEvents(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 20),
		reservation.NewCreatePool(1, 1, 20), reservation.NewSetSectionLabel(1, 0, sectionLabel),
		reservation.NewSetSectionLabel(1, 1, reservation.Label{'a', 0, 0xff}),
		reservation.NewSetSaleState(2, reservation.SaleClosed), reservation.NewDeleteShow(2, true))
	for section := range uint32(2) { // In the pool, each reservation counts from 0.
		source, target, expiring := reservation.NewID(), reservation.NewID(), reservation.NewID()
		selectSeats := func(seat uint32, quantity uint16) reservation.Seats {
			return reservation.Seats{Show: 1, Section: section, Seat: seat, Quantity: quantity}
		}
		d.applyEvents(reservation.NewHold(selectSeats(0, 5), source, source, 3000),
			reservation.NewHold(selectSeats(5-5*section, 2), target, target, 3600),
			reservation.NewConfirmReservation(target), reservation.NewConfirm(selectSeats(0, 3), source),
			reservation.NewExtend(selectSeats(3, 1), source, 3600), reservation.NewRelease(selectSeats(4, 1), source),
			reservation.NewRefund(selectSeats(2, 1), source).WithOperationID(reservation.NewID()),
			reservation.NewTransfer(selectSeats(0, 1), source, target, target).WithOperationID(reservation.NewID()),
			reservation.NewHold(selectSeats(7-7*section, 1), expiring, expiring, 1))
	}
	d.startSink()
	d.waitForCondition("SELECT (count(*) = 2)::text FROM packlog.changes WHERE state = 'expired'")
	d.compareChanges()
	d.compareTickets()
	d.requireRows("SELECT count(*)::text FROM packlog.tickets", "10")
	d.requireRows("SELECT section FROM packlog.section_labels ORDER BY section_id", sectionText, "a\uFFFD\uFFFD")

	d.runSinkOnce(0, "--schema", `a"; $schema.`)
	d.requireRows(`SELECT count(*)::text FROM "a""; $schema.".tickets`, "10")
	requireText(t, d.runSinkOnce(1, "--schema", strings.Repeat("a", 64)), "1 to 63 bytes")
}

func findAcceptFlag(output string) []string {
	return strings.Fields(regexp.MustCompile(`--accept-history \w+`).FindString(output))
}

func TestSinkNamesTheRowsThatARestoreLacks(t *testing.T) {
	t.Parallel()
	d, backupPath := deploySink(t), filepath.Join(t.TempDir(), "backup")
	d.sellShow(1)
	d.runSinkOnce(0, "--schema", "behind")
	d.sellShow(2)
	d.runCommand(0, "backup", backupPath)
	d.sellShow(3)
	d.runSinkOnce(0)

	d.deployment = restoreCluster(t, backupPath)
	d.sellShow(4)
	output := d.runSinkOnce(exitCodeNewHistory)
	requireText(t, output, "lacks 6 stored changes")
	requireText(t, output, "with 2 sold seats")
	const gapText = "a snapshot will replace the unstored ones"
	if strings.Contains(output, gapText) {
		t.Errorf("a sink that has stored every restored change announces a gap:\n%s", output)
	}
	d.runSinkOnce(exitCodeNewHistory, "--accept-history", "00000000")
	d.requireRows("SELECT DISTINCT show::text FROM packlog.lost_changes", "3")
	for range 2 {
		d.runSinkOnce(0, findAcceptFlag(output)...)
		d.compareTickets()
		d.requireRows("SELECT show || ' ' || count(*) FROM packlog.changes GROUP BY show ORDER BY 1",
			"1 6", "2 6", "4 6")
		d.requireRows("SELECT show || ' ' || count(*) FROM packlog.abandoned_changes GROUP BY show", "3 6")
		d.requireRows("SELECT op::text FROM packlog.lost_changes UNION SELECT first_op::text FROM packlog.gaps")
	}

	// The restored cluster has no changes before the restore, so these two sinks need a snapshot.
	behindOutput := d.runSinkOnce(exitCodeNewHistory, "--schema", "behind")
	requireText(t, behindOutput, "lacks 0 stored changes")
	requireText(t, behindOutput, gapText)
	for _, schemaName := range []string{"behind", "fresh"} {
		requireText(t, d.runSinkOnce(0, append(findAcceptFlag(output), "--schema", schemaName)...), "snapshot")
	}
	d.sellShow(5)
	for _, schemaName := range []string{"behind", "fresh"} {
		d.runSinkOnce(0, "--schema", schemaName)
		d.requireRows("SELECT string_agg(show::text, '' ORDER BY show) FROM "+schemaName+".tickets", "11224455")
		d.requireRows("SELECT count(*)::text FROM "+schemaName+".gaps", "1")
	}
}

func TestSinkNamesTheRowsThatAForcedQuorumLacks(t *testing.T) {
	t.Parallel()
	d := deploySink(t)
	d.sellShow(1)
	d.runSinkOnce(0, "--schema", "behind")
	d.sellShow(2)
	d.compareStateHashes()
	ids, copies := d.waitForPrimary(), map[config.NodeID]string{}
	for _, id := range ids[1:] {
		d.killNode(id)
		copies[id] = d.copyDataDirectory(id)
		d.startNode(id)
	}
	d.waitUntilHealthy()
	d.sellShow(3)
	process := d.startSink()
	d.waitForCondition("SELECT (count(*) = 18)::text FROM packlog.changes")
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	for id, directory := range copies {
		d.replaceDataDirectory(id, directory)
	}
	d.forceQuorum(ids[1:]...)
	d.sellShow(4)
	require.ErrorText(t, process.Wait(), fmt.Sprint("exit status ", exitCodeNewHistory))
	d.requireRows("SELECT show || ' ' || count(*) FROM packlog.lost_changes GROUP BY show", "3 6")
	d.runSinkOnce(0, findAcceptFlag(fmt.Sprint(process.Stderr))...)
	d.compareChanges()
	d.compareTickets()
	d.runSinkOnce(0, "--schema", "behind")
	d.requireRows("SELECT c::text FROM behind.changes c ORDER BY 1",
		d.queryTexts("SELECT c::text FROM packlog.changes c ORDER BY 1")...)
}
