package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/logclient"
)

// NewNodeHandler is packlog.Application.NewHTTPHandler.
func NewNodeHandler(node packlog.Node) http.Handler {
	subscribe := func(ctx context.Context, settings client.SubscribeConfig) (*client.Subscription, error) {
		feed := node.GetFeedEndpoints()
		settings.ClusterID, settings.TLSConfig = feed.ClusterID, feed.TLSConfig
		settings.AdminAddresses = feed.AdminAddresses
		return client.Subscribe(changestream.WithKnownHistory(ctx, node.GetHistoryID()), settings)
	}
	fetchHistory := func(ctx context.Context) (logclient.History, error) {
		feed := node.GetFeedEndpoints()
		ctx = changestream.WithKnownHistory(ctx, node.GetHistoryID())
		return logclient.FetchHistory(ctx, logclient.SubscribeConfig{
			ClusterID: feed.ClusterID, TLSConfig: feed.TLSConfig, AdminAddresses: feed.AdminAddresses,
		})
	}
	parts := node.(*httpserver.Node)
	return httpserver.NonRetainingHandler{IsNonBlocking: IsNonBlocking, Handler: NewHandler(Options{
		Backend: parts.Backend, Credentials: parts.Credentials, ClusterID: parts.ClusterID,
		ReadState: stateread.NewRemoteSource(node.QueryState), Subscribe: subscribe, FetchHistory: fetchHistory,
		KeyWindow: parts.KeyWindow, GetHistoryID: node.GetHistoryID,
		OwnAddress: parts.OwnAddress, ListGateways: parts.ListGateways, ReplacedClusterIDs: parts.ReplacedClusterIDs,
		MayHaveFirstReleaseHistory: func() bool {
			historyID := node.GetHistoryID()
			return historyID == parts.ClusterID || historyID == [16]byte{}
		},
	})}
}
