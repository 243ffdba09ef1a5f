package httpjson

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

const (
	// MaxStreamCount bounds the streams of one node, of which a credential may have half. Each takes one of a
	// replica's streams.
	MaxStreamCount = 32
	// EventStreamType is the media type of server-sent events.
	EventStreamType = "text/event-stream"

	progressInterval = time.Second
	// A caller that has ended its input may still read. It gets probeCount progress lines at probeInterval, because
	// only the second write fails if it has left.
	probeCount    = 2
	probeInterval = 20 * time.Millisecond
	// streamWriteTimeout ends a stream whose receiver has stopped reading.
	streamWriteTimeout = time.Minute
)

// Progress shows that a stream is alive, and advances the offset of a consumer whose filter selects nothing.
type Progress struct {
	IsProgress bool `json:"progress"`
	// NextOffset resumes after the earlier lines. It is absent inside a snapshot.
	NextOffset logclient.Offset `json:"next_offset,omitzero"`
	// IsEnd marks the last line of a complete stream without follow.
	IsEnd bool `json:"end,omitempty"`
	// IsWaiting says that no replica serves the stream or its labels at present.
	IsWaiting bool `json:"waiting,omitempty"`
	// GatewayDigest is the present value of the header Packlog-Gateways.
	GatewayDigest string `json:"gateways,omitempty"`
}

// NewStreamSlots returns the limit of one node's streams.
func NewStreamSlots() *changestream.Slots {
	return changestream.NewSlots(MaxStreamCount, MaxStreamCount/2).AddReserve(MaxStreamCount)
}

// FeedStream writes a subscription as JSON Lines or as server-sent events. Call ParseRequest, Open and ServeHTTP.
type FeedStream[C any] struct {
	Slots     *changestream.Slots
	Principal credentials.Principal
	// IsAuthenticated is called before each write, so that a revocation ends the stream.
	IsAuthenticated func() bool
	// Subscribe adds the addresses of the replicas and a credential.
	Subscribe func(context.Context, logclient.SubscribeConfig) (*logclient.Subscription[C], error)
	// AppendBatch appends the lines of a batch to Output, each between BeginEvent and EndEvent.
	AppendBatch func(context.Context, logclient.ChangeBatch[C]) error
	Output      []byte
	// ListGateways, if not nil, gives the periodic progress lines their GatewayDigest.
	ListGateways func() []wire.ClientGateway
	// Config is set by ParseRequest.
	Config logclient.SubscribeConfig

	subscription  *logclient.Subscription[C]
	lease         *credentials.Lease
	openError     error // Replaces subscription.
	isEventStream bool
	nextOffset    logclient.Offset
	hasStarted    bool // The response's header is sent.
}

// ParseRequest sets the format and Config. It returns the query, which may also have furtherParameterNames.
func (s *FeedStream[C]) ParseRequest(request *http.Request, furtherParameterNames ...string) (url.Values, error) {
	parameterNames := append([]string{"from", "after", "follow", "consumer"}, furtherParameterNames...)
	query, err := ParseQuery(request, parameterNames...)
	if err != nil {
		return nil, err
	}
	s.isEventStream = strings.Contains(request.Header.Get("Accept"), EventStreamType)
	follows, followError := ParseBool(query, "follow", s.isEventStream)
	if err := errors.Join(CheckNoEmptyValue(query), followError); err != nil {
		return nil, err
	}
	s.Config = logclient.SubscribeConfig{StopsAtEnd: !follows, ConsumerName: query.Get("consumer")}
	if err := changestream.CheckConsumerName(s.Config.ConsumerName); err != nil && query.Has("consumer") {
		return nil, NewInputError("%v", err)
	}
	from, after := cmp.Or(query.Get("from"), "first"), query.Get("after")
	if query.Has("from") && query.Has("after") {
		return nil, NewInputError("from and after exclude each other")
	}
	if resumption := request.Header.Get("Last-Event-ID"); resumption != "" {
		from, after = resumption, ""
	}
	if err := s.Config.SetStart(from, after); err != nil {
		return nil, NewInputError("%v", err)
	}
	return query, nil
}

// Open takes one of Slots and subscribes. Unless it fails, the caller must call ServeHTTP.
func (s *FeedStream[C]) Open(ctx context.Context, timeout time.Duration) error {
	s.Config.Timeout = timeout
	err := s.openSubscription(ctx)
	if err != nil && s.expectsReconnection(err) {
		s.nextOffset, s.openError = s.Config.From, err
		return nil
	}
	return err
}

// openSubscription holds one of Slots if it succeeds.
func (s *FeedStream[C]) openSubscription(ctx context.Context) (err error) {
	if s.lease, err = s.Principal.AcquireLease(credentials.ResourceStreams); err != nil {
		return err
	}
	if err := s.Slots.TryAcquire(s.Principal.Name); err != nil {
		s.lease.Release()
		return NewError(http.StatusServiceUnavailable, "overloaded",
			"the node is at its limit of streams of changes: %v", err)
	}
	if s.subscription, err = s.Subscribe(changestream.WithCredentialName(ctx, s.Principal.Name), s.Config); err != nil {
		s.releaseSlot()
		return err
	}
	s.nextOffset = s.subscription.GetStartOffset()
	return nil
}

func (s *FeedStream[C]) releaseSlot() {
	s.Slots.Release(s.Principal.Name)
	s.lease.Release()
}

// expectsReconnection reports whether err needs status 200, since an EventSource never reconnects after another.
func (s *FeedStream[C]) expectsReconnection(err error) bool {
	statusCode := ConvertError(err).statusCode
	return s.isEventStream && !s.Config.StopsAtEnd &&
		(statusCode >= http.StatusServiceUnavailable || statusCode == http.StatusTooManyRequests)
}

// ServeHTTP implements http.Handler. It closes the stream.
func (s *FeedStream[C]) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	err := s.openError
	if err == nil {
		defer s.releaseSlot()
		defer s.subscription.Close()
		err = s.copyChanges(request.Context(), writer)
	}
	switch {
	case errors.Is(err, io.EOF):
		s.appendProgress(Progress{IsEnd: true})
	case !s.hasStarted && !s.expectsReconnection(err):
		WriteResponse(writer, nil, err)
		return
	default:
		if !s.hasStarted {
			s.appendProgress(Progress{IsWaiting: true}) // Its ID resumes the stream.
		}
		s.appendNotice("failure", logclient.Offset{}, ConvertError(err))
	}
	_ = s.flushOutput(writer) // A write fails only if the caller has disconnected.
}

// copyChanges delays the header by up to progressInterval, so that a refused start has its own status code.
func (s *FeedStream[C]) copyChanges(inputContext context.Context, writer http.ResponseWriter) error {
	ctx, remainingProbeCount := context.WithoutCancel(inputContext), 0
	progressTime := time.Now().Add(progressInterval)
	if s.Config.Start == logclient.StartLatest {
		s.appendProgress(Progress{})
	}
	for {
		if err := cmp.Or(s.flushOutput(writer), s.lease.ReleaseIfOverLimit()); err != nil {
			return err
		}
		if inputContext.Err() != nil {
			inputContext, remainingProbeCount = ctx, probeCount
		}
		if remainingProbeCount > 0 && s.hasStarted && time.Until(progressTime) > probeInterval {
			progressTime, remainingProbeCount = time.Now().Add(probeInterval), remainingProbeCount-1
		}
		receiveContext, cancel := context.WithDeadline(inputContext, progressTime)
		batch, err := s.subscription.Receive(receiveContext)
		cancel()
		if err == nil {
			err = s.consumeBatch(ctx, writer, batch)
		} else if errors.Is(err, context.DeadlineExceeded) && !time.Now().Before(progressTime) ||
			errors.Is(err, context.Canceled) && inputContext.Err() != nil {
			err = nil
		}
		if err != nil {
			return err
		}
		if now := time.Now(); !now.Before(progressTime) {
			if s.subscription.IsCutOff() && !s.Config.StopsAtEnd {
				return NewError(http.StatusServiceUnavailable, "unavailable",
					"the node reaches neither a primary nor a majority of the replicas; resume on another node")
			}
			progressTime = now.Add(progressInterval)
			progress := Progress{IsWaiting: !s.subscription.IsConnected()}
			if s.ListGateways != nil {
				progress.GatewayDigest = ComputeGatewayDigest(s.ListGateways())
			}
			s.appendProgress(progress)
		}
	}
}

func (s *FeedStream[C]) consumeBatch(
	ctx context.Context, writer http.ResponseWriter, batch logclient.ChangeBatch[C],
) error {
	defer s.subscription.Release(batch)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.startProgressWriter(writer, cancel)()
	err := s.AppendBatch(ctx, batch)
	if err == nil && !batch.NextOffset.IsInSnapshot() {
		s.nextOffset = batch.NextOffset
	}
	return err
}

// startProgressWriter writes progress lines while AppendBatch waits, as for labels. It owns writer until stop returns.
// It calls cancelBatch after a failed write.
func (s *FeedStream[C]) startProgressWriter(writer http.ResponseWriter, cancelBatch func()) (stop func()) {
	background := *s
	background.Output = nil
	stopped, finished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(progressInterval, func() {
		defer close(finished)
		for background.appendProgress(Progress{IsWaiting: true}); background.flushOutput(writer) == nil; {
			select {
			case <-stopped:
				return
			case <-time.After(progressInterval):
				background.appendProgress(Progress{IsWaiting: true})
			}
		}
		cancelBatch()
	})
	return func() {
		if !timer.Stop() {
			close(stopped)
			<-finished
			s.hasStarted = background.hasStarted
		}
	}
}

func (s *FeedStream[C]) appendProgress(progress Progress) {
	progress.IsProgress, progress.NextOffset = true, s.nextOffset
	s.appendNotice("progress", s.nextOffset, progress)
}

// appendNotice appends a line that is not a change.
func (s *FeedStream[C]) appendNotice(eventName string, nextOffset logclient.Offset, value any) {
	if s.isEventStream {
		s.Output = append(s.Output, "event: "+eventName+"\n"...)
	}
	line, _ := json.Marshal(value) // The notices always encode.
	s.BeginEvent(nextOffset)
	s.Output = append(append(s.Output, line...), '\n')
	s.EndEvent()
}

// BeginEvent precedes each JSON line. The ID of a server-sent event is the offset that resumes after it.
func (s *FeedStream[C]) BeginEvent(nextOffset logclient.Offset) {
	if !s.isEventStream {
		return
	}
	if nextOffset != (logclient.Offset{}) {
		s.Output, _ = nextOffset.AppendText(append(s.Output, "id: "...))
		s.Output = append(s.Output, '\n')
	}
	s.Output = append(s.Output, "data: "...)
}

// EndEvent follows each JSON line.
func (s *FeedStream[C]) EndEvent() {
	if s.isEventStream {
		s.Output = append(s.Output, '\n')
	}
}

func (s *FeedStream[C]) flushOutput(writer http.ResponseWriter) error {
	if len(s.Output) == 0 {
		return nil
	}
	if !s.IsAuthenticated() {
		return NewError(http.StatusUnauthorized, "unauthenticated", "the bearer token is revoked")
	}
	if !s.hasStarted {
		s.hasStarted = true
		header := writer.Header()
		header["Cache-Control"], header["Connection"] = NoStore, CloseConnection
		header.Set("X-Accel-Buffering", "no")
		header.Set("Content-Type", "application/jsonl")
		if s.isEventStream {
			header.Set("Content-Type", EventStreamType)
		}
	}
	controller := http.NewResponseController(writer)
	deadlineError := controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout))
	_, writeError := writer.Write(s.Output)
	s.Output = s.Output[:0]
	return cmp.Or(deadlineError, writeError, controller.Flush())
}
