package packlognode_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/localports"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlognode"
	"github.com/palomar-seats/packlog/statestore"
)

const waitTimeout = time.Minute

// sumMachine adds the first byte of each event to a sum. A result has the sum, the rules version and the limit.
type sumMachine struct {
	sum     *statestore.Array[uint64]
	padding *statestore.Array[uint16]
	limit   int64 `statestore:",derived"`
	// stateError and resultError are written to padding and to each result. They are 0 in a correct replica.
	stateError, resultError uint8 `statestore:",derived"`
	rulesVersion            uint8 `statestore:",derived"`
}

const sumOffset, rulesVersionOffset, limitOffset, errorOffset = 0, 1, 2, 3

func (m *sumMachine) BeginPrepare(prepare packlog.PrepareInfo) { m.rulesVersion = prepare.RulesVersion }
func (*sumMachine) GetNextDeadline() (time.Time, bool)         { return time.Time{}, false }
func (*sumMachine) ReloadState()                               {}

func (m *sumMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	for index := range batch.GetEventCount() {
		*m.sum.Mutate(0) += uint64(batch.GetEvent(index)[0])
		*m.padding.Mutate(0) = uint16(m.stateError)
		result := packlog.GetResult(results, index)
		result[sumOffset], result[rulesVersionOffset] = uint8(m.sum.Get(0)), m.rulesVersion
		result[limitOffset], result[errorOffset] = uint8(m.limit), m.resultError
	}
}

func newApplication(template sumMachine) *packlog.Application {
	return &packlog.Application{
		Name:          "sum",
		DefaultLimits: packlog.Limits{"capacity": 5},
		NewStateMachine: func(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
			machine := template
			machine.sum = statestore.NewArray[uint64](store, 1, 1)
			machine.padding = statestore.NewArray[uint16](store, 2, 1)
			machine.limit = limits["capacity"]
			return &machine, nil
		},
	}
}

// fixture is a cluster with TLS, three replicas and one gateway, which the commands operate.
type fixture struct {
	t           *testing.T
	application *packlog.Application
	configPath  string
	cluster     *config.Cluster
	replicas    [3]*runningNode
}

type runningNode struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func (n *runningNode) stop() error {
	n.cancel()
	<-n.done
	return n.err
}

func newFixture(t *testing.T, application *packlog.Application, initArguments ...string) *fixture {
	directory := t.TempDir()
	f := &fixture{t: t, application: application, configPath: filepath.Join(directory, config.FileName)}
	_, err := f.runCommand(append([]string{"init", "--dir", directory, "--gateways", "1",
		"--set", "retention_bytes=16MiB", "--set", "allow_volatile_data_directory=true"}, initArguments...)...)
	require.NoError(t, err)
	f.cluster, err = config.Load(f.configPath)
	require.NoError(t, err)
	var ports localports.Reservations
	t.Cleanup(ports.Release)
	require.NoError(t, errors.Join(ports.ReserveAll(f.cluster, false), f.cluster.Save(f.configPath)))
	for index := range f.replicas {
		t.Cleanup(func() { require.NoError(t, server.DeleteWatermark(f.cluster, index)) })
	}
	return f
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	program := commands.Program{Name: f.application.Name, Applications: []*packlog.Application{f.application}}
	if arguments[0] != "init" {
		arguments = append(arguments, "--config", f.configPath)
	}
	var output strings.Builder
	root := program.NewRootCommand()
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(f.t.Context())
	return output.String(), err
}

func (f *fixture) getOptions(index int) packlognode.Options {
	return packlognode.Options{ConfigPath: f.configPath, Index: index, Logger: slog.New(slog.DiscardHandler)}
}

func (f *fixture) startNode(run func(context.Context) error) *runningNode {
	ctx, cancel := context.WithCancel(f.t.Context())
	node := &runningNode{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(node.done)
		node.err = run(ctx)
	}()
	f.t.Cleanup(func() { _ = node.stop() }) // Some tests expect a failure.
	return node
}

func (f *fixture) startReplica(index int, application *packlog.Application) {
	f.replicas[index] = f.startNode(func(ctx context.Context) error {
		return packlognode.RunReplica(ctx, application, f.getOptions(index))
	})
}

// startNodes starts the gateway and each replica that has not been started.
func (f *fixture) startNodes() {
	for index, replica := range f.replicas {
		if replica == nil {
			f.startReplica(index, f.application)
		}
	}
	f.startNode(func(ctx context.Context) error { return packlognode.RunGateway(ctx, f.application, f.getOptions(0)) })
	waitUntil(f.t, "the gateway listens", func() bool {
		connection, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", f.cluster.Gateways[0].ClientAddress)
		return err == nil && connection.Close() == nil
	})
}

func (f *fixture) bootstrapAndConnect() *logclient.Client {
	f.startNodes()
	_, err := f.runCommand("bootstrap")
	require.NoError(f.t, err)
	return f.connectClient()
}

func (f *fixture) loadAccess() packlognode.Access {
	access, err := packlognode.LoadAccess(f.application, f.configPath, "")
	require.NoError(f.t, err)
	access.Client.RequestTimeout = waitTimeout
	return access
}

func (f *fixture) connectClient() *logclient.Client {
	client, err := logclient.Connect(f.t.Context(), f.loadAccess().Client)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() }) // The cluster may have stopped.
	return client
}

func (f *fixture) submitAmount(client *logclient.Client, amount uint8) logclient.Result {
	results, err := client.Submit(f.t.Context(), logclient.Event{amount})
	require.NoError(f.t, err)
	return results[0]
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q in it", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}
