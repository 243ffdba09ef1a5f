package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
)

// listGateways needs no replica, so it also answers during an outage.
func (h *handler) listGateways(_ context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	_, err := httpjson.ParseQuery(request)
	return gatewaylist.NewList(h.options.ClusterID, h.options.OwnAddress, h.options.ListGateways()), err
}
