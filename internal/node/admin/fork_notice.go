package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// servedForkPath takes the forkIDParameter of vsr.Replica.HandleServedFork.
const servedForkPath = "/v1/served-fork"

func (h *Handler) serveServedFork(writer http.ResponseWriter, request *http.Request) {
	var id wire.HistoryID
	if err := id.UnmarshalText([]byte(request.URL.Query().Get(forkIDParameter))); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := h.options.Replica.HandleServedFork(id); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

func (c *Client) callServedFork(ctx context.Context, id config.NodeID, forkID wire.HistoryID) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return c.Call(ctx, id, http.MethodPost, servedForkPath+"?"+forkIDParameter+"="+forkID.String(), nil)
}

// StopReplacedReplicas tells the replicas that the operator reaches, and the history of primary does not, that it has
// served. Each stops voting, and tells its peers. It returns those that it has told.
func (r *Recovery) StopReplacedReplicas(ctx context.Context, primary *replica.Status) (ids []config.NodeID, err error) {
	if !primary.HasServedFork {
		return nil, nil
	}
	client := *r.client
	client.cluster = r.cluster
	for id, earlier := range r.survey.iterateReplicaStatuses {
		if !r.mayBeToldOfFork(earlier, primary) {
			continue
		}
		// A replica that follows the fork restarts, so its silence is no failure.
		status, statusErr := client.GetStatus(ctx, id)
		if statusErr != nil || !r.mayBeToldOfFork(status.Replica, primary) {
			continue
		}
		if callErr := client.callServedFork(ctx, id, primary.HistoryID); callErr != nil {
			err = errors.Join(err, callErr)
		} else {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// CheckUnknownForks fails if a replica may serve a fork before that of primary which the operator has not given up.
func (r *Recovery) CheckUnknownForks(primary *replica.Status) (err error) {
	for id, status := range r.survey.iterateReplicaStatuses {
		if isUnawareOfFork(status, primary.HistoryID) && status.SuccessorID.IsZero() &&
			!r.mayBeToldOfFork(status, primary) {
			err = errors.Join(err, fmt.Errorf("%s has history %s, which the record lacks, and may still acknowledge "+
				"requests beside history %s; stop the replicas of one of them (runbook 'Different histories')", id,
				status.HistoryID, primary.HistoryID))
		}
	}
	return err
}

// completeRefusal returns the error of a selection. A repetition that is refused only because of a silent region still
// stops the replaced replicas that it reaches.
func (r *Recovery) completeRefusal(ctx context.Context, refusal error) error {
	if !r.isRepetitionRefused {
		return refusal
	}
	primary := r.survey.getPrimaryStatus()
	ids, err := r.StopReplacedReplicas(ctx, primary)
	if len(ids) > 0 {
		refusal = fmt.Errorf("%w\nThe replicas %v have an earlier history. They and their peers now stop voting",
			refusal, ids)
	}
	if err != nil {
		err = fmt.Errorf("stop these replicas, which may still serve an earlier history: %w", err)
	}
	return errors.Join(refusal, err, r.CheckUnknownForks(primary))
}

// mayBeToldOfFork is false for a fork that primary may not know, because the operator has not given that one up.
func (r *Recovery) mayBeToldOfFork(status, primary *replica.Status) bool {
	id := status.HistoryID
	return isUnawareOfFork(status, primary.HistoryID) &&
		(id.GetForkNumber() == 0 || id == primary.ParentHistoryID || slices.Contains(r.options.Record.KnownIDs, id))
}

func isUnawareOfFork(status *replica.Status, forkID wire.HistoryID) bool {
	id := status.HistoryID
	return !id.IsZero() && forkID.IsSuccessorOf(id) && forkID.IsSuccessorOf(cmp.Or(status.LatestHistoryID, id))
}
