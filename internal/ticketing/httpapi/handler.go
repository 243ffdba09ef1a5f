// Package httpapi serves the HTTP/JSON API of a gateway. docs/reference/http-api.md and openapi.json describe it.
//
// The API keeps no state of its own. A write with an Idempotency-Key becomes a keyed batch, which the
// replicated state deduplicates. A write without one runs in a session of the gateway, and a read is a query.
package httpapi

import (
	"cmp"
	"context"
	_ "embed"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/logclient"
)

//go:embed openapi.json
var openAPIDocument []byte

// Options configures the API.
type Options struct {
	Backend httpserver.Backend
	// ClusterID is compared with the wire.ClusterHeader of a request.
	ClusterID [16]byte
	// ReplacedClusterIDs is replaced_cluster_ids of the cluster file.
	ReplacedClusterIDs []wire.ClusterID
	// ReadState serves seat maps and lists of reservations.
	ReadState stateread.Source
	// Subscribe is client.Subscribe with the addresses of the replicas and the credential of the node.
	Subscribe func(context.Context, client.SubscribeConfig) (*client.Subscription, error)
	// FetchHistory is logclient.FetchHistory with the same settings.
	FetchHistory func(context.Context) (logclient.History, error)
	// Credentials authenticates bearer tokens. If it is nil, every caller is an admin.
	Credentials *credentials.Node
	// RequestTimeout bounds the wait for the cluster. 0 selects httpserver.DefaultRequestTimeout.
	RequestTimeout time.Duration
	// MayHaveFirstReleaseHistory, if set, reports whether release 0.1 began the history, or that is not known yet.
	MayHaveFirstReleaseHistory func() bool
	// GetHistoryID is packlog.Node.GetHistoryID. If it is nil, labels are looked up only in the log.
	GetHistoryID func() [16]byte
	// KeyWindow is limits.idempotency_key_window.
	KeyWindow time.Duration
	// OwnAddress and ListGateways give the http_address of this node, and those of all gateways.
	OwnAddress   string
	ListGateways func() []wire.ClientGateway
}

type handler struct {
	options  Options
	service  *jsonapi.Service  // Used only through BeginRequest.
	searches client.Operations // Used only through WithSubmitter.
	seatMaps *showCache[seatMapVersion]
	labels   *showCache[cachedLabels]
	counts   *showCache[cachedView]
	layouts  *showCache[cachedBody]

	seatMapLoader, countLoader *stateread.ViewLoader

	streamSlots *changestream.Slots
	importMutex sync.Mutex
	lineage     atomic.Pointer[apiLineage]
	// quotedKeyEndTime is a time at which every key of release 0.1 has expired, once one is known.
	quotedKeyEndTime atomic.Pointer[time.Time]
}

type route struct {
	method, pattern string
	serve           httpjson.Endpoint[credentials.Principal]
}

func (h *handler) getRoutes() []route {
	const section = "/v1/shows/{show}/sections/{section}"
	const sectionByID = "/v1/shows/{show}/section-ids/{section_id}"
	return []route{
		{http.MethodPost, "/v1/requests", h.postRequest},
		{http.MethodPost, "/v1/operations/{operation}", h.postOperation},
		{http.MethodPost, "/v1/shows/{show}/manifest", h.postManifest},
		{http.MethodPost, "/v1/fences", h.postFence},
		{http.MethodGet, "/v1/gateways", h.listGateways},
		{http.MethodGet, "/v1/lineage", h.getLineage},
		{http.MethodGet, "/v1/changes", h.getChanges},
		{http.MethodGet, "/v1/reservations/{reservation_id}", h.getReservation},
		{http.MethodGet, "/v1/shows", h.listShows},
		{http.MethodGet, "/v1/shows/{show}", h.getShow},
		{http.MethodGet, "/v1/shows/{show}/seat-map", h.getSeatMap},
		{http.MethodGet, "/v1/shows/{show}/availability", h.getAvailability},
		{http.MethodGet, "/v1/shows/{show}/layout", h.getLayout},
		{http.MethodGet, "/v1/shows/{show}/reservations", h.listReservations},
		{http.MethodGet, "/v1/customers/{customer_id}/tickets", h.listTickets},
		{http.MethodGet, section, h.getSection},
		{http.MethodGet, section + "/seats", h.getSeatPage},
		{http.MethodGet, section + "/seat", h.getSeat},
		{http.MethodGet, sectionByID, h.getSection},
		{http.MethodGet, sectionByID + "/seats", h.getSeatPage},
		{http.MethodGet, sectionByID + "/seat", h.getSeat},
		{http.MethodGet, sectionByID + "/seat-map", h.getSectionSeats},
	}
}

// IsNonBlocking is httpserver.Options.IsNonBlocking. It selects the writes, and the reads of maps and counts.
func IsNonBlocking(request *http.Request) bool {
	path := request.URL.Path
	if request.Method == http.MethodPost {
		return path == "/v1/requests" || strings.HasPrefix(path, "/v1/operations/")
	}
	rest, isShow := strings.CutPrefix(path, "/v1/shows/")
	_, view, _ := strings.Cut(rest, "/")
	return isShow && (view == "seat-map" || view == "availability")
}

// NewHandler returns the handler of every route.
func NewHandler(options Options) http.Handler {
	options.RequestTimeout = cmp.Or(options.RequestTimeout, httpserver.DefaultRequestTimeout)
	if readState := options.ReadState; readState != nil {
		options.ReadState = func(ctx context.Context, query stateread.Query) (stateread.Answer, error) {
			return httpserver.WaitWithinCallerTimeout(ctx, func(ctx context.Context) (stateread.Answer, error) {
				return readState(ctx, query)
			})
		}
	}
	h := &handler{options: options, service: jsonapi.NewService(querySubmitter{options.Backend})}
	if options.ReadState != nil {
		h.service.SetStateReader(options.ReadState.ReadLookups)
	}
	h.searches = client.NewOperations(nil)
	h.createShowCaches()
	h.createLabelCache()
	h.service.SetIndexFinder(h.findLabelIndex)
	h.streamSlots = httpjson.NewStreamSlots()
	router := &httpjson.Router[credentials.Principal]{
		Authenticate: h.authenticateCaller, RequestTimeout: options.RequestTimeout,
	}
	for _, route := range h.getRoutes() {
		router.AddRoute(route.method, route.pattern, route.serveRequest)
	}
	router.Mux.HandleFunc("/v1/openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header()["Content-Type"] = httpjson.JSONContentType
		_, _ = writer.Write(openAPIDocument) // A failed write means that the caller has left.
	})
	router.RefuseOtherPaths("see /v1/openapi.json")
	return httpjson.RefuseCrossOriginWrites(router)
}

func (r route) serveRequest(ctx context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	if err := checkPathScope(request, principal); err != nil {
		return nil, err
	}
	body, err := r.serve(context.WithValue(ctx, principalKey{}, principal), request, principal)
	return body, convertRejection(err)
}

func (h *handler) authenticateCaller(request *http.Request) (credentials.Principal, error) {
	principal, err := httpserver.Authenticate(request, h.options.Credentials)
	if err != nil {
		return principal, err
	}
	if !principal.Role.CanLookUp() {
		return principal, httpjson.NewError(http.StatusForbidden, "forbidden",
			"credential %q has role %s, which may not use the HTTP API", principal.Name, principal.Role)
	}
	return principal, httpjson.CheckClusterHeader(request.Header, h.options.ClusterID)
}
