package admin

import (
	"cmp"
	"context"
	"errors"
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
		if !r.isUnawareOfFork(earlier, primary.HistoryID) {
			continue
		}
		// A replica that follows the fork restarts, so its silence is no failure.
		status, statusErr := client.GetStatus(ctx, id)
		if statusErr != nil || !r.isUnawareOfFork(status.Replica, primary.HistoryID) {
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

// isUnawareOfFork is false for a fork that forkID may not know, because the operator has not given that one up.
func (r *Recovery) isUnawareOfFork(status *replica.Status, forkID wire.HistoryID) bool {
	id := status.HistoryID
	return !id.IsZero() && forkID.IsSuccessorOf(id) && forkID.IsSuccessorOf(cmp.Or(status.LatestHistoryID, id)) &&
		(id.GetForkNumber() == 0 || slices.Contains(r.options.Record.KnownIDs, id))
}
