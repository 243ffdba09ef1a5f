package replay_test

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

type summingMachine struct {
	panickingMachine
	sum *statestore.Array[uint64]
	// panicSum is the sum from which ApplyBatch panics after its write, or 0.
	panicSum uint64
}

func (m *summingMachine) ApplyBatch(batch packlog.Batch, _ []byte) {
	if *m.sum.Mutate(0) += uint64(batch.Events[0]); m.panicSum != 0 && m.sum.Get(0) >= m.panicSum {
		panic("invalid event")
	}
}

func TestRejectionPrototype(t *testing.T) {
	var log []*wire.Prepare
	appendPrepare := func(flags wire.PrepareFlags, body []byte) {
		header := wire.PrepareHeader{Op: uint64(len(log) + 1), Flags: flags, RulesVersion: wire.LatestRulesVersion,
			Timestamp: int64(len(log)+1) * int64(time.Second)}
		if len(log) > 0 {
			header.Parent = log[len(log)-1].Checksum
		}
		log = append(log, wire.NewPrepare(header, [][]byte{body}))
	}
	appendRequests := func(amounts ...byte) {
		builder := multibatch.NewPackBuilder(wire.MaxPackSize)
		for _, amount := range amounts {
			events := make([]byte, packlog.EventSize)
			events[0] = amount
			builder.TryAdd(multibatch.Batch{Kind: multibatch.KindQuery, Events: events})
		}
		appendPrepare(0, builder.Finish(multibatch.PackID{Gateway: 1, Sequence: uint64(len(log) + 1)}, true))
	}
	// replayLog reads the rejections of prepares in advance, and then executes them from op 1.
	replayLog := func(prepares []*wire.Prepare, panicSum uint64) (sum uint64, failed *system.RejectRequest) {
		machine := &summingMachine{panicSum: panicSum}
		state, err := replay.NewState(&packlog.Application{Name: "sum",
			NewStateMachine: func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
				machine.sum = statestore.NewArray[uint64](store, 1, 1)
				return machine, nil
			}}, replaytest.NewCluster(wire.ClusterID{1}).Limits)
		require.NoError(t, err)
		defer state.Close()
		state.AllowsChangedResults, state.Executor.Rejected = true, map[system.RejectRequest]bool{}
		for _, prepare := range prepares {
			if op, _ := system.ParseOp(prepare.GetSystemOp()); op.RejectRequest != nil {
				state.Executor.Rejected[*op.RejectRequest] = true
			}
		}
		defer func() {
			if recover() != nil {
				failed = new(state.Executor.Current)
			}
		}()
		for _, prepare := range prepares {
			require.NoError(t, state.Apply(prepare))
		}
		return machine.sum.Get(0), nil
	}

	appendRequests(1, 200, 2)
	for range 7 { // The pipeline has committed these before the panic is known.
		appendRequests(1, 200)
	}
	replayCount := 1
	sum, failed := replayLog(log, 100)
	for ; failed != nil; replayCount++ {
		body, err := system.Op{RejectRequest: failed}.Encode()
		require.NoError(t, err)
		appendPrepare(wire.PrepareSystemOp, body)
		sum, failed = replayLog(log, 100)
	}
	t.Logf("sum %d after %d replays", sum, replayCount)
	for _, lastOp := range []int{len(log), 9, 8} {
		correctedSum, _ := replayLog(log[:lastOp], 0)
		_, failed := replayLog(log[:lastOp], 100)
		t.Logf("up to op %d: the corrected build has sum %d, the original panics: %v", lastOp, correctedSum, failed != nil)
	}
}
