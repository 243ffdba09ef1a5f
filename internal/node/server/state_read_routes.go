package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The route by which nodes read the state of a replica. Its body is a packlog.StateQuery.Body.
const (
	stateReadPath          = "/v1/state"
	allowsPrimaryParameter = "allows_primary"
	shortReadParameter     = "is_short"
	stateHistoryParameter  = "history"
	maxStateQuerySize      = 4 << 20
)

var errPrimaryRead = errors.New("this replica is the primary")

// replicaState is a packlog.StateReader.
type replicaState struct {
	host          *replicaHost
	allowsPrimary bool
	isShort       bool
}

// ReadState implements packlog.StateReader.
func (s replicaState) ReadState(ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo)) error {
	_, err := s.ReadDatedState(ctx, read)
	return err
}

// ReadDatedState is ReadState. The state includes each op that the replica's primary had committed at currentTime.
func (s replicaState) ReadDatedState(
	ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo),
) (currentTime time.Time, _ error) {
	startTime, outcomes := time.Now(), make(chan error, 1)
	var age time.Duration
	err := s.host.callCore(func(core *replica.Replica) {
		if core.GetRole().IsPrimary && !s.allowsPrimary {
			outcomes <- errPrimaryRead
			return
		}
		if s.isShort && core.ExceedsShortReadLag() {
			outcomes <- replica.ErrStateNotCurrent
			return
		}
		var panicError error
		core.ReadState(func(head wire.PrepareHeader) { panicError = s.readMachine(read, head) },
			func(stateAge time.Duration, err error) {
				age = stateAge
				outcomes <- cmp.Or(panicError, err)
			})
	})
	if err != nil {
		return time.Time{}, err
	}
	select {
	case err := <-outcomes:
		return startTime.Add(-age), err
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

// readMachine returns a panic of read as an error. read changes no state, so the replica can continue.
func (s replicaState) readMachine(
	read func(packlog.StateMachine, packlog.PrepareInfo), head wire.PrepareHeader,
) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the callback of ReadState panicked at op %d: %v", head.Op, cause)
			s.host.options.Logger.Error("a state query failed", "error", err, "stack", string(debug.Stack()))
		}
	}()
	read(s.host.machine, executor.DescribePrepare(&head))
	return nil
}

// GetHistoryID implements packlog.StateReader.
func (s replicaState) GetHistoryID() [16]byte { return s.host.storage.GetHistoryID() }

// GetLineageRange is archive.Manager.GetLineageRange, for the event log. It adds the histories that forks have ended.
func (s replicaState) GetLineageRange() (lineage changestream.Lineage, firstKnownOp uint64) {
	lineage, firstKnownOp = s.host.feed.Archive.GetLineageRange()
	lineage = slices.Concat(lineage, s.host.getForkedHistories())
	slices.SortStableFunc(lineage, func(a, b changestream.EarlierHistory) int {
		return cmp.Compare(b.LastOp, a.LastOp)
	})
	return lineage, firstKnownOp
}

// FindFirstProvenOp is archive.Manager.FindFirstProvenOp. Version 0.3 cannot restore an op of rules version 4.
func (s replicaState) FindFirstProvenOp() uint64 {
	op := s.host.feed.Archive.FindFirstProvenOp() // It is read first, since a new listing can lower it.
	lineage, _ := s.GetLineageRange()
	return limitFirstProvenOp(op, s.host.systemState.Load().FormatOp, lineage.FindHistoryID(0, s.GetHistoryID()))
}

// limitFirstProvenOp adds what the feed lacks: formatOp, and oldestID, which may precede a fork.
func limitFirstProvenOp(op, formatOp uint64, oldestID wire.HistoryID) uint64 {
	if oldestID.HasOrigin(wire.Checksum{}) {
		return 0
	}
	return min(op, cmp.Or(formatOp, op))
}

func (p *process) serveStateRead(writer http.ResponseWriter, request *http.Request) {
	// Any number of gateways must leave admin connections for operators and consumers.
	if int(p.adminConnectionCount.Load()) > p.descriptors.adminCount*3/4 {
		writer.Header().Set("Connection", "close")
	}
	var query json.RawMessage
	parameters := request.URL.Query()
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxStateQuerySize)).Decode(&query); err != nil {
		http.Error(writer, "invalid query: "+err.Error(), http.StatusBadRequest)
		return
	}
	var answer any
	host, err := p.replica.getHost()
	if expected := parameters.Get(stateHistoryParameter); err == nil && expected != "" {
		if id := host.storage.GetHistoryID(); id.String() != expected {
			err = fmt.Errorf("the replica has history %s, expected %s", id, expected)
		}
	}
	if err == nil {
		state := replicaState{
			host: host, allowsPrimary: parameters.Has(allowsPrimaryParameter),
			isShort: parameters.Has(shortReadParameter),
		}
		answer, err = p.Application.AnswerQuery(request.Context(), state, query)
	}
	switch {
	case errors.Is(err, errPrimaryRead):
		http.Error(writer, err.Error(), http.StatusConflict)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		_ = json.NewEncoder(writer).Encode(answer) // It fails only if the caller has disconnected.
	}
}
