package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
)

// maxChangeStreamCount bounds the streams of one node, of which a credential may have half. Each takes one of a
// replica's streams.
const maxChangeStreamCount = 32

const eventStreamType = "text/event-stream"

func (h *handler) getChanges(ctx context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	if !principal.Role.CanReadLog() {
		return nil, newAPIError(http.StatusForbidden, "forbidden", "role %v may not read changes", principal.Role)
	}
	stream := &changeStream{handler: h, principal: principal}
	config, err := stream.parseRequest(request)
	if err != nil {
		return nil, err
	}
	if err := h.streamSlots.TryAcquire(principal.Name); err != nil {
		return nil, newAPIError(http.StatusServiceUnavailable, "overloaded",
			"the node is at its limit of streams of changes: %v", err)
	}
	ctx = changestream.WithCredentialName(ctx, principal.Name)
	if stream.subscription, err = h.options.Subscribe(ctx, config); err != nil {
		h.streamSlots.Release(principal.Name)
		return nil, err
	}
	stream.nextOffset = stream.subscription.GetStartOffset()
	return stream, nil
}

// parseRequest sets the format and the filter of the stream, and returns its subscription's settings.
func (s *changeStream) parseRequest(request *http.Request) (config client.SubscribeConfig, err error) {
	query, err := parseQuery(request, "from", "after", "follow", "show", "labels", "consumer")
	if err != nil {
		return config, err
	}
	s.isEventStream = strings.Contains(request.Header.Get("Accept"), eventStreamType)
	follows, followError := parseBool(query, "follow", s.isEventStream)
	hasLabels, labelsError := parseBool(query, "labels", false)
	show, showError := parseNumber("show", query.Get("show"), nil)
	if err := errors.Join(checkNoEmptyValue(query), followError, labelsError, showError); err != nil {
		return config, err
	}
	s.show, s.hasLabels = show, hasLabels
	config = client.SubscribeConfig{
		StopsAtEnd: !follows, ConsumerName: query.Get("consumer"), Timeout: s.handler.options.RequestTimeout,
	}
	if err := changestream.CheckConsumerName(config.ConsumerName); err != nil && query.Has("consumer") {
		return config, jsonapi.NewInputError("%v", err)
	}
	from, after := cmp.Or(query.Get("from"), "oldest"), query.Get("after")
	if query.Has("from") && query.Has("after") {
		return config, jsonapi.NewInputError("from and after exclude each other")
	}
	if resumption := request.Header.Get("Last-Event-ID"); resumption != "" {
		from, after = resumption, ""
	}
	err = jsonapi.SetStart(&config, from, after)
	s.startsAtLatest = config.Start == client.StartLatest
	return config, err
}
