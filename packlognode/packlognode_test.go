package packlognode_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlognode"
)

func TestFeedHasEachEventWithItsResult(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	const requestCount = 10 // They can share a prepare, and then exceed one block.
	client, events := f.bootstrapAndConnect(), slices.Repeat([]logclient.Event{{1, 127: 9}}, packlog.MaxEventCount)
	for range requestCount {
		client.SubmitAsync(t.Context(), events...)
	}
	settings := f.loadAccess().Subscription
	require.NoError(t, settings.SetStart("oldest", ""))
	subscription, err := logclient.Subscribe(t.Context(), settings)
	require.NoError(t, err)
	defer subscription.Close()
	for changeCount := 0; changeCount < requestCount*len(events); {
		batch, err := subscription.Receive(t.Context())
		require.NoError(t, err)
		for _, change := range batch.Changes {
			changeCount++
			requireEqual(t, "the record", change.Record, events[0])
			requireEqual(t, "the result", change.Result, logclient.Result{uint8(changeCount), limitOffset: 5})
		}
	}
}

func TestRestoreNeedsTheSameApplicationAndLimits(t *testing.T) {
	t.Parallel()
	const setLimit = "--set=limits.application.capacity=9"
	application, otherApplication := newApplication(sumMachine{}), newApplication(sumMachine{})
	otherApplication.Name = "other"
	f, backupPath := newFixture(t, application, setLimit), filepath.Join(t.TempDir(), "backup")
	f.submitAmount(f.bootstrapAndConnect(), 3)
	_, err := f.runCommand("backup", backupPath)
	require.NoError(t, err)

	_, err = newFixture(t, otherApplication, setLimit).runCommand("restore", backupPath)
	requireErrorText(t, err, `the backup is of application "sum"`)
	_, err = newFixture(t, application).runCommand("restore", backupPath)
	requireErrorText(t, err, "must equal those of the backup")
	_, err = f.runCommand("init", "--dir", t.TempDir(), "--set=limits.application.size=1")
	requireErrorText(t, err, "limits.application.size is unknown")

	restored := newFixture(t, application, setLimit)
	_, err = restored.runCommand("restore", backupPath)
	require.NoError(t, err)
	restored.startNodes()
	result := restored.submitAmount(restored.connectClient(), 4)
	requireEqual(t, "the result after the restore", result, logclient.Result{sumOffset: 7, limitOffset: 9})
}

func TestOtherApplicationIsRefused(t *testing.T) {
	t.Parallel()
	f, otherApplication := newFixture(t, newApplication(sumMachine{})), newApplication(sumMachine{})
	otherApplication.Name = "other"
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 1)
	for _, name := range []string{"", "other"} {
		settings := f.loadAccess().Client
		settings.Application = name
		_, err := logclient.Connect(t.Context(), settings)
		requireErrorText(t, err, `the cluster runs "sum"`)
	}

	require.NoError(t, f.replicas[2].stop())
	options := f.getOptions(2)
	runOtherApplication := func() error { return packlognode.RunReplica(t.Context(), otherApplication, options) }
	requireErrorText(t, runOtherApplication(), `the cluster file is for application "sum"`)
	options.Overrides = []string{"application=other"}
	requireErrorText(t, runOtherApplication(), `is of application "sum"`)
	require.NoError(t, os.Remove(filepath.Join(f.cluster.GetDataDirectory(2), "application")))
	requireErrorText(t, runOtherApplication(), "restore the original limits and application")

	f.startReplica(2, f.application)
	f.waitUntilAllVote()
	require.NoError(t, f.replicas[0].stop())
	requireEqual(t, "the sum", f.submitAmount(client, 1)[sumOffset], 2)
}

func TestGatewayOfOtherApplicationIsRefused(t *testing.T) {
	t.Parallel()
	f, otherApplication := newFixture(t, newApplication(sumMachine{})), newApplication(sumMachine{})
	otherApplication.Name = "other"
	f.startReplica(0, f.application)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "gateway.log"))
	require.NoError(t, err)
	defer logFile.Close()
	options := f.getOptions(0)
	options.Overrides, options.Logger = []string{"application=other"}, slog.New(slog.NewTextHandler(logFile, nil))
	f.startNode(func(ctx context.Context) error { return packlognode.RunGateway(ctx, otherApplication, options) })
	waitUntil(t, "the gateway logs the refusal", func() bool {
		content, err := os.ReadFile(logFile.Name())
		return err == nil && strings.Contains(string(content), "and the gateway another one")
	})
}

func (f *fixture) waitUntilStatusMatches(pattern string) {
	f.t.Helper()
	var output string
	expression := regexp.MustCompile(pattern)
	defer func() {
		if !expression.MatchString(output) {
			f.t.Logf("the last status is\n%s", output)
			f.logExitedReplicas()
		}
	}()
	waitUntil(f.t, "the status matches "+pattern, func() bool {
		output, _ = f.runCommand("status") // The error is the health.
		return expression.MatchString(output)
	})
}

func (f *fixture) logExitedReplicas() {
	for index, node := range f.replicas {
		if node == nil {
			continue
		}
		select {
		case <-node.done:
			f.t.Logf("replica %d has exited: %v", index, node.err)
		default:
		}
	}
}

func (f *fixture) waitUntilAllVote() { f.waitUntilStatusMatches("3 of 3 replicas vote") }

func TestRulesVersionStartsWithTheLastUpgradedReplica(t *testing.T) {
	t.Parallel()
	f, upgraded := newFixture(t, newApplication(sumMachine{})), newApplication(sumMachine{})
	upgraded.RulesVersion = 1
	client := f.bootstrapAndConnect()
	for index, replica := range f.replicas {
		f.waitUntilAllVote()
		require.NoError(t, replica.stop())
		requireEqual(t, "the rules version during the upgrade", f.submitAmount(client, 1)[rulesVersionOffset], 0)
		f.startReplica(index, upgraded)
	}
	waitUntil(t, "rules version 1 applies", func() bool { return f.submitAmount(client, 0)[rulesVersionOffset] == 1 })
	require.NoError(t, f.replicas[0].stop())
	requireErrorText(t, packlognode.RunReplica(t.Context(), f.application, f.getOptions(0)), "rules version 6.1")
}

// startDisagreeingCluster returns once three replicas with different results have a sum of 1 and answer no request.
func startDisagreeingCluster(t *testing.T) *fixture {
	f := newFixture(t, newApplication(sumMachine{}))
	for index := range f.replicas {
		f.startReplica(index, newApplication(sumMachine{resultError: uint8(index + 1)}))
	}
	f.bootstrapAndConnect().SubmitAsync(t.Context(), logclient.Event{1})
	f.waitUntilStatusMatches(`Application "sum" is not deterministic.* op \d+ and op \d+.* differ in the results`)
	f.waitUntilStatusMatches(disagreementPattern)
	return f
}

// disagreementPattern requires the health "unavailable", which means that the test write of each gateway has failed.
const disagreementPattern = `(?is)unavailable.*No majority of the replicas agrees on the state at op \d+`

func TestRestoreAfterDisagreementKeepsTheLog(t *testing.T) {
	t.Parallel()
	f, backupPath := startDisagreeingCluster(t), filepath.Join(t.TempDir(), "backup")
	_, err := f.runCommand("backup", backupPath)
	require.NoError(t, err)
	restored := newFixture(t, f.application)
	_, err = restored.runCommand("restore", backupPath)
	require.NoError(t, err)
	restored.startNodes()
	restored.waitUntilAllVote()
	requireEqual(t, "the sum", restored.submitAmount(restored.connectClient(), 2)[sumOffset], 3)
}

func TestRebuildingEachReplicaEndsDisagreement(t *testing.T) {
	t.Parallel()
	f := startDisagreeingCluster(t)
	for index, replica := range f.replicas {
		_ = replica.stop() // The rebuilt replicas may have outvoted it.
		require.NoError(t, os.RemoveAll(f.cluster.GetDataDirectory(index)))
		f.startReplica(index, f.application)
		f.waitUntilStatusMatches(fmt.Sprintf(`replica-%d +\S+ +(backup|primary)`, index))
	}
	requireEqual(t, "the sum", f.submitAmount(f.connectClient(), 2)[sumOffset], 3)
	f.waitUntilStatusMatches("(?i)healthy")
}

func TestOutvotedReplicaNamesTheArray(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	f.startReplica(1, newApplication(sumMachine{stateError: 1}))
	f.submitAmount(f.bootstrapAndConnect(), 1)
	select {
	case <-f.replicas[1].done:
		requireErrorText(t, f.replicas[1].err, "came to differ in array 2 of uint16.")
	case <-time.After(waitTimeout):
		t.Fatal("replica 1 still runs, expected a determinism error")
	}
}

func TestNodeSubmitsAndReadsForHTTPRoutes(t *testing.T) {
	t.Parallel()
	application, nodes := newApplication(sumMachine{}), make(chan packlog.Node, 4)
	application.NewHTTPHandler = func(node packlog.Node) http.Handler {
		nodes <- node
		return http.NotFoundHandler()
	}
	application.AnswerQuery = func(ctx context.Context, state packlog.StateReader, _ json.RawMessage) (any, error) {
		sum := new(uint64)
		return sum, state.ReadState(ctx, func(machine packlog.StateMachine, _ packlog.PrepareInfo) {
			*sum = machine.(*sumMachine).sum.Get(0)
		})
	}
	f := newFixture(t, application)
	f.bootstrapAndConnect()
	node, httpRequest := <-nodes, &http.Request{Header: http.Header{}}
	_, err := node.Authenticate(httpRequest)
	requireErrorText(t, err, "bearer token")

	event, otherEvent := logclient.Event{3}, logclient.Event{4}
	request := packlog.Request{Events: event[:], IdempotencyKey: "key"}
	_, err = node.Submit(t.Context(), request)
	requireEqual(t, "ErrForbidden without a caller", errors.Is(err, packlog.ErrForbidden), true)
	httpRequest.Header.Set("Authorization", "Bearer "+f.loadAccess().Client.Token)
	request.Caller, err = node.Authenticate(httpRequest)
	require.NoError(t, err)
	for range 2 {
		results, err := node.Submit(t.Context(), request)
		require.NoError(t, err)
		requireEqual(t, "the sum of a keyed request", results[sumOffset], 3)
	}
	request.Events = otherEvent[:]
	_, err = node.Submit(t.Context(), request)
	requireEqual(t, "ErrKeyConflict of other events", errors.Is(err, packlog.ErrKeyConflict), true)
	request.Events = otherEvent[1:]
	_, err = node.Submit(t.Context(), request)
	requireErrorText(t, err, "the request has 127 bytes")

	waitUntil(t, "a replica reads the sum", func() bool {
		var sum uint64
		return node.QueryState(t.Context(), packlog.StateQuery{}, &sum) == nil && sum == 3
	})
}

// It is not parallel, because it changes GOMAXPROCS.
func TestNodesLeaveTheRuntimeUnchanged(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f := newFixture(t, newApplication(sumMachine{}))
	f.submitAmount(f.bootstrapAndConnect(), 1)
	runtime.ReadMemStats(&after)
	requireEqual(t, "GOMAXPROCS", runtime.GOMAXPROCS(0), 1)
	requireEqual(t, "the count of forced collections", after.NumForcedGC, before.NumForcedGC)
}
