package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// catalogEditsPath accepts the edits of a replica. An operator's edits go to systemOpsPath.
const catalogEditsPath = "/v1/catalog-edits"

// ProposeReplicaEdit logs an edit with a replica's own credential, and repeats it until it is committed or ctx ends.
// A primary that is not in the history historyID rejects it, because its ops have the same numbers.
func (c *Client) ProposeReplicaEdit(ctx context.Context, historyID wire.HistoryID, edit *catalog.Edit) error {
	body, err := system.Op{EditCatalog: edit}.Encode()
	if err != nil {
		return err
	}
	path := catalogEditsPath + "?" + changestream.HistoryParameter + "=" + historyID.String()
	var rejection error
	err = RetryUntilSuccess(ctx, func() error {
		primaryIndex, err := c.FindPrimary(ctx)
		if err == nil {
			err = c.CallWithBody(ctx, config.NewReplicaID(primaryIndex), http.MethodPost, path, body, nil)
		}
		if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal &&
			refusal.StatusCode == http.StatusUnprocessableEntity {
			rejection, err = err, nil
		}
		return err
	})
	return cmp.Or(err, rejection)
}

// AddReplicaRoute is AddRoute for the replicas and the admins.
func (h *Handler) AddReplicaRoute(pattern string, serve http.HandlerFunc) {
	h.AddRoute(pattern, credentials.Role.CanReadLog, func(writer http.ResponseWriter, request *http.Request) {
		if _, isAdmitted := h.admitReplica(writer, request); isAdmitted {
			serve(writer, request)
		}
	})
}

// admitReplica refuses a request that is neither a replica's nor an admin's.
func (h *Handler) admitReplica(writer http.ResponseWriter, request *http.Request) (name string, isAdmitted bool) {
	principal, _ := h.authenticate(request) // AddRoute has checked the error.
	if id, _ := config.ParseNodeID(principal.Name); !principal.Role.IsPrivileged() &&
		(!principal.IsNode() || id.Kind != config.KindReplica) {
		http.Error(writer, fmt.Sprintf("credential %q is not that of a replica", principal.Name), http.StatusForbidden)
		return "", false
	}
	return principal.Name, true
}

func (h *Handler) serveCatalogEdit(writer http.ResponseWriter, request *http.Request) {
	credentialName, isAdmitted := h.admitReplica(writer, request)
	if !isAdmitted {
		return
	}
	body, readErr := io.ReadAll(io.LimitReader(request.Body, system.MaxOpSize+1))
	op, err := system.ParseOp(body)
	edit := op.EditCatalog
	if readErr != nil || err != nil || edit == nil || edit.RemoveStores != nil || edit.BeginHistory != nil {
		http.Error(writer, "the body is not a catalog edit that a replica proposes", http.StatusBadRequest)
		return
	}
	ownID := h.options.Replica.GetHistoryID().String()
	if id := request.URL.Query().Get(changestream.HistoryParameter); id != "" && id != ownID {
		http.Error(writer, fmt.Sprintf("the edit is for history %s, but this replica has history %s", id, ownID),
			http.StatusUnprocessableEntity)
		return
	}
	if edit.RecordUploads == nil { // There are several of those per second.
		h.options.Logger.Info("catalog edit", "credential", credentialName, "remote_address", request.RemoteAddr)
	}
	if _, err := h.options.Replica.ProposeSystemOp(request.Context(), op); errors.Is(err, system.ErrRejected) {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	} else if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

// FindMissingRanges returns the required ops that no replica had at its last listing. It fails if a replica does not
// answer, or if the result depends on an archive that a replica cannot list.
func (c *Client) FindMissingRanges(ctx context.Context) ([]catalog.OpRange, error) {
	var statuses []*replica.Status
	var listingErr error
	for index := range c.cluster.IterateReplicas {
		status, err := c.GetStatus(ctx, config.NewReplicaID(index))
		if err != nil {
			return nil, err
		}
		if status.Replica != nil && !status.Replica.Feed.IsArchiveUnlisted {
			statuses = append(statuses, status.Replica)
		} else if listingErr == nil {
			listingErr = fmt.Errorf("%s cannot list its archive", config.NewReplicaID(index))
		}
	}
	missing := findMissingRanges(statuses)
	if listingErr != nil && (len(statuses) == 0 || len(missing) > 0) {
		return nil, listingErr
	}
	return missing, nil
}

// findMissingRanges returns the ops that each of statuses lacks. A gap in the archive of one replica is normal.
func findMissingRanges(statuses []*replica.Status) (missing []catalog.OpRange) {
	for index, status := range statuses {
		switch {
		case status == nil:
			return nil
		case index == 0:
			missing = status.Feed.MissingRanges
		default:
			missing = catalog.IntersectOpRanges(missing, status.Feed.MissingRanges)
		}
	}
	return missing
}

func (s *ClusterStatus) checkMissingRanges(statuses []*replica.Status) {
	if missing := findMissingRanges(statuses); len(missing) > 0 {
		s.addProblem("No replica's archive or kept log holds %s, or the checkpoint before them. Put their files back "+
			"or attach their store. If they are gone for good, take a new backup and see 'packlog archive --help'.",
			missing[0])
	}
}
