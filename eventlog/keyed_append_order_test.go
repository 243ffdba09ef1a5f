package eventlog_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlogtest"
)

// delayedConnection keeps the request, as the socket of a frozen node does.
type delayedConnection struct {
	net.Conn
	handleRequest func(request []byte)
}

func (c delayedConnection) Write(request []byte) (int, error) {
	c.handleRequest(request)
	return len(request), nil
}

func TestKnownBugAbandonedKeyedAppendAppliesAfterALaterOne(t *testing.T) {
	cluster := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	address := strings.TrimPrefix(cluster.GetHTTPURL(0), "http://")
	config := logclient.Config{Addresses: []string{address}, RequestTimeout: time.Minute}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requests, delayedConfig := make(chan string, 1), config
	delayedConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return delayedConnection{connection, func(request []byte) {
			requests <- string(request)
			cancel()
		}}, err
	}
	_, err := eventlog.AppendWithKey(ctx, delayedConfig, "abandoned", eventlog.Event{1})
	require.ErrorIs(t, err, logclient.ErrOutcomeUnknown, "")
	later, err := eventlog.AppendWithKey(t.Context(), config, "later", eventlog.Event{2})
	require.NoError(t, err)

	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprint(connection, <-requests)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	last, err := eventlog.AppendWithKey(t.Context(), config, "last", eventlog.Event{3})
	require.NoError(t, err)
	var violation error
	if last[0].Sequence != later[0].Sequence+1 {
		violation = fmt.Errorf("the abandoned append has applied after the one with sequence %d", later[0].Sequence)
	}
	knownbug.ExpectFailure(t, violation)
}
