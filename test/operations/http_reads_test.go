package operations_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const smallManifest = "section,row,first_seat,last_seat\nStalls,A,1,6\nStalls,B,1,4\n"

// openHTTP sends a request to the first gateway. headers alternates names and values.
func (d *deployment) openHTTP(credentialName, methodAndPath, body string, headers ...string) *http.Response {
	method, path, _ := strings.Cut(methodAndPath, " ")
	url := "https://" + d.cluster.Gateways[0].HTTPAddress + path
	request, err := http.NewRequestWithContext(d.t.Context(), method, url, strings.NewReader(body))
	require.NoError(d.t, err)
	credential := d.loadCredential(credentialName)
	request.Header.Set("Authorization", "Bearer "+credential.Token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	transport := &http.Transport{TLSClientConfig: credential.NewTLSConfig(), DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Do(request)
	require.NoError(d.t, err)
	return response
}

func (d *deployment) callHTTP(expectedCode int, credentialName, methodAndPath, body string, headers ...string) string {
	d.t.Helper()
	response := d.openHTTP(credentialName, methodAndPath, body, headers...)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedCode {
		d.t.Fatalf("%s: status %d, error %v and body %s; expected %d", methodAndPath, response.StatusCode, err, text,
			expectedCode)
	}
	return string(text)
}

func TestManifestListsAndFeedOverHTTP(t *testing.T) {
	t.Parallel()
	const importPath = "POST /v1/shows/1/manifest"
	d, customer := deployCluster(t, 3, 1), strings.Repeat("c", 32)
	d.callHTTP(403, "sales", importPath, smallManifest)
	d.callHTTP(400, "admin", importPath+"?dry_run", smallManifest)
	requireText(t, d.callHTTP(400, "admin", importPath, smallManifest+"Stalls,B,4,4\n"), "line 4")
	requireText(t, d.callHTTP(200, "admin", importPath+"?dry_run=true", smallManifest), `"capacity":10`)
	d.callHTTP(404, "sales", "GET /v1/shows/1", "")
	requireText(t, d.callHTTP(200, "admin", importPath+"?customer_limit=4", smallManifest), `"created_seat_count":10`)
	requireText(t, d.callHTTP(200, "admin", importPath, smallManifest), `"existing_seat_count":10`)
	d.callHTTP(200, "admin", "POST /v1/shows/2/manifest", smallManifest)

	d.runCommand(0, "hold", "--show", "2", "--section", "Stalls", "--quantity", "3")
	d.runCommand(0, "hold", "--show", "1", "--section", "Stalls", "--row", "B", "--seat", "2,3", "--customer", customer)
	requireText(t, d.runCommand(0, "list", "tickets", "--customer", customer, "--json"), `"row":"B","seat":"3"`)
	requireText(t, d.runCommand(0, "list", "reservations", "--show", "1"), customer)
	requireText(t, d.runCommand(0, "seat-map", "--show", "1"), ".hh.\n")
	requireText(t, d.runCommand(0, "availability", "--show", "1"), "public")
	requireText(t, d.runCommand(0, "availability", "--show", "1", "--json"), `"held":2`)
	d.callHTTP(409, "admin", importPath, "section,row,seat,blocked\nStalls,B,2,yes\n")
	requireText(t, d.runCommand(exitCodeRejected, "list", "reservations", "--show", "3"), "show_not_found")
	d.callHTTP(403, "sales", "GET /v1/shows/1/reservations", "")
	d.callHTTP(403, "sales", "GET /v1/changes", "")
	d.callHTTP(400, "consumer", "GET /v1/changes?after=", "")
	d.callHTTP(410, "consumer", "GET /v1/changes?from=00000000-1-0", "")

	d.callHTTP(200, "admin", "POST /v1/shows/4/manifest", "section,row,first_seat,last_seat,capacity,allocation,"+
		"price_level\nStalls,A,1,4,,,\nStalls,B,1,4,,presale,Gold\nPit,,,,70,public,Floor\nPit,,,,30,presale,Floor\n")
	layout := d.callHTTP(200, "sales", "GET /v1/shows/4/layout", "")
	requireText(t, layout, `"classes":[{"seat_index":4,"seat_count":4,"allocation":"presale","price_level":"Gold"}]`)
	requireText(t, layout, `"classes":[{"seat_index":0,"seat_count":100,"price_level":"Floor"}]`)
	seatMap := d.callHTTP(200, "sales", "GET /v1/shows/4/seat-map", "")
	requireText(t, seatMap, `{"allocation":"presale","sale_state":"paused"}`)
	requireText(t, seatMap, `[{"allocation":"public","capacity":70,"free":70,`)
	requireText(t, seatMap, `{"allocation":"presale","capacity":30,"free":30,`)

	const eventsPath = "GET /v1/changes?show=1&labels=true&follow=false"
	events := d.callHTTP(200, "consumer", eventsPath, "", "Accept", "text/event-stream")
	holds := regexp.MustCompile(`id: (.*)\ndata: .*"state":"held".*"row":"B","seat":"(.)"}\n\n`)
	matches := holds.FindAllStringSubmatch(events, -1)
	if len(matches) != 2 || strings.Contains(events, `"show":2`) || !strings.HasSuffix(events, "\"end\":true}\n\n") {
		t.Fatalf("the events of show 1 are\n%s", events)
	}
	events = d.callHTTP(200, "consumer", eventsPath, "", "Accept", "text/event-stream", "Last-Event-ID", matches[0][1])
	// A start that takes over a second reports the resumed offset first.
	waitPattern := regexp.MustCompile(`^(event: progress\nid: ` + matches[0][1] +
		`\ndata: {"progress":true,"next_offset":"[^"]*"(,"waiting":true)?}\n\n)*`)
	if !strings.HasPrefix(waitPattern.ReplaceAllString(events, ""), matches[1][0]) {
		t.Fatalf("the resumed events are\n%s\nexpected a start of %q", events, matches[1][0])
	}

	response := d.openHTTP("consumer", "GET /v1/changes?from=latest&follow=true", "")
	defer response.Body.Close()
	d.runCommand(0, "credentials", "revoke", "consumer")
	d.copyFiles(d.cluster.GetNodeIDs()...)
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		requireText(t, lines.Text(), `{"progress":true,"next_offset":`)
	}
	require.NoError(t, lines.Err()) // The revocation, and not the client's timeout, has ended the stream.
}

func TestGoClientImportsAManifest(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	importer, err := client.NewHTTPClient(client.Config{
		Addresses: []string{d.cluster.Gateways[0].HTTPAddress}, CredentialFile: d.getCredentialPath("admin"),
	})
	require.NoError(t, err)
	defer importer.Close()
	expectImport := func(manifest, isDryRun string, expected *reservation.ImportReport, expectedError error) {
		t.Helper()
		parameters := url.Values{"dry_run": {isDryRun}}
		report, err := importer.ImportManifest(t.Context(), 1, strings.NewReader(manifest), parameters)
		if !reflect.DeepEqual(report, expected) || !errors.Is(err, expectedError) {
			t.Fatalf("report is %+v with error %v, expected %+v and %v", report, err, expected, expectedError)
		}
	}
	expectImport(smallManifest, "true", nil, nil)
	expectImport(smallManifest+"Stalls,B,4,4\n", "false", nil, client.ErrNotApplied)
	expectImport(smallManifest, "false",
		&reservation.ImportReport{IsShowCreated: true, CreatedSectionCount: 1, CreatedSeatCount: 10}, nil)
	d.runCommand(0, "hold", "--show", "1", "--section", "Stalls", "--row", "B", "--seat", "2")
	expectImport("section,row,seat,blocked\nStalls,B,2,yes\n", "false",
		&reservation.ImportReport{ExistingSeatCount: 1, UnlistedSeatCount: 9, TakenBlockedSeatCount: 1},
		client.ErrBlockConflict)
	d.killNode(config.NodeID{Kind: config.KindGateway})
	expectImport(smallManifest, "false", nil, client.ErrOutcomeUnknown)
}

// Each map must equal the feed up to its offset, also across a view change.
func TestSeatMapsEqualTheFeedAcrossAFailover(t *testing.T) {
	t.Parallel()
	const seatCount = 5000
	d := deployCluster(t, 3, 1)
	d.callHTTP(200, "admin", "POST /v1/shows/1/manifest", "section,row,first_seat,last_seat\nStalls,A,1,5000\n")
	reader, err := client.NewHTTPClient(client.Config{
		Addresses: []string{d.cluster.Gateways[0].HTTPAddress}, CredentialFile: d.getCredentialPath("sales"),
	})
	require.NoError(t, err)
	defer reader.Close()
	first, err := reader.GetSeatMap(t.Context(), 1)
	require.NoError(t, err)
	seatMaps := []*reservation.SeatMap{first}
	collectMaps := func(totalCount int) {
		waitUntil(t, func() error {
			previous := seatMaps[len(seatMaps)-1]
			seatMap, err := reader.RefreshSeatMap(t.Context(), previous)
			if err == nil && seatMap.Offset != previous.Offset {
				seatMaps = append(seatMaps, seatMap)
			}
			if len(seatMaps) < totalCount {
				return errors.Join(err, fmt.Errorf("%d maps, expected %d", len(seatMaps), totalCount))
			}
			return nil
		})
	}
	stopHolds := d.startShortHolds(seatCount)
	defer stopHolds()
	collectMaps(6)
	replicas := d.waitForPrimary()
	d.killNode(replicas[0])
	collectMaps(12)
	stopHolds()

	changes := d.readAllChanges()
	for _, seatMap := range seatMaps {
		offset, err := client.ParseOffset(seatMap.Offset)
		require.NoError(t, err)
		isHeld := make([]bool, seatCount)
		for _, change := range changes {
			if change.State != 0 && change.Offset.Op < offset.Op {
				isHeld[change.Event.Seat] = change.State == reservation.SeatHeld
			}
		}
		for seat, expected := range isHeld {
			if state := seatMap.Sections[0].GetState(uint32(seat)); (state == reservation.SeatHeld) != expected {
				t.Fatalf("seat %d is %v at offset %v, unlike in the feed", seat, state, offset)
			}
		}
	}

	d.killNode(replicas[1])
	waitUntil(t, func() error {
		if _, err := reader.GetSeatMap(t.Context(), 1); err == nil {
			return errors.New("a minority still serves the seat map")
		}
		return nil
	})
}

// startShortHolds holds and releases random seats of show 1, and returns the function that stops it.
func (d *deployment) startShortHolds(seatCount uint32) (stop func()) {
	seller, err := client.Connect(d.t.Context(), client.Config{
		Addresses: []string{d.cluster.Gateways[0].ClientAddress}, CredentialFile: d.getCredentialPath("sales"),
	})
	require.NoError(d.t, err)
	ctx, cancel := context.WithCancel(d.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		defer seller.Close()
		for random := rand.New(rand.NewPCG(1, 0)); ctx.Err() == nil; {
			seats := reservation.Seats{Show: 1, Seat: random.Uint32N(seatCount), Quantity: 1}
			id := reservation.ID{1, byte(seats.Seat), byte(seats.Seat >> 8)}
			if result, _ := seller.Hold(ctx, seats, id, id, 600); result.Status == reservation.StatusRepeated {
				_, _ = seller.Release(ctx, seats, id) // The feed has the outcome.
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (d *deployment) readAllChanges() (changes []client.Change) {
	settings := client.SubscribeConfig{CredentialFile: d.getCredentialPath("consumer"), StopsAtEnd: true}
	for _, node := range d.cluster.Replicas {
		settings.AdminAddresses = append(settings.AdminAddresses, node.AdminAddress)
	}
	subscription, err := client.Subscribe(d.t.Context(), settings)
	require.NoError(d.t, err)
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(d.t.Context())
		if errors.Is(err, io.EOF) {
			return changes
		}
		require.NoError(d.t, err)
		changes = append(changes, batch.Changes...)
	}
}

func TestStreamsOfOneCredentialLeaveStreamsToAnother(t *testing.T) {
	t.Parallel()
	const streamPath, credentialStreamCount = "GET /v1/changes?follow=true&from=latest", 16
	d := deployCluster(t, 3, 1)
	d.createSeats()
	for range credentialStreamCount {
		response := d.openHTTP("consumer", streamPath, "")
		t.Cleanup(func() { _ = response.Body.Close() })
		if response.StatusCode != http.StatusOK {
			t.Fatalf("a stream has status %d, expected 200", response.StatusCode)
		}
	}
	requireText(t, d.callHTTP(503, "consumer", streamPath, ""), "this credential has 16 of its 16")
	d.callHTTP(200, "admin", "GET /v1/changes", "")

	// A running gateway moves its streams after a view change, which would free slots during the count.
	gateway := d.machines[config.NewGatewayID(0)].process.Process
	require.NoError(t, gateway.Signal(syscall.SIGSTOP))
	defer func() { require.NoError(t, gateway.Signal(syscall.SIGCONT)) }()
	_, err := syscall.Wait4(gateway.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)

	// The replicas count the streams over HTTP as the credential's, and ignore its claim to be another.
	const replicaStreamCount = 32
	historyID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	credential, directCount := d.loadCredential("consumer"), 0
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()}}
	for _, replica := range d.cluster.Replicas {
		for range replicaStreamCount + 1 {
			url := "https://" + replica.AdminAddress + changestream.StreamPath + "?from=1000000&history_id=" +
				historyID.String()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+credential.Token)
			request.Header.Set(changestream.CredentialNameHeader, "admin")
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			if response.StatusCode == http.StatusOK {
				directCount++
			}
		}
	}
	if expected := len(d.cluster.Replicas)*replicaStreamCount - credentialStreamCount; directCount != expected {
		t.Errorf("the replicas accepted %d further streams, expected %d", directCount, expected)
	}
}
