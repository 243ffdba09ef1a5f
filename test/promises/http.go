package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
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

func encodeEvents(sent *request) []byte {
	var objects []map[string]any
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
	return c.transport.RoundTrip(call)
}

// sendCall decodes a 200 response into output, and classifies any other.
func (c *httpCaller) sendCall(ctx context.Context, method, path, key string, body []byte, output any) (outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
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
	var failure struct{ Outcome string }
	err = errors.Join(fmt.Errorf("status %d: %s", response.StatusCode, text), json.Unmarshal(text, &failure))
	switch {
	case response.StatusCode == http.StatusUnprocessableEntity:
		return outcomeNotApplied, errors.Join(errKeyConflict, err)
	case response.StatusCode == http.StatusForbidden && failure.Outcome == "not_applied" && method == http.MethodPost:
		return outcomeNotApplied, errors.Join(client.ErrForbidden, err)
	case response.StatusCode == http.StatusTooManyRequests && failure.Outcome == "not_applied" &&
		c.token != c.endpoints.Load().token:
		return outcomeNotApplied, errors.Join(client.ErrLimitExceeded, err)
	case response.StatusCode >= 500 && failure.Outcome == "not_applied":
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
	path, body := "/v1/events", encodeAppendBody(sent.Events)
	if !c.isEventLog {
		path, body = "/v1/requests", encodeEvents(sent)
	}
	for range 1 + c.events.IntN(6) {
		var response struct{ Results []httpResult }
		attemptOutcome, err := c.sendCall(ctx, http.MethodPost, path, key, body, &response)
		sent.setError(err)
		isConflict := errors.Is(err, errKeyConflict)
		if isConflict && !sent.ReusesKey {
			attemptOutcome = outcomeUnclassified
		}
		if attemptOutcome != outcomeNotApplied {
			sent.Outcome = attemptOutcome
		}
		for _, result := range response.Results {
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
	return &httpCaller{w, events, &http.Transport{
		TLSClientConfig: w.endpoints.Load().tlsConfig,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return w.dialConnection(ctx, address)
		},
	}, w.endpoints.Load().token}
}

func (w *workload) runHTTPClient(ctx context.Context, events *generator) {
	if len(w.endpoints.Load().httpURLs) == 0 {
		return
	}
	c := w.newHTTPCaller(events)
	defer c.transport.CloseIdleConnections()
	var acknowledged []*request
	for sleepFor(ctx, 2*time.Millisecond) {
		drawnEvents := events.drawRequest(false)
		sent := c.postRequest(ctx, drawnEvents[0].ReservationID.String(), drawnEvents, false)
		w.addRequest(sent)
		if sent.Outcome == outcomeAcknowledged {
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
