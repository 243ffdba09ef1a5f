package eventlog_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

func TestKeyedAppendDoesNotReturnToAReplacedHistory(t *testing.T) {
	firstID := wire.NewBootstrapHistoryID(1<<20, 4)
	forkID := wire.NewForkHistoryID(2<<20, firstID, 0)
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		id, statusCode := forkID, http.StatusForbidden
		if requestCount.Add(1) == 2 {
			id, statusCode = firstID, http.StatusMisdirectedRequest
		}
		if value := request.Header.Get(historyheader.Name); requestCount.Load() > 1 && value != forkID.String() {
			t.Errorf("the request names history %q, expected %s", value, forkID)
		}
		writer.Header().Set(historyheader.Name, historyheader.FormatValue(id))
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, `{"outcome":"not_applied"}`)
	}))
	defer server.Close()
	config := logclient.Config{Addresses: []string{server.Listener.Addr().String()}}
	for range 2 {
		_, err := eventlog.AppendWithKey(t.Context(), config, "key", eventlog.Event{})
		if !errors.Is(err, logclient.ErrAccessDenied) || errors.Is(err, logclient.ErrOutcomeUnknown) {
			t.Fatalf("the error is %v, expected a denial that is not applied", err)
		}
	}
}
