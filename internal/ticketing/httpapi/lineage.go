package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// apiLineage has histories as values of the header historyheader.Name.
type apiLineage struct {
	ClusterID          string   `json:"cluster_id"`
	History            string   `json:"history"`
	EarlierHistories   []string `json:"earlier_histories"`
	ReplacedClusterIDs []string `json:"replaced_cluster_ids"`
}

// getLineage asks the replicas until one answer has the node's own history, whose ancestors never change.
func (h *handler) getLineage(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	if _, err := httpjson.ParseQuery(request); err != nil {
		return nil, err
	}
	if lineage := h.lineage.Load(); lineage != nil {
		return lineage, nil
	}
	history, err := h.options.FetchHistory(ctx)
	if err != nil {
		return nil, err
	}
	lineage := &apiLineage{
		ClusterID: wire.ClusterID(h.options.ClusterID).String(), History: historyheader.FormatValue(history.ID),
		EarlierHistories: []string{}, ReplacedClusterIDs: []string{},
	}
	for _, id := range h.options.ReplacedClusterIDs {
		lineage.ReplacedClusterIDs = append(lineage.ReplacedClusterIDs, id.String())
	}
	for _, earlier := range history.Earlier {
		lineage.EarlierHistories = append(lineage.EarlierHistories, historyheader.FormatValue(earlier.ID))
	}
	if history.ID == h.options.GetHistoryID() {
		h.lineage.Store(lineage)
	}
	return lineage, nil
}
