package eventlog_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func TestKeyedAppendFirstCompletesAnAbandonedOne(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	var keys []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		switch keys = append(keys, request.Header.Get("Idempotency-Key")); len(keys) {
		case 1:
			cancel()
			panic(http.ErrAbortHandler)
		case 2:
			http.Error(writer, `{"outcome":"not_applied"}`, http.StatusUnauthorized)
		default:
			_, _ = io.WriteString(writer, `{"results":[{"sequence":0}]}`)
		}
	}))
	defer server.Close()
	config := logclient.Config{Addresses: []string{server.Listener.Addr().String()}}
	_, err := eventlog.AppendWithKey(ctx, config, "first", eventlog.Event{1})
	require.ErrorIs(t, err, logclient.ErrOutcomeUnknown, "")
	_, err = eventlog.AppendWithKey(t.Context(), config, "refused", eventlog.Event{2})
	require.ErrorIs(t, err, logclient.ErrNotApplied, "may still apply")
	for _, key := range []string{"second", "third"} {
		_, err = eventlog.AppendWithKey(t.Context(), config, key, eventlog.Event{2})
		require.NoError(t, err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if expected := []string{"first", "first", "first", "second", "third"}; !slices.Equal(keys, expected) {
		t.Errorf("the requests have the keys %q, expected %q", keys, expected)
	}
}
