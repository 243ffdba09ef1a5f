package httpserver

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestServerNamesItsHistoryAndRefusesOthers(t *testing.T) {
	t.Parallel()
	rootID := wire.NewBootstrapHistoryID(1<<20, 4)
	forkID := wire.NewForkHistoryID(2<<20, rootID, 0)
	var ownID atomic.Pointer[wire.HistoryID]
	ownID.Store(&wire.HistoryID{})
	listener, dial := listenAndDial(t)
	defer StartServer(listener, Options{
		Handler:      http.HandlerFunc(func(http.ResponseWriter, *http.Request) { ownID.Store(&forkID) }),
		GetHistoryID: func() wire.HistoryID { return *ownID.Load() },
	}, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	formatHeader := func(id wire.HistoryID) string {
		return historyheader.Name + ": " + historyheader.FormatValue(id) + "\r\n"
	}
	ownCluster := wire.ClusterHeader + ": " + wire.ClusterID{}.String() + "\r\n"
	for _, test := range []struct {
		name, headers, expectedError string
		hasHistory                   bool
	}{
		{"before the first primary", formatHeader(forkID), "unavailable", false},
		{"history that begins during the request", "", "", true},
		{"same history", formatHeader(forkID), "", true},
		{"only the ID", historyheader.Name + ": " + forkID.String() + "\r\n", "", true},
		{"ancestor", formatHeader(rootID), "", true},
		{"later fork", formatHeader(wire.NewForkHistoryID(3<<20, forkID, 0)), "wrong_history", true},
		{"concurrent fork", formatHeader(wire.NewForkHistoryID(4<<20, rootID, 0)), "wrong_history", true},
		{"new root", formatHeader(wire.NewBootstrapHistoryID(5<<20, 4)) + ownCluster, "wrong_history", true},
		{"rehearsal", formatHeader(wire.NewBootstrapHistoryID(5<<20, 4)), "wrong_cluster", false},
		{"second value", formatHeader(forkID) + formatHeader(wire.HistoryID{6}) + ownCluster, "wrong_history", true},
		{"other cluster", formatHeader(wire.HistoryID{6}) + wire.ClusterHeader + ": 7\r\n", "wrong_cluster", false},
		{"invalid value", historyheader.Name + ": latest\r\n", "invalid_request", true},
	} {
		connection := dial()
		_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\n"+test.headers+"\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		_, _ = response.Body.Close(), connection.Close()
		isRefusal := strings.Contains(string(body), `"error":"`+test.expectedError+`"`) &&
			strings.Contains(string(body), `"outcome":"not_applied"`)
		hasHistory := response.Header.Get(historyheader.Name) == historyheader.FormatValue(forkID)
		if isRefusal != (test.expectedError != "") || !isRefusal && len(body) > 0 || hasHistory != test.hasHistory {
			t.Errorf("%s: the response has %v and %s, expected the error %q and a history: %t",
				test.name, response.Header, body, test.expectedError, test.hasHistory)
		}
	}
}

func TestHistoryHeaderAllocatesNothing(t *testing.T) {
	id := wire.NewBootstrapHistoryID(1<<20, 4)
	guard := &historyGuard{getHistoryID: func() wire.HistoryID { return id }}
	handler := guard.refuseOtherHistories(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		guard.getResponseValue(http.StatusOK, request.Header)
	}))
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.Header[historyheader.Name] = []string{historyheader.FormatValue(id), id.String()}
	if count := testing.AllocsPerRun(1000, func() { handler.ServeHTTP(nil, request) }); count != 0 {
		t.Errorf("a request takes %v allocations, expected 0", count)
	}
}
