package packlognode_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

// wrapMachine returns the sum application with the state machine that wrap returns.
func wrapMachine(wrap func(*sumMachine, *statestore.Store) packlog.StateMachine) *packlog.Application {
	application := newApplication(sumMachine{})
	newBase := application.NewStateMachine
	application.NewStateMachine = func(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
		base, err := newBase(store, limits)
		return wrap(base.(*sumMachine), store), err
	}
	return application
}

// hookMachine implements optional interfaces, and passes their events to checkEvents.
type hookMachine struct {
	*sumMachine
	checkEvents func([]byte) bool `statestore:",derived"`
	prepareTime time.Time         `statestore:",derived"`
}

func (m *hookMachine) BeginPrepare(prepare packlog.PrepareInfo) { m.prepareTime = prepare.Time }
func (m *hookMachine) PrefetchBatches(events []byte)            { m.checkEvents(events) }

func (m *hookMachine) CompileBatch(commands, events []byte) []byte {
	m.checkEvents(events)
	return append(commands, events...)
}

func (m *hookMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	clear(results)
	m.sumMachine.ApplyBatch(batch, results)
}

func (*hookMachine) AppendTableUsages(usages []statestore.TableUsage) []statestore.TableUsage {
	return append(usages, statestore.TableUsage{Name: "sessions", Limit: 77})
}

func (m *hookMachine) FinishRestore() packlog.RestoreReport {
	return packlog.RestoreReport{Message: fmt.Sprintf("has_time=%t", !m.prepareTime.IsZero())}
}

func newHookApplication(emptyCallCount *atomic.Int64) *packlog.Application {
	checkEvents := func(events []byte) bool { return len(events) == 0 && emptyCallCount.Add(1) > 0 }
	application := wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return &hookMachine{sumMachine: base, checkEvents: checkEvents}
	})
	application.Admission = packlog.Admission{IsUrgent: checkEvents, ComputeWeight: func(events []byte) int32 {
		checkEvents(events)
		return 1
	}}
	application.GetResultName = func(uint8) string { return "any" }
	return application
}

// getAdminRoute returns the response of a replica. It reads the body only if the path is not that of a stream.
func (f *fixture) getAdminRoute(replicaIndex int, path string) (statusCode int, body string) {
	access := f.loadAccess().Subscription
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet,
		"https://"+f.cluster.Replicas[replicaIndex].AdminAddress+path, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+access.Token)
	response, err := (&http.Transport{TLSClientConfig: access.TLSConfig, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && strings.HasPrefix(path, "/v1/changes") {
		return response.StatusCode, ""
	}
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(content)
}

func TestHooksGetNoEmptyRequest(t *testing.T) {
	t.Parallel()
	var emptyCallCount atomic.Int64
	f := newFixture(t, newHookApplication(&emptyCallCount))
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.waitUntilStatusMatches("(?i)healthy")
	requireEqual(t, "the count of calls without events", emptyCallCount.Load(), 0)
}

func TestMetricsAllowRepeatedNames(t *testing.T) {
	t.Parallel()
	application, nodes := newHookApplication(new(atomic.Int64)), make(chan packlog.Node, 4)
	collectNodes(application, nodes)
	f := newFixture(t, application)
	f.bootstrapAndConnect()
	events := make([]byte, 2*packlog.EventSize)
	events[0], events[packlog.EventSize] = 1, 1
	request := packlog.Request{Caller: packlog.Caller{CanSubmit: true}, Events: events}
	for range cap(nodes) {
		_, err := (<-nodes).Submit(t.Context(), request)
		require.NoError(t, err)
	}
	waitUntil(t, "the metrics have both series", func() bool {
		statusCode, body := f.getAdminRoute(0, "/metrics")
		requireEqual(t, "the status code of /metrics", statusCode, http.StatusOK)
		return strings.Contains(body, `status="any"} 2`) && strings.Contains(body, `table="sessions_2"} 77`)
	})
}

func collectNodes(application *packlog.Application, nodes chan<- packlog.Node) {
	application.NewHTTPHandler = func(node packlog.Node) http.Handler {
		nodes <- node
		return http.NotFoundHandler()
	}
}

func TestFinishRestoreFollowsAPrepare(t *testing.T) {
	t.Parallel()
	f, backupPath := newFixture(t, newHookApplication(new(atomic.Int64))), filepath.Join(t.TempDir(), "backup")
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.compareStateHashes()
	_, err := f.runCommand("backup", backupPath)
	require.NoError(t, err)
	output, err := newFixture(t, f.application).runCommand("restore", backupPath)
	require.NoError(t, err)
	requireEqual(t, "has_time=true in "+output, strings.Contains(output, "has_time=true"), true)
}

// startQueryCluster returns a node of a cluster whose queries call read with their body.
func startQueryCluster(t *testing.T, read func(machine *sumMachine, body int)) (*fixture, packlog.Node) {
	application, nodes := newApplication(sumMachine{}), make(chan packlog.Node, 4)
	collectNodes(application, nodes)
	application.AnswerQuery = func(ctx context.Context, state packlog.StateReader, query json.RawMessage) (any, error) {
		var body int
		if err := json.Unmarshal(query, &body); err != nil {
			return nil, err
		}
		return true, state.ReadState(ctx, func(machine packlog.StateMachine, _ packlog.PrepareInfo) {
			read(machine.(*sumMachine), body)
		})
	}
	f := newFixture(t, application)
	f.submitAmount(f.bootstrapAndConnect(), 1)
	return f, <-nodes
}

func TestPanicOfAStateReadFailsOnlyItsQuery(t *testing.T) {
	t.Parallel()
	f, node := startQueryCluster(t, func(machine *sumMachine, index int) { machine.sum.Get(index) })
	waitUntil(t, "a query reports the panic", func() bool {
		err := node.QueryState(t.Context(), packlog.StateQuery{Body: 1}, new(bool))
		return strings.Contains(fmt.Sprint(err), "index out of range")
	})
	f.waitUntilAllVote()
	requireEqual(t, "the sum", f.submitAmount(f.connectClient(), 1)[sumOffset], 2)
}

func TestSlowStateReadSucceeds(t *testing.T) {
	t.Parallel()
	_, node := startQueryCluster(t, func(*sumMachine, int) { time.Sleep(700 * time.Millisecond) })
	waitUntil(t, "a query succeeds", func() bool {
		return node.QueryState(t.Context(), packlog.StateQuery{Body: 0}, new(bool)) == nil
	})
}

func TestDivergedReplicasServeNoChanges(t *testing.T) {
	t.Parallel()
	f := startDisagreeingCluster(t)
	for index := range f.replicas {
		waitUntil(t, "the replica refuses a stream", func() bool {
			statusCode, body := f.getAdminRoute(index, "/v1/changes?from=1")
			return statusCode == http.StatusServiceUnavailable && strings.Contains(body, "the state has diverged")
		})
	}
}
