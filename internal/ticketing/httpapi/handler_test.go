package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/seatimport"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	orderID     = "0b5e0c7a9d2f4e51a3c86f1d2b7e4a90"
	nextOrderID = "7c1f3e9b5a2d4c60b8e7f4a1d3c29e05"
	holdPath    = "POST /v1/operations/hold"
	seatsBody   = `{"show":1,"section":"Stalls","row":"B","seat":"3","quantity":2,"reservation_id":"` + orderID + `"}`
)

type backendFunc func(multibatch.Batch, func(multibatch.Reply, error))

func (f backendFunc) Submit(_ gateway.Sender, batch multibatch.Batch, complete func(multibatch.Reply, error)) {
	f(batch, complete)
}

type caller struct {
	t       testing.TB
	handler http.Handler
	token   string
}

func newCaller(t testing.TB, backend httpserver.Backend) caller {
	return caller{t: t, handler: NewHandler(Options{Backend: backend})}
}

func (c caller) send(methodAndPath, key, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(methodAndPath, " ")
	request := httptest.NewRequestWithContext(c.t.Context(), method, path, strings.NewReader(body))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response := httptest.NewRecorder()
	c.handler.ServeHTTP(response, request)
	return response
}

// expect sends a request, checks its status code and that its body contains each part, and returns the body.
func (c caller) expect(statusCode int, methodAndPath, key, body string, parts ...string) string {
	c.t.Helper()
	response := c.send(methodAndPath, key, body)
	text := response.Body.String()
	if response.Code != statusCode || !json.Valid([]byte(text)) || slices.ContainsFunc(parts, func(part string) bool {
		return !strings.Contains(text, part)
	}) {
		c.t.Errorf("%s %.200s\ngot %d %s\nexpected %d with %q", methodAndPath, body, response.Code, text, statusCode,
			parts)
	}
	return text
}

func TestSaleWithLabels(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, holdPath, "1",
		strings.Replace(seatsBody, "{", `{"user_data":"c0ffee","customer_id":"`+orderID+`",`, 1),
		`"section":"Stalls","seat_index":22,"quantity":2,`+
			`"seats":[{"row":"B","seat":"3"},{"row":"B","seat":"4"}],"state":"held"`,
		`"expires_at":"2030-01-01T00:15:01Z"`)
	c.expect(409, holdPath, "2", strings.Replace(seatsBody, "0b5e", "ffff", 1), `"status":"seat_held"`)
	c.expect(200, "POST /v1/operations/confirm", "3", seatsBody, `"state":"sold"`)
	c.expect(200, "GET /v1/shows/1/sections/Stalls/seat?row=B&seat=4", "", "", `"seat_index":23`,
		`"customer_id":"`+orderID, `"user_data":"c0ffee00`)
	c.expect(200, "GET /v1/reservations/"+orderID, "", "",
		`"section":"Stalls","seat_index":23,"row":"B","seat":"4","state":"sold"`)
	c.expect(200, "GET /v1/shows/1", "", "", `"sale_state":"open"`, `"section":"Stalls","capacity":200,"free":198`,
		`"section":"Lawn"`)
	c.expect(200, "GET /v1/shows/1/section-ids/0/seats?first_seat_index=23&limit=70", "", "",
		`"seats":[{"seat_index":23,"row":"B","seat":"4","state":"sold"},`+
			`{"seat_index":24,"row":"B","seat":"5","state":"free"}`, `"next_seat_index":93`)
	c.expect(200, "POST /v1/operations/refund", "4", seatsBody, `"state":"free"`)
	c.expect(200, "POST /v1/operations/hold_best_available", "5",
		`{"show":1,"section":"Stalls","reservation_id":"`+nextOrderID+`"}`, `"seats":[{"row":"A","seat":"1"}]`)
	c.expect(200, holdPath, "6",
		`{"show":1,"section":"Lawn","seat_index":0,"quantity":4,"reservation_id":"`+nextOrderID+`"}`)
	c.expect(200, "GET /v1/shows/1/sections/Lawn", "", "", `"held":4`, `"is_pool":true`)
}

func TestOperationIDAppliesOnce(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	body := strings.Replace(seatsBody, "{", `{"operation_id":"`+nextOrderID+`",`, 1)
	c.expect(200, holdPath, "1", seatsBody)
	c.expect(200, "POST /v1/operations/confirm", "2", body)
	c.expect(200, "POST /v1/operations/refund", "3", body)
	c.expect(200, "POST /v1/operations/refund", "4", body, "already_applied")
	c.expect(400, holdPath, "5", body, "hold does not take operation_id")
}

func TestRequestHasOneResultPerEvent(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, "POST /v1/requests", "1", `{"events":[
		{"operation":"create_show","show":2,"sale_state":"paused","hold_limit_seconds":60},
		{"operation":"create_section","show":2,"section_id":3,"capacity":10,"row_length":5},
		{"operation":"block","show":2,"section_id":3,"seat_index":1,"linked":true},
		{"operation":"block","show":2,"section_id":3,"seat_index":10},
		{"operation":"hold","show":2,"section_id":3,"seat_index":1,"reservation_id":"`+orderID+`"}]}`,
		`"create_section","status":"ok"`, `"status":"linked_event_failed"`, `"status":"seat_not_found"`,
		`"status":"sale_paused"`)
	c.expect(200, "POST /v1/requests", "", `{"events":[{"operation":"lookup_availability","show":2,"section_id":3}]}`,
		`"free":10`)
	c.expect(200, "GET /v1/shows/2", "", "", `"hold_limit_seconds":60`, `"sections":[{"section_id":3,`)
}

func TestRetryThroughAnotherGatewayReturnsTheFirstResult(t *testing.T) {
	cluster := fakecluster.New(t)
	first := newCaller(t, cluster).expect(200, holdPath, "key", seatsBody)
	other := newCaller(t, cluster)
	other.expect(200, "POST /v1/operations/release", "other key", seatsBody)
	cluster.AdvanceTime(9 * time.Minute)
	other.expect(200, holdPath, "key", seatsBody, first)
	other.expect(422, holdPath, "key", strings.Replace(seatsBody, `"B"`, `"C"`, 1), "idempotency_key_conflict",
		httpjson.OutcomeNotApplied)
	other.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"held":0`)
}

func TestWriteWithoutKeyFollowsTheRulesOfANewSession(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, holdPath, "", seatsBody, `"status":"ok"`)
	c.expect(200, holdPath, "", seatsBody, `"status":"repeated"`)
	c.expect(200, "POST /v1/operations/set_sale_state", "", `{"show":1,"sale_state":"paused"}`)
}

func TestExclusiveLineAndCustomerCheck(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, "POST /v1/operations/create_section", "", `{"show":1,"section_id":2,"capacity":10}`)
	const event = `{"operation":"hold_best_available","show":1,"section_id":%d,"exclusive_line":true,` +
		`"reservation_id":"%s"}`
	body := `{"events":[` + fmt.Sprintf(event, 2, orderID) + "," + fmt.Sprintf(event, 0, orderID) + "]}"
	c.expect(200, "POST /v1/requests", "", body, `"status":"ok","show":1,"section_id":2`, "reservation_conflict")
	c.expect(409, "POST /v1/operations/confirm", "",
		`{"show":1,"section_id":2,"seat_index":0,"reservation_id":"`+orderID+`","customer_id":"`+orderID+`"}`,
		"customer_mismatch")
}

func TestLabelsOfADeletedShowAreNotReused(t *testing.T) {
	cluster := fakecluster.NewWithRules(t, wire.RulesVersion1)
	c := newCaller(t, cluster)
	c.expect(200, holdPath, "", seatsBody, `"section_id":0`, `"seat_index":22`)
	c.expect(200, "POST /v1/operations/delete_show", "", `{"show":1,"force":true}`)
	c.expect(404, holdPath, "", seatsBody, "show_not_found")

	cluster.UpgradeRules()
	venue, err := seatimport.Parse(strings.NewReader("section,row,seat,last_seat\nBox,B,1,30\nStalls,B,3,4\n"),
		seatimport.ParseOptions{})
	require.NoError(t, err)
	_, err = seatimport.Import(t.Context(), adminSubmitter{cluster}, venue, seatimport.ImportOptions{Show: 1})
	require.NoError(t, err)
	c.expect(200, holdPath, "", strings.Replace(seatsBody, orderID, nextOrderID, 1),
		`"section_id":1,"section":"Stalls","seat_index":0`)
	c.expect(200, "GET /v1/shows/1/section-ids/0/seat?seat_index=22", "", "", `"section":"Box"`, `"seat":"23"`)
}

type adminSubmitter struct{ backend httpserver.Backend }

func (s adminSubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	batch := multibatch.Batch{Kind: multibatch.KindRequest, Privileged: true, Events: eventview.ViewEventBytes(events)}
	return submitBatch(ctx, s.backend, batch)
}

func TestQuotedAndBareKeysAreOneKey(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	for quoted, bare := range map[string]string{`"k1"`: `k1`, `"k\"\\2"`: `k"\2`} {
		first := c.expect(200, holdPath, quoted, seatsBody)
		c.expect(200, holdPath, bare, seatsBody, first)
		c.expect(422, holdPath, bare, strings.Replace(seatsBody, `"B"`, `"C"`, 1))
	}
	c.expect(400, holdPath, `""`, seatsBody, "has 0 bytes")
}

func TestRangeOfIndexesMayCrossRows(t *testing.T) {
	const body = `{"show":1,"section":"Stalls","seat_index":19,"quantity":2,"reservation_id":"` + orderID + `"}`
	newCaller(t, fakecluster.New(t)).expect(200, holdPath, "1", body,
		`[{"row":"A","seat":"20"},{"row":"B","seat":"1"}]`)
}

func TestReadsForbidCaching(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	for _, target := range []string{"GET /v1/shows/1", "GET /v1/shows/2"} {
		if value := c.send(target, "", "").Header().Get("Cache-Control"); value != "no-store" {
			t.Errorf("%s has Cache-Control %q, expected no-store", target, value)
		}
	}
}

func TestBadInputIsNamed(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	for _, test := range []struct {
		statusCode         int
		old, new, expected string
	}{
		{400, seatsBody, "", "body is empty"},
		{400, "}", "", "unexpected EOF"},
		{400, "}", "}{}", "after the JSON object"},
		{400, "}", "} x", "after the JSON object"},
		{400, seatsBody, "[]", "body is a JSON array"},
		{400, `"row"`, `"rwo"`, `unknown field \"rwo\"`},
		{400, `"seat":"3"`, `"seat":"3","seat":"4"`, `\"seat\" appears twice`},
		{400, `"seat":"3"`, `"seat":"3","SEAT":"4"`, `\"SEAT\" appears twice`},
		{400, `"seat":"3"`, `"seat":"\\\":{","\u0073eat":"4"`, `field \"seat\" appears twice`},
		{404, `"seat":"3"`, `"seat":"20"`, `to the end of row \"B\" is 1`},
		{404, `"row":"B","seat":"3"`, `"row":"J","seat":"20"`, `to the end of row \"J\" is 1`},
		{400, `"3"`, `3`, `\"seat\" is a JSON number, expected a string`},
		{400, `:2,`, `:-2,`, "expected an integer from 0 to 65535"},
		{400, `:2,`, `:0,`, "invalid_quantity"},
		{400, `"show":1,`, ``, "hold needs show"},
		{400, `"row":"B"`, `"capacity":1`, "hold does not take capacity"},
		{400, `"row":"B"`, `"seat_index":1`, "exclude each other"},
		{400, `"row":"B"`, `"operation":"refund"`, "refund in the body"},
		{400, `"B"`, `"` + strings.Repeat("B", 60) + `"`, "has 60 bytes"},
		{400, orderID, "order-1", "order-1"},
		{404, "Stalls", "Stall", `section \"Stall\" of show 1`},
		{404, `"B"`, `"Z"`, `row \"Z\", seat \"3\"`},
		{413, "{", "{" + strings.Repeat(" ", httpjson.MaxBodySize), "body_too_large"},
	} {
		c.expect(test.statusCode, holdPath, reservation.NewID().String(),
			strings.Replace(seatsBody, test.old, test.new, 1), test.expected)
	}
	c.expect(400, holdPath, strings.Repeat("k", httpjson.MaxKeySize+1), seatsBody, "Idempotency-Key")
	c.expect(400, "POST /v1/requests", "1", `{"events":[]}`, "0 events")
	c.expect(400, "POST /v1/requests", "1", `{"events":[{"operation":"lookup_show"},{}]}`, "events[0]")
	c.expect(400, "POST /v1/requests", "1", `{"events":[{}],"Events":[]}`, "appears twice")
	c.expect(400, holdPath+"?quantity=4", "1", seatsBody, `\"quantity\" is unknown`)
	c.expect(400, "GET /v1/shows/1/sections/Stalls/seat?seat_index=1&seat_index=2", "", "", "expected one")
	c.expect(400, "GET /v1/shows/first", "", "", `show is \"first\"`)
	c.expect(400, "GET /v1/shows/1/sections/Stalls/seats?limit=5000", "", "", "limit is 5000")
	c.expect(400, "GET /v1/shows/1/sections/Stalls/seats?page=2", "", "", `\"page\" is unknown`)
	c.expect(404, "GET /v1/reservations/"+orderID, "", "", "reservation_not_found")
	c.expect(404, "POST /v1/operations/buy", "1", seatsBody, `\"buy\"`)
	c.expect(404, "GET /v2", "", "", "unknown_path")
	c.expect(405, "GET /v1/requests", "", "", "expected POST")
	c.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"free":200`)
}

func TestFailuresStateTheOutcome(t *testing.T) {
	const body = `{"show":1,"section_id":0,"seat_index":0,"reservation_id":"` + orderID + `"}`
	for _, test := range []struct {
		reply   multibatch.Reply
		err     error
		outcome string
	}{
		{err: gateway.ErrOverloaded, outcome: httpjson.OutcomeNotApplied},
		{err: gateway.ErrAborted, outcome: httpjson.OutcomeUnknown},
		{reply: multibatch.Reply{Status: multibatch.StatusTableFull}, outcome: httpjson.OutcomeUnknown},
		{reply: multibatch.Reply{Status: multibatch.StatusTableFull, IsOnlyCopy: true},
			outcome: httpjson.OutcomeNotApplied},
		{reply: multibatch.Reply{Status: multibatch.StatusApplied, Results: make([]byte, multibatch.ResultSize)},
			outcome: httpjson.OutcomeUnknown},
	} {
		backend := backendFunc(func(_ multibatch.Batch, complete func(multibatch.Reply, error)) {
			complete(test.reply, test.err)
		})
		newCaller(t, backend).expect(503, holdPath, "1", body, `"outcome":"`+test.outcome)
	}
	silent := caller{t: t, handler: NewHandler(Options{
		Backend:        backendFunc(func(multibatch.Batch, func(multibatch.Reply, error)) {}),
		RequestTimeout: time.Millisecond,
	})}
	silent.expect(504, holdPath, "1", body, `"outcome":"unknown"`)
	silent.expect(504, holdPath, "1", seatsBody, "lookup_show", httpjson.OutcomeNotApplied)
}

func loadCredential(t *testing.T, directory, name string) *credentials.Client {
	credential, err := credentials.LoadClient(credentials.GetClientPath(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return credential
}

func TestRoles(t *testing.T) {
	directory, node := fakecluster.NewCredentials(t)
	handler := NewHandler(Options{Backend: fakecluster.New(t), Credentials: node})
	callAs := func(name string) caller { return caller{t, handler, loadCredential(t, directory, name).Token} }
	const pausePath, pauseBody = "POST /v1/operations/set_sale_state", `{"show":1,"sale_state":"paused"}`
	caller{t, handler, "unknown"}.expect(401, "GET /v1/shows/1", "", "")
	response := (caller{t, handler, ""}).send("GET /v1/openapi.json", "", "")
	if response.Code != 200 || response.Header().Get("Connection") != "close" {
		t.Errorf("anonymous response is %d with headers %v, expected 200 and a closed connection", response.Code,
			response.Header())
	}
	callAs("consumer").expect(200, "GET /v1/shows/1", "", "")
	callAs("consumer").expect(403, holdPath, "1", seatsBody)
	callAs("sales").expect(200, holdPath, "1", seatsBody)
	callAs("sales").expect(403, pausePath, "2", pauseBody)
	// The key "1" of the sales credential does not conflict with this one.
	callAs("admin").expect(200, pausePath, "1", pauseBody)
}

type fixedBudget struct{ *semaphore.Weighted }

func (b fixedBudget) TryAcquire() bool { return b.Weighted.TryAcquire(1) }
func (b fixedBudget) Release()         { b.Weighted.Release(1) }

func TestServerAnswersEveryConnectionBeyondItsLimit(t *testing.T) {
	directory, node := fakecluster.NewCredentials(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler := NewHandler(Options{Backend: fakecluster.New(t), Credentials: node})
	options, budget := httpserver.Options{Handler: handler, Credentials: node}, fixedBudget{semaphore.NewWeighted(1)}
	defer httpserver.StartServer(listener, options, budget, slog.New(slog.DiscardHandler)).Close()
	credential := loadCredential(t, directory, "sales")
	expectStatus := func(transport *http.Transport, expected int) error {
		url := fmt.Sprintf("https://%s/v1/operations/hold", listener.Addr())
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(seatsBody))
		request.Header.Set("Authorization", "Bearer "+credential.Token)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode != expected {
			return fmt.Errorf("response is %s %s, expected status %d", response.Status, body, expected)
		}
		return err
	}
	admitted := &http.Transport{TLSClientConfig: credential.NewTLSConfig(), MaxConnsPerHost: 1}
	require.NoError(t, expectStatus(admitted, http.StatusOK))
	var group errgroup.Group
	group.SetLimit(16)
	for range 2 * httpserver.MaxRefusedConnectionCount {
		group.Go(func() error {
			return expectStatus(&http.Transport{TLSClientConfig: credential.NewTLSConfig()},
				http.StatusServiceUnavailable)
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, expectStatus(admitted, http.StatusOK))
	admitted.CloseIdleConnections()
	require.NoError(t, budget.Acquire(t.Context(), 1)) // Returns once the server has released the connection.
}

func FuzzRequestBody(f *testing.F) {
	f.Add(`{"events":[` + strings.Replace(seatsBody, "{", `{"operation":"hold",`, 1) + `]}`)
	f.Add(`{"events":[{"operation":"block","show":1,"section":"Lawn","seat_index":4294967295,"quantity":64}]}`)
	handler := NewHandler(Options{Backend: fakecluster.New(f)})
	f.Fuzz(func(t *testing.T, body string) {
		response := caller{t: t, handler: handler}.send("POST /v1/requests", reservation.NewID().String(), body)
		if response.Code >= 500 || !json.Valid(response.Body.Bytes()) {
			t.Errorf("response is %d %s", response.Code, response.Body)
		}
	})
}

func FuzzRequestTarget(f *testing.F) {
	f.Add("shows/1/sections/Stalls/seat?row=B&seat=4")
	f.Add("shows/1/section-ids/0/seats?first_seat_index=4294967295&limit=4096")
	f.Add("reservations/" + orderID)
	handler := NewHandler(Options{Backend: fakecluster.New(f)})
	f.Fuzz(func(t *testing.T, target string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/"+target, nil)
		if err != nil {
			return
		}
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if response.Code >= 500 {
			t.Errorf("response is %d %s", response.Code, response.Body)
		}
	})
}
