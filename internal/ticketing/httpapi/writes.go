package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
	"github.com/palomar-seats/packlog/reservation"
)

type apiResults struct {
	Results []jsonapi.Result `json:"results"`
}

// AppendJSON implements httpjson.Appender.
func (r apiResults) AppendJSON(output []byte) []byte {
	output = append(output, `{"results":[`...)
	for index := range r.Results {
		if index > 0 {
			output = append(output, ',')
		}
		output = r.Results[index].AppendJSON(output)
	}
	return append(output, "]}"...)
}

// postRequest runs up to 64 events. A rejected event is a result of a successful response.
func (h *handler) postRequest(
	ctx context.Context, request *http.Request, principal credentials.Principal,
) (any, error) {
	body := requestBodyPool.Get().(*jsonapi.Request)
	defer requestBodyPool.Put(body)
	// DecodeBody overwrites or removes body.Events.
	if err := httpjson.DecodeBody(request, body, jsonapi.CheckFieldValues); err != nil {
		return nil, err
	}
	results, err := h.execute(ctx, request, principal, body.Events)
	return apiResults{results}, err
}

// These hold the largest object of a write. Neither a batch nor a result points to it.
var (
	operationEventPool = sync.Pool{New: func() any { return new([1]jsonapi.Event) }}
	requestBodyPool    = sync.Pool{New: func() any { return new(jsonapi.Request) }}
)

// postOperation runs one event. The status code of the response reflects its result.
func (h *handler) postOperation(
	ctx context.Context, request *http.Request, principal credentials.Principal,
) (any, error) {
	events := operationEventPool.Get().(*[1]jsonapi.Event)
	defer operationEventPool.Put(events)
	clear(events[:])
	name := request.PathValue("operation")
	if events[0].Operation.UnmarshalText([]byte(name)) != nil || !jsonapi.IsSupported(events[0].Operation) {
		return nil, httpjson.NewError(http.StatusNotFound, "unknown_path",
			"operation %q does not exist; see /v1/openapi.json", name)
	}
	operation := events[0].Operation
	if err := httpjson.DecodeBody(request, &events[0], jsonapi.CheckFieldValues); err != nil {
		return nil, err
	}
	if events[0].Operation != operation {
		return nil, jsonapi.NewInputError("operation is %v in the body and %v in the path", events[0].Operation,
			operation)
	}
	results, err := h.execute(ctx, request, principal, events[:])
	if err != nil {
		return nil, err
	}
	return httpjson.StatusBody{StatusCode: getStatusCode(results[0].Status), Body: &results[0]}, nil
}

func (h *handler) execute(
	ctx context.Context, request *http.Request, principal credentials.Principal, events []jsonapi.Event,
) ([]jsonapi.Result, error) {
	timeoutContext := httpjson.WithDetachedTimeout(ctx, h.options.RequestTimeout)
	defer timeoutContext.Cancel()
	ctx = timeoutContext
	isWrite, err := authorize(principal, events)
	if err != nil {
		return nil, err
	}
	if _, err := httpjson.ParseQuery(request); err != nil {
		return nil, err
	}
	var key string
	var fenceID multibatch.FenceID
	if isWrite {
		if fenceID, err = httpjson.ParseFencingHeader(principal.Name, request.Header); err != nil {
			return nil, err
		}
		if key, err = httpjson.ParseIdempotencyKey(request.Header); err != nil {
			return nil, err
		}
	} else {
		httpserver.MarkAsLookup(ctx)
	}
	alternatives, err := jsonapi.ExpandAlternatives(events)
	if err != nil {
		return nil, err
	}
	events = alternatives.Events
	submitter := requestSubmitter{handler: h, principal: principal, key: key, fenceID: fenceID, eventCount: len(events)}
	submitter.key, err = submitter.selectKeyForm(ctx, httpjson.GetHeader(request, "Idempotency-Key"), events)
	if err != nil {
		return nil, err
	}
	var index *labelindex.Index
	if show, hasLabels := jsonapi.FindLabelledShow(events); hasLabels {
		index = h.findLabelIndex(ctx, show)
	}
	return submitter.submitEvents(ctx, alternatives, index, isWrite)
}

// submitEvents resolves the labels, with index unless it is nil, and returns the results with their labels.
func (s requestSubmitter) submitEvents(
	ctx context.Context, alternatives jsonapi.Alternatives, index *labelindex.Index, isWrite bool,
) (results []jsonapi.Result, err error) {
	service, events := s.handler.service.BeginRequest().UseLabelIndex(index), alternatives.Events
	unkeyed := requestSubmitter{handler: s.handler, principal: s.principal}
	encoded, err := service.EncodeWrites(ctx, unkeyed, events)
	if err == nil {
		results, err = s.submitAlternatives(ctx, service, alternatives, encoded)
		if client.GetRejectionStatus(err) != 0 { // The classes of a search have rejected the whole request.
			voidError := client.NewOperations(unkeyed).VoidPayments(ctx, encoded...)
			if voidError != nil && client.GetRejectionStatus(voidError) == 0 {
				err = jsonapi.NewUnrecordedRejectionError(err, voidError)
			}
		}
	}
	switch {
	case err == nil:
	case s.key != "" && client.GetRejectionStatus(err) != 0:
		service = s.handler.service.BeginKeyLookup()
		results, err = s.answerKeyedRejection(ctx, service, alternatives, err)
	case errors.Is(err, packlog.ErrKeyConflict):
		err = cmp.Or(s.findFirstRejection(ctx, events), err)
	case isWrite && jsonapi.MayFollowAppliedDelivery(err):
		results, err = s.answerUnkeyedRetry(ctx, service, events, err)
	}
	if err != nil {
		return nil, err
	}
	if err := jsonapi.FindRemovedLabel(events, results); err != nil {
		if index != nil {
			index.Disable()
		}
		if s.key != "" { // The key has only this result.
			return nil, err
		}
		if index != nil { // The lookups decide the outcome of earlier deliveries.
			return s.submitEvents(ctx, alternatives, nil, isWrite)
		}
	}
	if slices.ContainsFunc(events, func(event jsonapi.Event) bool { return event.HasLabels() }) {
		if s.key != "" { // The results may be those of an earlier attempt.
			service.IncludeRemovedLabels()
		}
		service.AddLabels(ctx, results)
	}
	return results, nil
}

// requestSubmitter submits the eventCount events of one HTTP request, the last ones of them, or lookups that
// precede them.
type requestSubmitter struct {
	handler     *handler
	principal   credentials.Principal
	key         string
	fenceID     multibatch.FenceID
	eventCount  int
	isKeyLookup bool
}

func (s requestSubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
	switch {
	case !slices.ContainsFunc(events, func(event reservation.Event) bool { return !event.Operation.IsReadOnly() }):
		if s.isKeyLookup && events[0].Operation == reservation.OperationLookup {
			// A key lookup applies nothing, so each section passes the check of ApplyFirst.
			return slices.Repeat([]reservation.Result{{Status: reservation.StatusOK}}, len(events)), nil
		}
	case s.key != "" && len(events) < s.eventCount: // No header contains a zero byte.
		batch = multibatch.NewKeyedBatch(s.principal.Name, fmt.Sprintf("%s\x00%d", s.key, len(events)), batch.Events)
	case s.key != "":
		batch = multibatch.NewKeyedBatch(s.principal.Name, s.key, batch.Events)
	default:
		batch.Kind = multibatch.KindRequest
	}
	return s.sendBatch(ctx, batch)
}

// sendBatch submits batch with the rights of s.principal.
func (s requestSubmitter) sendBatch(ctx context.Context, batch multibatch.Batch) ([]reservation.Result, error) {
	if batch.Kind != multibatch.KindQuery { // authorize has checked the caller's own lookups.
		if err := checkEventScope(s.principal, eventview.ViewEvents(batch.Events)...); err != nil {
			return nil, err
		}
	}
	batch.IsKeyLookup = s.isKeyLookup && batch.Kind == multibatch.KindKeyedRequest
	setSender(&batch, s.principal)
	if err := httpserver.CheckRequestAge(ctx, s.handler.options.RequestTimeout); err != nil {
		return nil, err
	}
	if deadline, _ := ctx.Deadline(); batch.Kind != multibatch.KindQuery && !batch.IsKeyLookup &&
		time.Until(deadline) < httpserver.MinWriteTimeout &&
		httpserver.MinWriteTimeout < s.handler.options.RequestTimeout {
		return nil, &client.RequestError{Cause: fmt.Errorf("the lookups have left less than %v for the write: %w",
			httpserver.MinWriteTimeout, context.DeadlineExceeded)}
	}
	if batch.Kind != multibatch.KindQuery && !batch.IsKeyLookup {
		batch.FenceID = s.fenceID
	}
	results, err := submitBatch(ctx, s.handler.options.Backend, batch)
	if err == nil && batch.FenceID != 0 && multibatch.AreResultsFenced(eventview.ViewResultBytes(results)) {
		return nil, httpjson.NewFencedError()
	}
	return results, err
}

// submitAlternatives returns one result per event of the request. A search that is its only event may take
// several work budgets.
func (s requestSubmitter) submitAlternatives(
	ctx context.Context, service *jsonapi.Service, alternatives jsonapi.Alternatives, encoded []reservation.Event,
) ([]jsonapi.Result, error) {
	if alternatives.IsOneSearch() {
		index, result, err := s.handler.searches.WithSubmitter(s).ApplyFirst(ctx, encoded...)
		if result.Status == 0 {
			return nil, err
		}
		return jsonapi.DecodeResults(encoded[index:], []reservation.Result{result}), nil
	}
	if !s.isKeyLookup {
		if err := service.CheckSearchClasses(ctx, alternatives, encoded); err != nil {
			return nil, err
		}
	}
	results, err := s.Submit(ctx, encoded...)
	if err != nil {
		return nil, err
	}
	return alternatives.DecodeResults(encoded, results), nil
}

// authorize checks the principal's role and shows, and reports whether any event is a write.
func authorize(principal credentials.Principal, events []jsonapi.Event) (isWrite bool, err error) {
	for index := range events {
		operation := events[index].Operation
		if err := checkShowScope(principal, &events[index]); err != nil {
			return false, err
		}
		if operation.IsReadOnly() || !jsonapi.IsSupported(operation) {
			continue // EncodeEvents rejects an unsupported operation.
		}
		if !principal.Role.CanSendRequests() || operation.IsPrivileged() && !principal.Role.IsPrivileged() {
			return false, httpjson.NewError(http.StatusForbidden, "forbidden", "role %v may not send operation %v",
				principal.Role, operation)
		}
		isWrite = true
	}
	return isWrite, nil
}
