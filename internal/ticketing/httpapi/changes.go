package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

// changeStream filters and formats the changes of one response.
type changeStream struct {
	httpjson.FeedStream[client.Change]
	handler   *handler
	hasLabels bool

	encoder jsonapi.ChangeEncoder
	// snapshotSequence is the Result.Sequence of a lookup after the snapshot, at sequenceTime.
	snapshotSequence *uint32
	sequenceTime     time.Time
}

func (h *handler) getChanges(ctx context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	if !principal.Role.CanReadLog() {
		return nil, httpjson.NewError(http.StatusForbidden, "forbidden", "role %v may not read changes", principal.Role)
	}
	stream := &changeStream{handler: h}
	stream.FeedStream = httpjson.FeedStream[client.Change]{
		Slots: h.streamSlots, Principal: principal,
		IsAuthenticated: func() bool { return h.options.Credentials.IsValid(principal) },
		Subscribe:       h.options.Subscribe, AppendBatch: stream.appendBatch, ListGateways: h.options.ListGateways,
	}
	query, err := stream.ParseRequest(request, "show", "operation", "partition", "labels")
	if err != nil {
		return nil, err
	}
	if stream.hasLabels, err = httpjson.ParseBool(query, "labels", false); err != nil {
		return nil, err
	}
	if stream.Config.Filter, err = client.ParseChangeFilter(query); err != nil {
		return nil, httpjson.NewInputError("%v", err)
	}
	if err := stream.checkFilterScope(); err != nil {
		return nil, err
	}
	return stream, stream.Open(ctx, h.options.RequestTimeout)
}

func (s *changeStream) checkFilterScope() error {
	if filter, exists := s.Config.Filter.(*client.ChangeFilter); exists {
		for _, show := range filter.Shows {
			if err := s.Principal.CheckShow(show); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *changeStream) appendBatch(ctx context.Context, batch client.ChangeBatch) (err error) {
	changes, policy := batch.Changes, s.Principal.GetPolicy()
	if err := s.checkFilterScope(); err != nil {
		return err
	}
	if len(policy.Shows) > 0 {
		changes = slices.DeleteFunc(changes, func(c client.Change) bool { return !policy.PermitsShow(c.Event.Show) })
	}
	var labels []string
	if s.hasLabels {
		if labels, err = s.readLabels(ctx, changes, batch.IsSnapshot); err != nil {
			return convertRejection(err)
		}
	}
	for index := range changes {
		s.BeginEvent(changes[index].Offset.GetNext())
		single := client.ChangeBatch{Changes: changes[index : index+1], IsSnapshot: batch.IsSnapshot}
		s.Output = s.encoder.AppendBatch(s.Output, single)
		if s.hasLabels && changes[index].State != 0 {
			s.Output = jsonapi.InsertLabels(s.Output, labels[0], labels[1], labels[2])
			labels = labels[stateread.LabelsPerSeat:]
		}
		s.EndEvent()
	}
	if batch.IsSnapshot && !batch.NextOffset.IsInSnapshot() {
		s.BeginEvent(batch.NextOffset)
		s.Output = s.encoder.AppendBatch(s.Output, client.ChangeBatch{IsSnapshot: true, NextOffset: batch.NextOffset})
		s.EndEvent()
	}
	return nil
}
