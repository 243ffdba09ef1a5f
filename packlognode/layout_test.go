package packlognode_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/packlognode"
	"github.com/palomar-seats/packlog/statestore"
)

// layoutMachine is a sumMachine that also writes element to an array.
type layoutMachine[T any] struct {
	packlog.StateMachine
	array   *statestore.Array[T]
	element T `statestore:",derived"`
}

func (m *layoutMachine[T]) ApplyBatch(batch packlog.Batch, results []byte) {
	*m.array.Mutate(0) = m.element
	m.StateMachine.ApplyBatch(batch, results)
}

func addArray[T any](base *packlog.Application, id uint32, element T) *packlog.Application {
	application := *base
	application.NewStateMachine = func(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
		machine, err := base.NewStateMachine(store, limits)
		return &layoutMachine[T]{machine, statestore.NewArray[T](store, id, 1), element}, err
	}
	return &application
}

func TestChangedLayoutIsRefused(t *testing.T) {
	t.Parallel()
	base, backupPath := newApplication(sumMachine{}), filepath.Join(t.TempDir(), "backup")
	f := newFixture(t, addArray(base, 3, struct{ Owner, Token uint64 }{Owner: 7, Token: 1}))
	swapped := addArray(base, 3, struct{ Token, Owner uint64 }{Owner: 7, Token: 1})
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.compareStateHashes()
	_, err := f.runCommand("backup", backupPath)
	require.NoError(t, err)

	const expected = "element.Owner is no longer the uint64 at byte 0"
	_, err = newFixture(t, swapped).runCommand("restore", backupPath)
	requireErrorText(t, err, expected)
	require.NoError(t, f.replicas[2].stop())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	requireErrorText(t, packlognode.RunReplica(ctx, swapped, f.getOptions(2)), expected)
	f.startReplica(2, f.application)
	f.compareStateHashes()
}

func TestCompatibleLayoutsHaveEqualStateHashes(t *testing.T) {
	t.Parallel()
	base := newApplication(sumMachine{})
	f := newFixture(t, addArray(base, 3, struct{ Owner, _ uint64 }{Owner: 7}))
	upgraded := addArray(addArray(base, 3, struct{ Holder, Token uint64 }{Holder: 7}), 4, false)
	client := f.bootstrapAndConnect()
	for _, application := range []*packlog.Application{f.application, upgraded, f.application} {
		require.NoError(t, f.replicas[2].stop())
		f.startReplica(2, application)
		f.submitAmount(client, 1)
		f.compareStateHashes()
	}
}

// compareStateHashes makes all replicas write a checkpoint.
func (f *fixture) compareStateHashes() {
	f.t.Helper()
	f.waitUntilAllVote()
	_, credential, err := commands.NewAccessFlags(f.configPath, "").LoadAccess()
	require.NoError(f.t, err)
	client := admin.NewClient(f.cluster, credential)
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	_, err = client.CompareStateHashes(ctx, []int{0, 1, 2})
	require.NoError(f.t, err)
}
