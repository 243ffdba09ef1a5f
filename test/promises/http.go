package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/reservation"
)

type resultLabels struct {
	SectionID uint32 `json:"section_id"`
	Section   string
	Seats     []seatLabel
}

type httpResult struct {
	eventlog.Position
	resultLabels
	Operation     reservation.Operation     `json:"operation"`
	Status        reservation.Status        `json:"status"`
	State         reservation.SeatState     `json:"state"`
	SeatIndex     uint32                    `json:"seat_index"`
	Quantity      uint16                    `json:"quantity"`
	ExpiresAt     time.Time                 `json:"expires_at"`
	ReservationID reservation.ID            `json:"reservation_id"`
	Availability  *reservation.Availability `json:"availability"`
}

func (r httpResult) convertResult() reservation.Result {
	if r.Availability != nil {
		result := r.Availability.EncodeResult()
		result.Sequence = uint32(r.Sequence)
		return result
	}
	result := reservation.Result{Status: r.Status, State: r.State, Seat: r.SeatIndex, Quantity: r.Quantity,
		Sequence: uint32(r.Sequence)}
	if r.Operation == reservation.OperationHoldInShow {
		result.SetSection(r.SectionID)
	}
	if !r.ExpiresAt.IsZero() {
		result.ExpiresAt = uint32(r.ExpiresAt.Unix())
	}
	if r.Operation == reservation.OperationLookup {
		result.ReservationID = r.ReservationID
	}
	return result
}

// encodeEvents does what prependSaleOpening does if opensSale is set.
func encodeEvents(sent *request, opensSale bool) []byte {
	var objects []map[string]any
	if opensSale {
		objects = append(objects, map[string]any{"operation": reservation.OperationSetSaleState,
			"show": sent.Events[0].Show, "sale_state": "open"})
	}
	for _, event := range sent.Events {
		object := map[string]any{"operation": event.Operation, "show": event.Show, "section_id": event.Section}
		if event.Flags&reservation.FlagLinked != 0 {
			object["linked"] = true
		}
		if event.Operation != reservation.OperationLookupAvailability {
			object["seat_index"] = event.Seat
		}
		if !event.Operation.IsReadOnly() {
			object["quantity"], object["reservation_id"] = event.Quantity, event.ReservationID
		}
		if event.Operation.IsHold() && event.GetAttempt() != 0 {
			object["attempt"] = event.GetAttempt()
		}
		if event.TimeoutSeconds != 0 {
			object["timeout_seconds"] = event.TimeoutSeconds
		}
		if event.Operation == reservation.OperationTransfer {
			object["target_reservation_id"], object["customer_id"] = event.TargetReservationID, event.CustomerID
		}
		if !event.OperationID.IsZero() {
			object["operation_id"] = event.OperationID
		}
		if event.Operation.IsWholeReservation() {
			for _, field := range []string{"show", "section_id", "seat_index", "quantity"} {
				delete(object, field)
			}
		}
		if sent.IsInVenue {
			addVenueFields(object, event)
		}
		objects = append(objects, object)
	}
	body, _ := json.Marshal(map[string]any{"events": objects}) // Every value is encodable.
	return body
}

// httpCaller sends each call to a random node.
type httpCaller struct {
	*workload
	events    *generator
	transport *http.Transport
	token     string
	index     int
	// statedTimeout, if positive, is sent in timeoutHeader. It is at most callTimeout.
	statedTimeout time.Duration
	// history is the value of historyHeader that the caller repeats, and respondingHistory that of the last response.
	history           string
	respondingHistory historyPrefix
}

const (
	historyHeader = "Packlog-History"
	timeoutHeader = "Packlog-Timeout-Ms"
	callTimeout   = 500 * time.Millisecond
)

// observeHistory keeps the first value of historyHeader, and then each later fork. It discards no response of an
// earlier history, because the node must refuse such a call.
func (c *httpCaller) observeHistory(value string) {
	parseForkNumber := func(text string) int {
		number, _ := strconv.Atoi(text[strings.LastIndex(text, "-")+1:]) // An absent header counts as 0.
		return number
	}
	if c.history == "" || parseForkNumber(value) > parseForkNumber(c.history) {
		c.history = value
	}
	c.respondingHistory = historyPrefix{}
	_, _ = hex.Decode(c.respondingHistory[:], []byte(value[:min(len(value), 8)])) // An absent header leaves it zero.
}

func (c *httpCaller) startCall(ctx context.Context, method, path, key string, body []byte) (*http.Response, error) {
	target := c.endpoints.Load()
	call, err := http.NewRequestWithContext(ctx, method, target.httpURLs[c.events.IntN(len(target.httpURLs))]+path,
		bytes.NewReader(body))
	if err != nil {
		c.addFailure(err)
		return nil, err
	}
	call.GetBody = nil // Otherwise net/http resends the call, and the outcome describes only its last copy.
	if key != "" {
		call.Header.Set("Idempotency-Key", key)
	}
	if c.token != "" {
		call.Header.Set("Authorization", "Bearer "+c.token)
	}
	if c.history != "" {
		call.Header.Set(historyHeader, c.history)
	}
	if c.statedTimeout > 0 {
		call.Header.Set(timeoutHeader, strconv.FormatInt(c.statedTimeout.Milliseconds(), 10))
	}
	response, err := c.transport.RoundTrip(call)
	if err == nil {
		c.observeHistory(response.Header.Get(historyHeader))
	}
	return response, err
}

// sendCall decodes a 200 response into output, and classifies any other.
func (c *httpCaller) sendCall(ctx context.Context, method, path, key string, body []byte, output any) (outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := c.startCall(ctx, method, path, key, body)
	if err != nil {
		return outcomeUnknown, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return outcomeUnknown, err
	}
	if response.StatusCode == http.StatusOK {
		if err := json.Unmarshal(text, output); err != nil {
			return outcomeUnclassified, err
		}
		return outcomeAcknowledged, nil
	}
	var failure struct{ Error, Outcome string }
	err = errors.Join(fmt.Errorf("status %d: %s", response.StatusCode, text), json.Unmarshal(text, &failure))
	switch {
	case response.StatusCode == http.StatusUnprocessableEntity:
		return outcomeNotApplied, errors.Join(errKeyConflict, err)
	case response.StatusCode == http.StatusForbidden && failure.Outcome == "not_applied" && method == http.MethodPost:
		return outcomeNotApplied, errors.Join(client.ErrForbidden, err)
	case response.StatusCode == http.StatusTooManyRequests && failure.Outcome == "not_applied" &&
		c.token != c.endpoints.Load().token:
		return outcomeNotApplied, errors.Join(client.ErrLimitExceeded, err)
	case response.StatusCode >= 500 && failure.Outcome == "not_applied",
		response.StatusCode == http.StatusMisdirectedRequest && failure.Error == "wrong_history":
		return outcomeNotApplied, err
	case response.StatusCode >= 500 && failure.Outcome == "unknown":
		return outcomeUnknown, err
	}
	return outcomeUnclassified, err
}

var errKeyConflict = errors.New("idempotency key conflict")

func (c *httpCaller) postRequest(ctx context.Context, key string, events []reservation.Event, reusesKey bool) *request {
	return c.postRecorded(ctx, key, &request{Events: events, ReusesKey: reusesKey})
}

// postRecorded retries if key is not empty, and returns sent. It is not applied only if every attempt says so.
func (c *httpCaller) postRecorded(ctx context.Context, key string, sent *request) *request {
	sent.Client, sent.Start, sent.Outcome = httpClientIndex, c.getTime(), outcomeNotApplied
	sent.LacksSequence = c.options.releasePath != "" && !c.isEventLog && !sent.IsInVenue
	opensSale := !c.isEventLog && c.options.opensSales && sent.mayOpenSale()
	path, body := "/v1/events", encodeAppendBody(sent.Events)
	if !c.isEventLog {
		path, body = "/v1/requests", encodeEvents(sent, opensSale)
	}
	for range 1 + c.events.IntN(6) {
		var response struct{ Results []httpResult }
		attemptOutcome, err := c.sendCall(ctx, http.MethodPost, path, key, body, &response)
		sent.setError(err)
		if err == nil {
			sent.History, sent.HTTPCaller = c.respondingHistory, c.index
		}
		isConflict := errors.Is(err, errKeyConflict)
		if isConflict && !sent.ReusesKey {
			attemptOutcome = outcomeUnclassified
		}
		if attemptOutcome != outcomeNotApplied {
			sent.Outcome = attemptOutcome
		}
		if opensSale && err == nil {
			response.Results = response.Results[1:]
		}
		for _, result := range response.Results {
			if sent.LacksSequence {
				result.Sequence = 0
			}
			if c.isEventLog {
				sent.Positions = append(sent.Positions, result.Position)
			} else {
				sent.Results = append(sent.Results, result.convertResult())
			}
			if sent.IsInVenue {
				sent.Labels = append(sent.Labels, result.resultLabels)
			}
		}
		isFinal := err == nil || key == "" || isConflict || attemptOutcome == outcomeUnclassified
		if isFinal || !sleepFor(ctx, 20*time.Millisecond) {
			break
		}
	}
	sent.End = c.getTime()
	return sent
}

func (w *workload) newHTTPCaller(events *generator) *httpCaller {
	return &httpCaller{workload: w, events: events, transport: &http.Transport{
		TLSClientConfig: w.endpoints.Load().tlsConfig,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return w.dialConnection(ctx, address)
		},
	}, token: w.endpoints.Load().token, index: int(w.httpCallerCount.Add(1))}
}

func (w *workload) runHTTPClient(ctx context.Context, events *generator) {
	if len(w.endpoints.Load().httpURLs) == 0 {
		return
	}
	c := w.newHTTPCaller(events)
	defer c.transport.CloseIdleConnections()
	var acknowledged []*request
	for sleepFor(ctx, 2*time.Millisecond) {
		c.statedTimeout = callTimeout - c.statedTimeout // Every second iteration states none.
		drawnEvents, mayBeLost := events.drawRequest(false), w.isForkPending.Load()
		sent := c.postRequest(ctx, drawnEvents[0].ReservationID.String(), drawnEvents, false)
		w.addRequest(sent)
		// A fork that loses a request also forgets its key.
		if sent.Outcome == outcomeAcknowledged && !mayBeLost && !w.isForkPending.Load() {
			acknowledged = append(acknowledged, sent)
		}
		// The shortest window of a key is 10 minutes.
		for len(acknowledged) > 0 && sent.End-acknowledged[0].Start > time.Minute {
			acknowledged = acknowledged[1:]
		}
		if len(acknowledged) > 0 {
			c.reuseKey(ctx, acknowledged[events.IntN(len(acknowledged))])
		}
		if !c.isEventLog {
			c.readSeat(ctx)
		}
	}
}

// reuseKey sends the key of original again, with the same or with other events.
func (c *httpCaller) reuseKey(ctx context.Context, original *request) {
	key := original.getID().String()
	if c.events.IntN(4) == 0 {
		sent := c.postRequest(ctx, key, c.events.drawRequest(false), true)
		c.addRequest(sent)
		return
	}
	replay := c.postRequest(ctx, key, original.Events, false)
	if replay.Outcome == outcomeUnclassified || replay.IsForbidden {
		c.addFailure(fmt.Errorf("repetition of %v: %s", original, replay.Error))
	}
	isFirst := original.ReplayedResults == nil && original.ReplayedPositions == nil
	isEqual := slices.Equal(original.Results, replay.Results) && slices.Equal(original.Positions, replay.Positions)
	if replay.Outcome == outcomeAcknowledged && (isFirst || !isEqual) {
		original.ReplayedResults, original.ReplayedPositions = replay.Results, replay.Positions
	}
}

func (c *httpCaller) readSeat(ctx context.Context) {
	var response httpResult
	start, seat := c.getTime(), c.events.drawSeat()
	path := fmt.Sprintf("/v1/shows/%d/section-ids/%d/seat?seat_index=%d", c.show, seatedSection, seat)
	if c.fetchJSON(ctx, path, &response) {
		c.addRead(start, seat, reservation.Result{State: response.State, ReservationID: response.ReservationID})
	}
}

// fetchJSON reports whether it has decoded a 200 response into output. An undocumented error fails the run.
func (c *httpCaller) fetchJSON(ctx context.Context, path string, output any) bool {
	readOutcome, err := c.sendCall(ctx, http.MethodGet, path, "", nil, output)
	if readOutcome == outcomeUnclassified {
		c.addFailure(fmt.Errorf("GET %s: %w", path, err))
	}
	return readOutcome == outcomeAcknowledged
}
