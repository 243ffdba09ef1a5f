package clients

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// scriptedNode answers each request with the next of its responses, and repeats the last.
type scriptedNode struct {
	mutex     sync.Mutex
	responses []http.HandlerFunc
	// requests has the query, the Idempotency-Key and the body of each.
	requests      [][3]string
	refusesFences atomic.Bool
}

func (n *scriptedNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/v1/gateways" { // The client then pins no cluster.
		respondWithError(404, "unknown_path", "not_applied")(writer, request)
		return
	}
	if request.URL.Path == "/v1/fences" {
		n.answerFence(writer, request)
		return
	}
	body, _ := io.ReadAll(request.Body)
	n.mutex.Lock()
	respond := n.responses[min(len(n.requests), len(n.responses)-1)]
	n.requests = append(n.requests,
		[3]string{request.URL.RawQuery, request.Header.Get("Idempotency-Key"), string(body)})
	n.mutex.Unlock()
	respond(writer, request)
}

// answerFence names the history that the client expects.
func (n *scriptedNode) answerFence(writer http.ResponseWriter, request *http.Request) {
	writer.Header()[historyheader.Name] = request.Header[historyheader.Name]
	if n.refusesFences.Load() {
		respondWithError(403, "forbidden", "not_applied")(writer, request)
	} else {
		respondWithText(200, `{"fenced":true}`)(writer, request)
	}
}

// replaceScript returns the requests of the previous script.
func (n *scriptedNode) replaceScript(responses ...http.HandlerFunc) (requests [][3]string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	requests, n.requests, n.responses = n.requests, nil, responses
	return requests
}

func startScriptedNode(t *testing.T, current implementation, silenceTimeout time.Duration) (*scriptedNode, *driver) {
	node := &scriptedNode{}
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	target := endpoints{httpAddresses: []string{server.Listener.Addr().String()}, silenceTimeout: silenceTimeout}
	return node, startDriver(t, current, target)
}

func respondWithText(statusCode int, text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "1")
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, text)
	}
}

func respondWithError(statusCode int, code, outcome string) http.HandlerFunc {
	return respondWithText(statusCode, fmt.Sprintf(`{"error":%q,"message":"text","outcome":%q}`, code, outcome))
}

func respondWithResult(statusCode int, status string) http.HandlerFunc {
	return respondWithText(statusCode, fmt.Sprintf(`{"operation":"hold","status":%q,"sequence":1,"newer":1}`, status))
}

const okHead = "HTTP/1.1 200 OK\r\n"

// respondWithBytes closes the connection after text.
func respondWithBytes(text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_, _ = io.WriteString(connection, text)
			_ = connection.Close()
		}
	}
}

func closeConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func withholdResponse(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func newHold() object {
	return object{"operation": "hold_in_show", "show": 1, "reservation_id": reservation.NewID()}
}

func TestOutcomeOfRepeatedAttempts(t *testing.T) {
	type script = []http.HandlerFunc
	success, rejection := respondWithResult(200, "ok"), respondWithResult(409, "sold_out")
	overload := respondWithError(503, "overloaded", "not_applied")
	limit := respondWithError(429, "limit_exceeded", "not_applied")
	denial := respondWithError(403, "forbidden", "not_applied")
	applied, rejected := object{"result": object{"status": "ok"}}, object{"error": "rejected", "status": "sold_out"}
	describeError := func(outcome, code string) object { return object{"error": outcome, "code": code} }
	pause := object{"operation": "set_sale_state", "show": 1, "sale_state": "paused"}
	cases := []struct {
		name                string
		responses           script
		arguments, expected object
		hasKey              bool
	}{
		{"lost response", script{closeConnection, success}, nil, applied, false},
		{"rate limit", script{limit, success}, nil, applied, false},
		{"first attempt has applied", script{closeConnection, respondWithResult(200, "already_applied")}, nil,
			object{"result": object{"status": "already_applied"}}, false},
		{"rejection after a refusal", script{overload, rejection}, nil, rejected, false},
		{"rejection after a lost response", script{closeConnection, overload, rejection}, nil,
			describeError("unknown", "sold_out"), false},
		{"rejection after a server timeout", script{respondWithError(504, "timeout", "unknown"), rejection}, nil,
			describeError("unknown", "sold_out"), false},
		{"rejection after a proxy error", script{respondWithText(502, "<html>\xff"), rejection}, nil,
			describeError("unknown", "sold_out"), false},
		{"rejection after a truncated response", script{respondWithBytes(okHead + "Content-Length: 9\r\n\r\n{"),
			rejection}, nil, describeError("unknown", "sold_out"), false},
		{"rejection after another protocol", script{respondWithBytes("SSH-2.0\r\n"), rejection}, nil,
			describeError("unknown", "sold_out"), false},
		{"rejection after an empty result", script{respondWithText(200, "{}"), rejection}, nil,
			describeError("unknown", "sold_out"), false},
		{"keyed rejection after a lost response", script{closeConnection, rejection}, object{"idempotency_key": "k"},
			rejected, true},
		{"recorded rejection of a label after a lost response", script{closeConnection, respondWithText(404,
			`{"error":"label_not_found","message":"","outcome":"not_applied","final":true}`)},
			object{"idempotency_key": "k"}, object{"error": "rejected", "status": "label_not_found"}, true},
		{"unrecorded rejection of a label after a lost response",
			script{closeConnection, respondWithError(404, "label_not_found", "not_applied")},
			object{"idempotency_key": "k"}, describeError("unknown", "label_not_found"), true},
		{"denial", script{denial, success}, nil, describeError("not_applied", "forbidden"), false},
		{"keyed denial after a lost response", script{closeConnection, denial}, object{"idempotency_key": "k"},
			describeError("unknown", "forbidden"), true},
		{"final error with unknown outcome", script{respondWithError(404, "seat_not_found", "unknown"), success}, nil,
			describeError("unknown", "seat_not_found"), false},
		{"rejection with status code 429", script{respondWithResult(429, "held_seat_limit_exceeded"), success}, nil,
			object{"error": "rejected", "status": "held_seat_limit_exceeded"}, false},
		{"status of a newer server", script{respondWithResult(409, "newer_status"), success}, nil,
			object{"error": "rejected", "status": "unknown"}, false},
		{"administrative event", script{closeConnection, success}, object{"event": pause}, applied, true},
		{"rate limit beyond the timeout", script{limit}, object{"timeout_ms": 1000},
			describeError("not_applied", "limit_exceeded"), false},
		{"lost responses until the timeout", script{closeConnection}, object{"timeout_ms": 1000},
			describeError("unknown", "timeout"), false},
	}
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		for _, test := range cases {
			t.Run(test.name, func(t *testing.T) {
				arguments := object{"event": newHold()}
				maps.Copy(arguments, test.arguments)
				node.replaceScript(test.responses...)
				d.expectAnswer(t, "apply", arguments, test.expected)
				requests := slices.Compact(node.replaceScript(closeConnection))
				if len(requests) != 1 || (requests[0][1] != "") != test.hasKey {
					t.Errorf("the distinct requests are %q, expected one with hasKey %v", requests, test.hasKey)
				}
			})
		}
	})
}

func TestAttemptAtASilentNodeIsRepeated(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, 0)
		node.replaceScript(withholdResponse, respondWithResult(200, "ok"))
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{"result": object{"status": "ok"}})
		if requests := slices.Compact(node.replaceScript(closeConnection)); len(requests) != 1 || requests[0][1] != "" {
			t.Errorf("the distinct requests are %q, expected one without a key", requests)
		}
	})
}

func TestSilenceTimeoutDelaysTheNextAttempt(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		node.replaceScript(respondSlowly)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		if requests := node.replaceScript(closeConnection); len(requests) != 1 {
			t.Errorf("the requests are %q, expected one", requests)
		}
	})
}

// respondSlowly exceeds the default silence timeout.
func respondSlowly(writer http.ResponseWriter, request *http.Request) {
	time.Sleep(700 * time.Millisecond)
	respondWithResult(200, "ok")(writer, request)
}

func TestCallSucceedsWhileEveryNodeIsSlow(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, 0)
		node.replaceScript(respondSlowly)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
	})
}

// reserveClosedPort returns the local address of a connection, on which no other process can listen.
func reserveClosedPort(t *testing.T) string {
	server := httptest.NewServer(nil)
	t.Cleanup(server.Close)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	connection, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection.LocalAddr().String()
}

func TestClosedPortIsNotApplied(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		d := startDriver(t, current, endpoints{httpAddresses: []string{reserveClosedPort(t)}})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{"error": "not_applied", "code": "unreachable"})
	})
}

func TestFeedResumesAfterItsLastCompleteLine(t *testing.T) {
	formatChange := func(position string) string {
		return `{` + position + `,"time":"2027-01-06T07:14:12.708146814Z","operation":"hold"}` + "\n"
	}
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, 0)
		node.replaceScript(
			respondWithText(200, formatChange(`"offset":"a-5-9"`)+`{"offset":"a-6-0","ti`),
			respondWithText(200, `{"progress":true,"next_offset":"a-7-0"}`+"\n"+`{"error":"unavailable"}`+"\n"),
			respondWithError(503, "overloaded", "not_applied"),
			respondWithText(200, formatChange(`"offset":"a-7-0"`)+`{"progress":true,"end":true}`+"\n"))
		d.expectAnswer(t, "read_changes", object{"show": 1, "start": "oldest"}, object{"result": object{
			"changes": []any{object{"offset": "a-5-9"}, object{"offset": "a-7-0"}}, "next_offset": "a-7-1",
		}})
		requests := node.replaceScript(respondWithText(200, formatChange(`"snapshot":true`)))
		for index, start := range []string{"oldest", "a-5-10", "a-7-0", "a-7-0"} {
			if query := requests[index][0]; !strings.HasPrefix(query, "from="+start+"&") {
				t.Errorf("request %d has the query %s, expected from=%s", index, query, start)
			}
		}
		d.expectAnswer(t, "read_changes", object{"show": 1, "start": "snapshot"},
			object{"error": "not_applied", "code": "snapshot_interrupted"})
	})
}
