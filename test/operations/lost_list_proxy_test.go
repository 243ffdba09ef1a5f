package operations_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// deployLostMinority leaves one replica with the lost event "lost". The cluster file at path reaches it through
// intercept, which reports whether it has answered.
func deployLostMinority(
	t *testing.T, intercept func(http.ResponseWriter, *http.Request, http.Handler) bool,
) (d *deployment, path string) {
	d = deployCluster(t, 3, 0, eventLogFlag, "--no-tls")
	d.appendTextEvent("kept")
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	d.terminateNode(ids[2])
	d.appendTextEvent("lost")
	d.appendTextEvent("later")
	d.appendTextEvent("last")
	d.powerOffMachine(ids[1])
	d.loseMachine(ids[0])
	d.forceQuorum(ids[0], ids[2])
	d.startNode(ids[1])
	d.waitUntilFenced(ids[1:2])
	cluster, path := *d.cluster, filepath.Join(t.TempDir(), config.FileName)
	cluster.Replicas = slices.Clone(cluster.Replicas)
	address := &cluster.Replicas[ids[1].Index].AdminAddress
	target := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: *address})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request, target) {
			target.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	*address = proxy.Listener.Addr().String()
	require.NoError(t, cluster.Save(path))
	return d, path
}

// writeReplayingStatus answers as if the replica had executed its log only up to lastOp.
func writeReplayingStatus(writer http.ResponseWriter, request *http.Request, target http.Handler, lastOp uint64) {
	recorder := httptest.NewRecorder()
	target.ServeHTTP(recorder, request)
	var status changestream.Status
	_ = json.Unmarshal(recorder.Body.Bytes(), &status) // A zero status fails the command.
	status.Op = min(status.Op, lastOp)
	_ = json.NewEncoder(writer).Encode(status)
}

func TestLostListOfAMinorityRepeatsNoOpAndFailsAtAClosedConnection(t *testing.T) {
	t.Parallel()
	var closesDownloads atomic.Bool
	var surveyedOp atomic.Uint64
	d, path := deployLostMinority(t, func(writer http.ResponseWriter, request *http.Request, target http.Handler) bool {
		if request.URL.Path == backup.UnconfirmedPath && closesDownloads.Load() {
			panic(http.ErrAbortHandler)
		}
		if request.URL.Path != changestream.StatusPath {
			return false
		}
		op := surveyedOp.Swap(0) // The first status is that of the survey.
		if op > 0 {
			writeReplayingStatus(writer, request, target, op)
		}
		return op > 0
	})
	arguments := []string{"tail", "--lost", "--no-old-disk", "--config", path}
	var first struct{ Offset logclient.Offset }
	output := d.runCommand(0, arguments...)
	require.NoError(t, json.NewDecoder(strings.NewReader(output[strings.Index(output, "{"):])).Decode(&first))

	surveyedOp.Store(first.Offset.Op)
	if output := d.runCommand(0, arguments...); strings.Count(output, `"later"`) != 1 {
		t.Errorf("expected the event once beside a replaying replica:\n%s", output)
	}
	closesDownloads.Store(true)
	requireText(t, d.runCommand(1, append(arguments, "--timeout", "2s")...), "read the log of replica")
}
