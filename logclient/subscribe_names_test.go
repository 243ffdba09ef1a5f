package logclient

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startNamingReplica serves the whole feed, and answers each request for names with statusCode and body.
func startNamingReplica(t *testing.T, isPrimary bool, statusCode int, body string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; {
		case path == changestream.StatusPath:
			_ = json.NewEncoder(writer).Encode(changestream.Status{
				ClusterID: feedClusterID, HistoryID: &feedHistoryID, IsPrimary: isPrimary, Op: feedOpCount,
			})
		case strings.HasPrefix(path, changestream.NamesPath):
			writer.WriteHeader(statusCode)
			_, _ = io.WriteString(writer, body)
		default:
			firstOp, _ := strconv.ParseUint(request.URL.Query().Get(changestream.FromParameter), 10, 64)
			serveWholeFeed(writer, max(firstOp, 1))
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// countNamedChanges requires consecutive changes with the name "kiosk", and returns the error that ends them.
func countNamedChanges(t *testing.T, config SubscribeConfig) (changeCount uint32, err error) {
	type namedChange struct {
		seat uint32
		name string
	}
	decodeChange := func(change *namedChange, _ Offset, _ int64, record *Record, _ *Result) {
		*change = namedChange{seat: binary.LittleEndian.Uint32(record[4:])}
	}
	resolveNames := func(changes []namedChange, fetchNames func([]uint64) ([]string, error)) error {
		names, err := fetchNames([]uint64{1})
		for index := range changes {
			changes[index].name = strings.Join(names, ",")
		}
		return err
	}
	config.StopsAtEnd = true
	subscription, err := SubscribeWithResolver(t.Context(), config, decodeChange, resolveNames)
	require.NoError(t, err)
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(t.Context())
		if err != nil {
			return changeCount, err
		}
		for _, change := range batch.Changes {
			if expected := (namedChange{changeCount, "kiosk"}); change != expected {
				t.Fatalf("change = %+v, expected %+v", change, expected)
			}
			changeCount++
		}
	}
}

func TestFailedFetchOfNamesSkipsNoChange(t *testing.T) {
	primary := startNamingReplica(t, true, http.StatusOK, `["kiosk"]`)
	for body, statusCode := range map[string]int{
		`["other"]`: http.StatusServiceUnavailable, "another history": http.StatusConflict,
		`["kio`: http.StatusOK, `[]`: http.StatusOK,
	} {
		addresses := []string{primary, startNamingReplica(t, false, statusCode, body)}
		changeCount, err := countNamedChanges(t, SubscribeConfig{AdminAddresses: addresses})
		if !errors.Is(err, io.EOF) || changeCount != feedOpCount*feedChangesPerOp {
			t.Errorf("body %q: %d changes and error %v, expected all and io.EOF", body, changeCount, err)
		}
	}
}

func TestSubscriptionFailsIfNoReplicaServesNames(t *testing.T) {
	t.Parallel()
	addresses := []string{startNamingReplica(t, true, http.StatusServiceUnavailable, "")}
	changeCount, err := countNamedChanges(t, SubscribeConfig{AdminAddresses: addresses, Timeout: 2 * time.Second})
	require.ErrorText(t, err, "fetch the names of changes")
	if changeCount != 0 {
		t.Errorf("changeCount = %d, expected 0", changeCount)
	}
}
