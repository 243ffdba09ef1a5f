// Package replay rebuilds the replicated state outside a replica's own
// execution, from a checkpoint and the committed log after it. Restore and the
// change feed use it.
package replay

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/statestore"
)

// State is one copy of the replicated state. One goroutine uses it.
type State struct {
	Store     *arraystore.Store
	Executor  *executor.Executor
	Inventory *inventory.Machine
	// Head is the last prepare that Apply executed, or the head of the checkpoint.
	Head wire.PrepareHeader
}

// NewState returns the state at op 0, or arraystore.ErrAddressSpace. The caller must Close it.
func NewState(limits config.Limits) (state *State, err error) {
	store := arraystore.New(arraystore.Options{})
	err = store.Reserve(func() { state = newStateInStore(store, limits) })
	return state, err
}

func newStateInStore(store *arraystore.Store, limits config.Limits) *State {
	machine := inventory.New((*statestore.Store)(store), inventory.Limits{
		MaxSeatCount:     limits.MaxSeatCount,
		SeatCountCeiling: inventory.GetSeatCountCeiling(limits.MaxSeatCount),
	})
	return &State{Store: store, Inventory: machine, Executor: executor.New(store, session.Limits{
		MaxSessionCount: limits.MaxSessionCount,
		IdleTimeout:     time.Duration(limits.SessionIdleTimeout),
		ReplyCacheBytes: int64(limits.ReplyCacheBytes),
		KeyWindow:       time.Duration(limits.IdempotencyKeyWindow),
		KeyTableBytes:   int64(limits.IdempotencyKeyBytes),
		IsRaisable:      true,
	}, machine)}
}

// FinishLoading follows the Store.LoadChunk calls for the checkpoint at head.
func (s *State) FinishLoading(head wire.PrepareHeader) {
	s.Head = head
	s.Executor.Reload()
}

// Apply executes the committed prepare that follows Head.
func (s *State) Apply(prepare *wire.Prepare) error {
	if err := CheckSuccessor(s.Head, prepare.PrepareHeader); err != nil {
		return err
	}
	if err := CheckRules(prepare.PrepareHeader); err != nil {
		return err
	}
	s.Executor.Execute(prepare, false)
	s.Head = prepare.PrepareHeader
	return nil
}

// CheckRules returns wire.ErrUnknownRules for a prepare, or the head of a checkpoint, of a later build.
func CheckRules(header wire.PrepareHeader) error {
	return wire.GetSupportedRulesVersions().CheckExecutable(header.Op, header.RulesVersion)
}

// CheckSuccessor returns an error unless next is the child of head.
func CheckSuccessor(head, next wire.PrepareHeader) error {
	if next.Op != head.Op+1 || next.Parent != head.Checksum {
		return fmt.Errorf("op %d with parent %s does not follow op %d with checksum %s", next.Op, next.Parent, head.Op,
			head.Checksum)
	}
	return nil
}

// Close releases the memory of the state.
func (s *State) Close() { s.Store.Close() }
