package server

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetSystemState returns the immutable system state after the last op that the replica has executed and committed.
// It is the zero state while the data directory is closed.
func (n *ReplicaNode) GetSystemState() *system.State {
	host, err := n.getHost()
	if err != nil {
		return &system.State{}
	}
	return host.systemState.Load()
}

// ProposeSystemOp logs op and returns the state after it. Its errors are those of replica.Replica.ProposeSystemOp.
func (n *ReplicaNode) ProposeSystemOp(ctx context.Context, op system.Op) (*system.State, error) {
	var state *system.State
	outcomes := make(chan error, 1)
	err := n.callCore(func(core *replica.Replica) {
		core.ProposeSystemOp(op, func(err error) {
			state = core.GetSystemState()
			outcomes <- err
		})
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-outcomes:
		return state, err
	case <-n.done:
		return nil, errReplicaStopped
	case <-ctx.Done():
		return nil, fmt.Errorf("the system op is not committed yet: %w", context.Cause(ctx))
	}
}

// ChangeMembership is replica.Replica.ChangeMembership.
func (n *ReplicaNode) ChangeMembership(change wire.MembershipChange) error {
	var refusal error
	if err := n.callCore(func(core *replica.Replica) { refusal = core.ChangeMembership(change) }); err != nil {
		return err
	}
	return refusal
}

// GetHistoryID returns the history whose log takes the ops of ProposeSystemOp, or zero if the replica has stopped.
func (n *ReplicaNode) GetHistoryID() wire.HistoryID {
	var id wire.HistoryID
	if n.callCore(func(core *replica.Replica) { id = core.GetStatus().HistoryID }) != nil {
		return wire.HistoryID{}
	}
	return id
}
