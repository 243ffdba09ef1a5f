package eventlogapp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/eventlog/eventjson"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

const eventsPath = "/v1/events"

type httpAPI struct {
	node        httpserver.FencingNode
	streamSlots *changestream.Slots
	lineages    lineageCache
	clusterID   wire.ClusterID
}

func newHTTPHandler(node packlog.Node) http.Handler {
	api := &httpAPI{
		node: node.(httpserver.FencingNode), streamSlots: httpjson.NewStreamSlots(),
		clusterID: node.GetFeedEndpoints().ClusterID,
	}
	router := &httpjson.Router[packlog.Caller]{
		Authenticate: api.authenticateCaller, RequestTimeout: httpserver.DefaultRequestTimeout,
	}
	router.AddRoute(http.MethodPost, eventsPath, api.appendEvents)
	router.AddRoute(http.MethodGet, eventsPath, api.readEvents)
	router.AddRoute(http.MethodPost, wire.FencesPath, api.fenceToken)
	if server, isServer := node.(*httpserver.Node); isServer {
		router.AddRoute(http.MethodGet, gatewaylist.Path, server.ServeGatewayList)
	}
	router.RefuseOtherPaths("this cluster is an event log, whose only paths are " + eventsPath + ", " +
		wire.FencesPath + " and " + gatewaylist.Path)
	return router
}

func (a *httpAPI) authenticateCaller(request *http.Request) (packlog.Caller, error) {
	caller, err := a.node.Authenticate(request)
	if err == nil && !caller.CanSubmit && !caller.CanReadLog {
		return caller, fmt.Errorf("%w: role %s may not use the HTTP API", packlog.ErrForbidden, caller.Role)
	}
	if err != nil {
		return caller, err
	}
	return caller, httpjson.CheckClusterHeader(request.Header, a.clusterID)
}

type appendResponse struct {
	Results []eventlog.Position `json:"results"`
}

func (a *httpAPI) appendEvents(ctx context.Context, request *http.Request, caller packlog.Caller) (any, error) {
	_, queryError := httpjson.ParseQuery(request)
	key, keyError := httpjson.ParseIdempotencyKey(request.Header)
	fenceID, tokenError := httpjson.ParseFencingHeader(caller.Name, request.Header)
	events, bodyError := decodeEvents(request)
	if err := cmp.Or(queryError, keyError, tokenError, bodyError); err != nil {
		return nil, err
	}
	results, err := a.node.SubmitUnlessFenced(ctx,
		packlog.Request{Caller: caller, Events: events, IdempotencyKey: key}, fenceID)
	if key == "" && errors.Is(err, packlog.ErrOutcomeUnknown) {
		failure := httpjson.ConvertError(err)
		failure.Message = fmt.Sprintf("%v; without an Idempotency-Key, a repetition may append the events again", err)
		return nil, failure
	}
	if err != nil {
		return nil, err
	}
	histories := &lineage{ID: a.node.GetHistoryID()}
	if key != "" { // The results may be those of a request before a restore or a fork.
		op := eventlog.DecodeResult((*logclient.Result)(packlog.GetResult(results, 0))).Op
		if histories, err = a.lineages.getLineage(ctx, a.node, op); err != nil {
			return nil, fmt.Errorf("%w: find the offsets of the events: %s", packlog.ErrOutcomeUnknown, err.Error())
		}
	}
	positions := make([]eventlog.Position, len(results)/packlog.ResultSize)
	for index := range positions {
		result := eventlog.DecodeResult((*logclient.Result)(packlog.GetResult(results, index)))
		positions[index].Sequence = result.Sequence
		if result.Op < histories.FirstProvenOp {
			continue
		}
		historyID := histories.findHistoryID(result.Op)
		positions[index].Offset = logclient.Offset{Cluster: [4]byte(historyID[:]), Op: result.Op, Index: result.Index}
	}
	return appendResponse{positions}, nil
}

func (a *httpAPI) fenceToken(ctx context.Context, request *http.Request, caller packlog.Caller) (any, error) {
	id, err := httpjson.ParseFenceRequest(caller.Name, request)
	if err != nil {
		return nil, err
	}
	return httpjson.Fence{IsFenced: true}, a.node.SubmitFence(ctx, caller, id)
}

func decodeEvents(request *http.Request) ([]byte, error) {
	var body struct {
		Events []eventjson.Input `json:"events"`
	}
	if err := httpjson.DecodeBody(request, &body); err != nil {
		return nil, err
	}
	if count := len(body.Events); count < 1 || count > packlog.MaxEventCount {
		return nil, httpjson.NewInputError("events has %d elements, expected 1 to %d", count, packlog.MaxEventCount)
	}
	events := make([]byte, 0, len(body.Events)*packlog.EventSize)
	for index := range body.Events {
		event, err := body.Events[index].DecodeEvent()
		if err != nil {
			return nil, httpjson.NewInputError("events[%d]: %v", index, err)
		}
		events = append(events, event[:]...)
	}
	return events, nil
}

// eventStream is the response to one read.
type eventStream struct {
	httpjson.FeedStream[eventlog.Entry]
	encoder eventjson.Encoder
}

func (a *httpAPI) readEvents(ctx context.Context, request *http.Request, caller packlog.Caller) (any, error) {
	if !caller.CanReadLog {
		return nil, fmt.Errorf("%w: role %s may not read events", packlog.ErrForbidden, caller.Role)
	}
	stream := &eventStream{}
	stream.FeedStream = httpjson.FeedStream[eventlog.Entry]{
		Slots: a.streamSlots, Principal: httpserver.GetPrincipal(ctx), Subscribe: a.subscribeToEvents,
		AppendBatch: stream.appendEntries,
		IsAuthenticated: func() bool {
			_, err := a.node.Authenticate(request)
			return err == nil
		},
	}
	query, err := stream.ParseRequest(request, "encoding")
	if err != nil {
		return nil, err
	}
	stream.encoder.Encoding = cmp.Or(eventjson.Encoding(query.Get("encoding")), eventjson.EncodingText)
	switch {
	case !stream.encoder.Encoding.IsValid():
		return nil, httpjson.NewInputError("encoding is %q, expected text, hex or base64", stream.encoder.Encoding)
	case stream.Config.Start == logclient.StartSnapshot:
		return nil, httpjson.NewInputError("%v", eventlog.ErrNoSnapshot)
	}
	return stream, stream.Open(ctx, httpserver.DefaultRequestTimeout)
}

func (a *httpAPI) subscribeToEvents(
	ctx context.Context, config logclient.SubscribeConfig,
) (*logclient.Subscription[eventlog.Entry], error) {
	feed := a.node.GetFeedEndpoints()
	config.ClusterID, config.AdminAddresses, config.TLSConfig = feed.ClusterID, feed.AdminAddresses, feed.TLSConfig
	return eventlog.Subscribe(changestream.WithKnownHistory(ctx, a.node.GetHistoryID()), config)
}

func (s *eventStream) appendEntries(_ context.Context, batch logclient.ChangeBatch[eventlog.Entry]) error {
	for index := range batch.Changes {
		entry := &batch.Changes[index]
		s.BeginEvent(entry.Offset.GetNext())
		s.Output = s.encoder.AppendEntry(s.Output, entry)
		s.EndEvent()
	}
	return nil
}
