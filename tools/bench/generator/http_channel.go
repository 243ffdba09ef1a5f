package generator

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// defaultResponseTimeout applies without clients.retry_timeout_ms. A running node answers within 10 s.
	defaultResponseTimeout = 11 * time.Second
	minHTTPRetryDelay      = 50 * time.Millisecond
	// Both double with each consecutive failure, up to maxHTTPFailureCount times.
	maxHTTPFailureCount = 4
)

// httpChannel is a keep-alive connection with at most one request. Each write has an Idempotency-Key, and each request
// is repeated until it has a result, or until the last attempt of its call has timed out.
type httpChannel struct {
	client *client
	// conn is nil unless the connection is open.
	conn         *eventloop.Conn
	addressIndex int
	pending      *request
	key          reservation.ID
	// responseDeadline is never unless conn has an unanswered copy of pending.
	responseDeadline time.Duration
	failureCount     uint8
	wasSent          bool
	// possibleCopyCount counts the sent copies of pending for which no node has ruled out an effect.
	possibleCopyCount int
	// isCancelled says that the caller's timeout has closed conn.
	isCancelled bool
	// isAuthenticating says that the next response on conn is that of sendSetupRequest.
	isAuthenticating bool
}

func (c *client) openHTTPChannel() {
	s := c.stream
	h := &httpChannel{client: c, addressIndex: int(c.localIndex) + s.index, responseDeadline: never}
	c.channel, s.httpChannels = h, append(s.httpChannels, h)
	h.openConnection()
}

func (h *httpChannel) openConnection() {
	if s := h.client.stream; !s.isFinished {
		addresses := s.assignment.HTTPAddresses
		s.loop.Dial(addresses[h.addressIndex%len(addresses)], h.client.group.dialOptions, h)
	}
}

func (h *httpChannel) canSubmit() bool { return h.conn != nil && h.pending == nil }

func (h *httpChannel) submitRequest(r *request) {
	h.pending, h.wasSent, h.possibleCopyCount = r, false, 0
	h.client.stream.idRandom.Fill(h.key[:])
	h.sendPendingRequest()
}

func (h *httpChannel) sendPendingRequest() {
	if h.conn == nil || h.pending == nil || h.responseDeadline != never {
		return
	}
	s, events := h.client.stream, h.pending.events
	if h.wasSent {
		s.recordIncident(h.client, history.IncidentExtraCopy, s.now)
	}
	timeout := cmp.Or(workload.ConvertMilliseconds(s.assignment.Clients.RetryTimeoutMs), defaultResponseTimeout)
	h.wasSent, h.responseDeadline = true, s.now+timeout<<h.failureCount
	h.possibleCopyCount++
	var remainingTime time.Duration
	if h.pending.deadline != 0 {
		remainingTime = max(h.pending.deadline-s.now, time.Millisecond)
	}
	h.conn.Write(s.httpCodec.encodeRequest(events, h.client.group.token, h.key, remainingTime))
}

func (h *httpChannel) getCallDeadline() time.Duration {
	if h.pending == nil {
		return never
	}
	return cmp.Or(h.pending.deadline, never)
}

// handleCallTimeout closes the connection of an unanswered request, as an HTTP client does.
func (h *httpChannel) handleCallTimeout() {
	c, r := h.client, h.pending
	if conn := h.conn; h.responseDeadline != never {
		h.conn, h.responseDeadline, h.isCancelled = nil, never, true
		conn.Close()
	}
	outcome := history.OutcomeUnknown
	if h.possibleCopyCount == 0 {
		outcome = history.OutcomeNotApplied
	}
	if !c.startNextAttempt(r) {
		h.pending = nil
		c.stream.markScheduled(c, r.scheduled)
		c.recordDroppedCall(r.scheduled, r.events[0].Operation)
		c.recordAbandonedAttempt(r, outcome, nil)
		return
	}
	if r.events[0].Operation.IsReadOnly() { // A lookup has no idempotency key, so the next attempt executes again.
		abandoned := c.stream.requests.copyRequest(r)
		abandoned.sent, abandoned.ordinal, h.possibleCopyCount = r.sent, r.ordinal, 0
		c.stream.markScheduled(c, r.scheduled)
		c.recordAbandonedAttempt(abandoned, outcome, nil)
	}
	h.sendPendingRequest()
}

func (h *httpChannel) abandonRequest(r *request) {
	if h.responseDeadline != never {
		h.resetConnection()
	}
	h.pending = nil
	h.client.completeRequest(r, history.OutcomeUnknown, nil)
}

func (h *httpChannel) resetConnection() {
	if h.conn != nil {
		h.conn.Reset()
		h.conn, h.responseDeadline = nil, never
	}
}

func (s *stream) expireHTTPRequests() {
	dueTime := s.loop.GetInputHorizon()
	for _, h := range s.httpChannels {
		if h.responseDeadline < dueTime {
			h.resetConnection()
		}
	}
}

// scheduleRetry counts a failure, and calls retry after minDelay plus a random backoff.
func (h *httpChannel) scheduleRetry(minDelay time.Duration, retry func()) {
	s := h.client.stream
	s.scheduleAfter(minDelay+time.Duration(s.random.DrawIndex(uint32(minHTTPRetryDelay<<h.failureCount))), retry)
	h.failureCount = min(h.failureCount+1, maxHTTPFailureCount)
}

func (h *httpChannel) handleResponse(response httpResponse) {
	h.responseDeadline = never
	r, outcome := h.pending, history.OutcomeAcknowledged
	results := h.client.stream.httpCodec.decodeResults(response.body, r.events)
	if results == nil {
		if response.statusCode >= http.StatusInternalServerError || response.statusCode == http.StatusTooManyRequests {
			if bytes.Contains(response.body, []byte(`"outcome":"not_applied"`)) {
				h.possibleCopyCount--
			}
			h.scheduleRetry(response.retryAfter, h.sendPendingRequest)
			return
		}
		outcome = history.OutcomeInvalidReply
	}
	h.pending, h.failureCount = nil, 0
	h.client.completeRequest(r, outcome, results)
}

// HandleOpen implements eventloop.Handler.
func (h *httpChannel) HandleOpen(conn *eventloop.Conn) {
	h.client.stream.now, h.conn = eventloop.ReadClock(), conn
	if h.isAuthenticating = !h.client.isSetUp; h.isAuthenticating {
		h.sendSetupRequest()
	}
	h.sendPendingRequest()
	h.client.continueSending()
}

// sendSetupRequest only presents the token, like the hello of a binary client. A node closes a connection that has
// carried no request after 5 s, so the clients would otherwise be in new handshakes when the load begins.
func (h *httpChannel) sendSetupRequest() {
	request := appendRequestHeaders([]byte("OPTIONS /v1/requests"), h.client.group.token)
	h.conn.Write(append(request, "\r\n\r\n"...))
}

// HandleData implements eventloop.Handler.
func (h *httpChannel) HandleData(_ *eventloop.Conn, data []byte) int {
	h.client.stream.now = eventloop.ReadClock()
	response, size, err := parseHTTPResponse(data)
	switch {
	case h.isAuthenticating && err == nil:
		if h.isAuthenticating = size == 0; !h.isAuthenticating {
			h.client.finishSetup()
		}
	case h.responseDeadline == never:
		h.resetConnection()
	case h.pending.hasTimedOut(h.client.stream.now):
		h.handleCallTimeout()
		h.client.continueSending()
	case err != nil:
		h.handleResponse(httpResponse{})
		h.resetConnection()
	case size > 0:
		h.handleResponse(response)
		h.client.continueSending()
	}
	return size
}

// HandleClose implements eventloop.Handler. After a failure the client moves to the next node.
func (h *httpChannel) HandleClose(_ *eventloop.Conn, reason error) {
	s := h.client.stream
	if s.isFinished || errors.Is(reason, eventloop.ErrLoopStopped) {
		return
	}
	s.now, s.setup.lastError = eventloop.ReadClock(), reason
	if h.isCancelled {
		h.isCancelled = false
		h.openConnection()
		return
	}
	if h.conn != nil {
		s.recordIncident(h.client, history.IncidentForcedDisconnect, s.now)
	}
	h.conn, h.responseDeadline = nil, never
	h.addressIndex++
	h.scheduleRetry(0, h.openConnection)
}
