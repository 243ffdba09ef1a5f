package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

const (
	progressInterval = time.Second
	// streamWriteTimeout ends a stream whose receiver has stopped reading.
	streamWriteTimeout = time.Minute
)

// apiProgress shows that a stream is alive, and advances the offset of a consumer whose filter selects nothing.
type apiProgress struct {
	IsProgress bool `json:"progress"`
	// NextOffset resumes after the earlier lines. It is absent inside a snapshot.
	NextOffset client.Offset `json:"next_offset,omitzero"`
	// IsEnd marks the last line of a complete stream without follow.
	IsEnd bool `json:"end,omitempty"`
}

// changeStream writes a subscription as JSON Lines or as server-sent events.
type changeStream struct {
	handler        *handler
	principal      credentials.Principal
	subscription   *client.Subscription
	show           *uint32 // nil selects all changes.
	hasLabels      bool
	isEventStream  bool
	startsAtLatest bool

	encoder    jsonapi.ChangeEncoder
	nextOffset client.Offset
	output     []byte
	hasStarted bool // The response's header is sent.
	// snapshotSequence is the Result.Sequence of a lookup after the snapshot.
	snapshotSequence *uint32
}

// ServeHTTP implements http.Handler. It closes the stream.
func (s *changeStream) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer s.handler.streamSlots.Release(s.principal.Name)
	defer s.subscription.Close()
	switch err := s.copyChanges(request.Context(), writer); {
	case errors.Is(err, io.EOF):
		s.appendProgress(true)
	case !s.hasStarted:
		writeResponse(writer, nil, err)
		return
	default:
		s.appendNotice("failure", client.Offset{}, convertError(err))
	}
	_ = s.flushOutput(writer) // A failed write means that the caller has left.
}

// copyChanges delays the header by up to progressInterval, so that a refused start has its own status code.
func (s *changeStream) copyChanges(ctx context.Context, writer http.ResponseWriter) error {
	progressTime := time.Now().Add(progressInterval)
	if s.startsAtLatest {
		s.appendProgress(false)
	}
	for {
		if err := s.flushOutput(writer); err != nil {
			return err
		}
		receiveContext, cancel := context.WithDeadline(ctx, progressTime)
		batch, err := s.subscription.Receive(receiveContext)
		cancel()
		if err == nil {
			err = s.appendBatch(ctx, batch)
			s.subscription.Release(batch)
		} else if errors.Is(err, context.DeadlineExceeded) && !time.Now().Before(progressTime) {
			err = nil
		}
		if err != nil {
			return err
		}
		if now := time.Now(); !now.Before(progressTime) {
			progressTime = now.Add(progressInterval)
			s.appendProgress(false)
		}
	}
}

func (s *changeStream) appendBatch(ctx context.Context, batch client.ChangeBatch) (err error) {
	changes := batch.Changes
	if s.show != nil {
		changes = slices.DeleteFunc(changes, func(change client.Change) bool { return change.Event.Show != *s.show })
	}
	var labels []string
	if s.hasLabels {
		if labels, err = s.readLabels(ctx, changes, batch.IsSnapshot); err != nil {
			return err
		}
	}
	for index := range changes {
		s.beginEvent(changes[index].Offset.GetNext())
		single := client.ChangeBatch{Changes: changes[index : index+1], IsSnapshot: batch.IsSnapshot}
		s.output = s.encoder.AppendBatch(s.output, single)
		if s.hasLabels && changes[index].State != 0 {
			s.output = jsonapi.InsertLabels(s.output, labels[0], labels[1], labels[2])
			labels = labels[stateread.LabelsPerSeat:]
		}
		s.endEvent()
	}
	if batch.IsSnapshot && !batch.NextOffset.IsInSnapshot() {
		s.beginEvent(batch.NextOffset)
		s.output = s.encoder.AppendBatch(s.output, client.ChangeBatch{IsSnapshot: true, NextOffset: batch.NextOffset})
		s.endEvent()
	}
	if !batch.NextOffset.IsInSnapshot() {
		s.nextOffset = batch.NextOffset
	}
	return nil
}

func (s *changeStream) appendProgress(isEnd bool) {
	s.appendNotice("progress", s.nextOffset, apiProgress{IsProgress: true, NextOffset: s.nextOffset, IsEnd: isEnd})
}

// appendNotice appends a line that is not a change.
func (s *changeStream) appendNotice(eventName string, nextOffset client.Offset, value any) {
	if s.isEventStream {
		s.output = append(s.output, "event: "+eventName+"\n"...)
	}
	line, _ := json.Marshal(value) // The notices always encode.
	s.beginEvent(nextOffset)
	s.output = append(append(s.output, line...), '\n')
	s.endEvent()
}

// beginEvent precedes each JSON line. The ID of a server-sent event is the offset that resumes after it.
func (s *changeStream) beginEvent(nextOffset client.Offset) {
	if !s.isEventStream {
		return
	}
	if nextOffset != (client.Offset{}) {
		s.output, _ = nextOffset.AppendText(append(s.output, "id: "...))
		s.output = append(s.output, '\n')
	}
	s.output = append(s.output, "data: "...)
}

func (s *changeStream) endEvent() {
	if s.isEventStream {
		s.output = append(s.output, '\n')
	}
}

func (s *changeStream) flushOutput(writer http.ResponseWriter) error {
	if len(s.output) == 0 {
		return nil
	}
	if !s.handler.options.Credentials.IsValid(s.principal) {
		return newAPIError(http.StatusUnauthorized, "unauthenticated", "the bearer token is revoked")
	}
	if !s.hasStarted {
		s.hasStarted = true
		header := writer.Header()
		header["Cache-Control"], header["Connection"] = noStore, closeConnection
		header.Set("X-Accel-Buffering", "no")
		header.Set("Content-Type", "application/jsonl")
		if s.isEventStream {
			header.Set("Content-Type", eventStreamType)
		}
	}
	controller := http.NewResponseController(writer)
	deadlineError := controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout))
	_, writeError := writer.Write(s.output)
	s.output = s.output[:0]
	return cmp.Or(deadlineError, writeError, controller.Flush())
}
