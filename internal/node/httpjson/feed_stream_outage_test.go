package httpjson

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// An EventSource reconnects only after status 200, and would repeat a permanent error without end.
func TestEventStreamReportsOnlyATemporaryFailureAsAnEvent(t *testing.T) {
	outage := NewError(http.StatusServiceUnavailable, "unavailable", "no replica answers")
	for _, test := range []struct {
		mediaType      string
		failure        error // Nil if the node is at its limit of streams.
		expectedStatus int
		expectedText   string
	}{
		{EventStreamType, outage, http.StatusOK, "event: failure"},
		{EventStreamType, outage, http.StatusOK, "id: 01000000-2-0\n"},
		{EventStreamType, logclient.ErrOffsetNotRetained, http.StatusGone, "offset_not_retained"},
		{EventStreamType, nil, http.StatusOK, "event: failure"},
		{"*/*", nil, http.StatusServiceUnavailable, "overloaded"},
		{"*/*", outage, http.StatusServiceUnavailable, "unavailable"},
	} {
		stream := &FeedStream[logclient.Change]{Slots: NewStreamSlots(), IsAuthenticated: func() bool { return true }}
		if test.failure == nil {
			for range MaxStreamCount / 2 {
				require.NoError(t, stream.Slots.TryAcquire(""))
			}
		}
		stream.Subscribe = func(
			context.Context, logclient.SubscribeConfig,
		) (*logclient.Subscription[logclient.Change], error) {
			return nil, test.failure
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, err := stream.ParseRequest(request)
			if err == nil {
				err = stream.Open(request.Context(), time.Hour)
			}
			if err != nil {
				WriteResponse(writer, nil, err)
				return
			}
			stream.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"?from=01000000-2-0", nil)
		require.NoError(t, err)
		request.Header.Set("Accept", test.mediaType)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != test.expectedStatus || !strings.Contains(string(body), test.expectedText) {
			t.Errorf("%+v: the status is %d and the body %q", test, response.StatusCode, body)
		}
	}
}
