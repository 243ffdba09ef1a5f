package operations_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (d *deployment) runAppend(expectedExitCode int, input string, arguments ...string) string {
	d.t.Helper()
	command := newCommand(d.t.Context(), d.directory, append([]string{"append"}, arguments...)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode {
		d.t.Fatalf("append %q ended with %v, expected exit code %d:\n%s", arguments, err, expectedExitCode, output)
	}
	return string(output)
}

func TestAppendAndTailCommands(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	offsets := strings.Fields(d.runAppend(0, "", "first", "two\nlines"))
	requireText(t, d.runAppend(1, "", "valid", strings.Repeat("x", 129)), "argument 2: the event has 129 bytes")
	requireText(t, d.runAppend(0, "a\r\n\nc", "--json"), `"sequence":4}`)
	requireText(t, d.runAppend(1, "00ff\nxy\n01\n", "--encoding", "hex"), "event 2 of the input")
	requireText(t, d.runAppend(1, strings.Repeat("r", 130), "--encoding", "raw"), "ends after 2 of its 128 bytes")
	requireText(t, d.runAppend(1, strings.Repeat("x", 1<<20)), "only the 0 before it were appended")

	lines := strings.Split(strings.TrimSpace(d.runCommand(0, "tail", "--from", offsets[1])), "\n")
	expectedFields := []string{`"text":"two\nlines"`, `"text":"a"`, `"text":""`, `"text":"c"`, `"base64":"AP8AAA`,
		`"rrr`}
	if len(lines) != len(expectedFields) {
		t.Fatalf("tail printed %q, expected %d lines", lines, len(expectedFields))
	}
	requireText(t, lines[0], `{"offset":"`+offsets[1]+`","sequence":1,`)
	for index, line := range lines {
		requireText(t, line, expectedFields[index])
	}

	content := d.runCommand(0, "tail", "--encoding", "raw")
	copyOffsets := strings.Fields(d.runAppend(0, d.runCommand(0, "tail"), "--encoding", "jsonl"))
	var adminAddresses []string
	for _, replica := range d.cluster.Replicas {
		adminAddresses = append(adminAddresses, replica.AdminAddress)
	}
	copied := d.runCommand(0, "tail", "--encoding", "raw", "--from", copyOffsets[0],
		"--admin-addresses", strings.Join(adminAddresses, ","), "--credential", d.getCredentialPath("consumer"))
	if copied != content || len(content) != 7*len(eventlog.Event{}) {
		t.Errorf("the copied events are %q, expected the 7 events %q", copied, content)
	}

	requireText(t, d.runCommand(1, "tail", "--from", "snapshot"), "an event log has no snapshot")
	requireText(t, d.runCommand(3, "sale", "open", "--show", "1"), `the cluster runs "eventlog"`)
	requireText(t, d.runAppend(3, "", "x", "--credential", d.getCredentialPath("consumer")), "access denied")
	requireText(t, deployCluster(t, 3, 0).runAppend(3, "", "x"), `the cluster runs "ticketing"`)
}

func TestAppendAcknowledgesEachLineOnlyWithAMajority(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1, eventLogFlag)
	command := newCommand(t.Context(), d.directory, "append", "--json", "--timeout", "5s")
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	lines := bufio.NewScanner(output)
	fmt.Fprint(input, "first\nsec")
	lines.Scan()
	requireText(t, lines.Text(), `"sequence":0}`)

	for _, backup := range d.waitForPrimary()[1:] {
		d.killNode(backup)
	}
	fmt.Fprint(input, "ond\n")
	if lines.Scan() {
		t.Errorf("append printed %q without a majority", lines.Text())
	}
	if err := command.Wait(); command.ProcessState.ExitCode() != 4 {
		t.Errorf("append ended with %v, expected exit code 4", err)
	}
	requireText(t, errorOutput.String(), "events 2 to 2: outcome unknown")
}

// eventsRequest is a call of /v1/events. It is a POST if it has a body.
type eventsRequest struct {
	replicaIndex                     int
	credentialName, query, key, body string
}

func (d *deployment) callEvents(expectedStatusCode int, call eventsRequest) string {
	d.t.Helper()
	method, url := http.MethodGet, "https://"+d.cluster.Replicas[call.replicaIndex].HTTPAddress+"/v1/events"+call.query
	if call.body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(d.t.Context(), method, url, strings.NewReader(call.body))
	require.NoError(d.t, err)
	if call.credentialName != "" {
		request.Header.Set("Authorization", "Bearer "+d.loadCredential(call.credentialName).Token)
	}
	if call.key != "" {
		request.Header.Set("Idempotency-Key", call.key)
	}
	response, err := d.newHTTPCaller().client.Do(request)
	require.NoError(d.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatusCode {
		d.t.Fatalf("%.200v gave %s, %s and %v, expected %d", call, response.Status, body, err, expectedStatusCode)
	}
	return string(body)
}

func TestEventLogHTTPAPI(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	const body = `{"events":[{"text":"first"},{"hex":"00ff"}]}`
	keyed := eventsRequest{credentialName: "sales", key: "k1", body: body}
	firstResponse := d.callEvents(http.StatusOK, keyed)
	replicas := d.waitForPrimary()
	d.killNode(replicas[0])
	d.startNode(replicas[0])
	d.waitUntilHealthy()
	keyed.replicaIndex = 1
	requireText(t, d.callEvents(http.StatusOK, keyed), firstResponse)

	formatEvents := func(events string) string { return `{"events":[` + events + `{"text":"valid"}]}` }
	for _, test := range []struct {
		credentialName, query, key, body string
		expectedStatusCode               int
		expectedText                     string
	}{
		{"", "", "", body, 401, "unauthenticated"},
		{"", "", "", "", 401, "unauthenticated"},
		{"consumer", "", "", body, 403, "forbidden"},
		{"sales", "", "", "", 403, "forbidden"},
		{"sales", "", "k1", formatEvents(""), 422, "idempotency_key_conflict"},
		{"sales", "", "", `{"events":[]}`, 400, "expected 1 to 64"},
		{"sales", "", "", formatEvents(strings.Repeat(`{"text":""},`, 64)), 400, "expected 1 to 64"},
		{"sales", "", "", formatEvents(`{"text":"` + strings.Repeat("x", 129) + `"},`), 400, "129 bytes"},
		{"sales", "", "", formatEvents(`{"data":"x"},`), 400, "unknown field"},
		{"sales", "", "", formatEvents(strings.Repeat(" ", 128<<10)), 413, "body_too_large"},
		{"consumer", "?from=snapshot", "", "", 400, "no snapshot"},
		{"consumer", "?encoding=utf16", "", "", 400, "expected text, hex or base64"},
		{"consumer", "?from=00000000-1-0", "", "", 410, "offset_not_retained"},
	} {
		call := eventsRequest{0, test.credentialName, test.query, test.key, test.body}
		requireText(t, d.callEvents(test.expectedStatusCode, call), test.expectedText)
	}
	requireText(t, d.callEvents(http.StatusOK, eventsRequest{credentialName: "sales", body: body}), `"sequence":3}]`)

	var appended struct{ Results []eventlog.Position }
	require.NoError(t, json.Unmarshal([]byte(firstResponse), &appended))
	offset := appended.Results[1].Offset.String()
	stream := d.callEvents(http.StatusOK,
		eventsRequest{credentialName: "consumer", query: "?encoding=hex&from=" + offset})
	for _, expected := range []string{`{"offset":"` + offset + `","sequence":1,`, `"hex":"00ff00`, `"end":true`} {
		requireText(t, stream, expected)
	}
	if count := strings.Count(stream, `"sequence"`); count != 3 {
		t.Errorf("the stream has %d events, expected 3:\n%s", count, stream)
	}
}

func TestBenchChecksAnEventLog(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	output := d.runCommand(0, "bench", "--application", eventlog.ApplicationName, "--rate", "500", "--clients", "10",
		"--duration", "1s", "--history", "run.history")
	requireText(t, output, "consumers read each event at its offset")
	requireText(t, d.runCommand(0, "bench", "check", "run.history"), " 0 violations")
}
