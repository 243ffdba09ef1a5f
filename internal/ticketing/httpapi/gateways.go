package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

type apiGateway struct {
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

type apiGatewayList struct {
	ClusterID  string       `json:"cluster_id"`
	OwnAddress string       `json:"own_address"`
	Gateways   []apiGateway `json:"gateways"`
}

// listGateways needs no replica, so it also answers during an outage.
func (h *handler) listGateways(_ context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	list := apiGatewayList{
		ClusterID: wire.ClusterID(h.options.ClusterID).String(), OwnAddress: h.options.OwnAddress,
		Gateways: []apiGateway{},
	}
	for _, gateway := range h.options.ListGateways() {
		list.Gateways = append(list.Gateways, apiGateway(gateway))
	}
	_, err := httpjson.ParseQuery(request)
	return list, err
}
