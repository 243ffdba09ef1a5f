package clients

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

type goDriver struct {
	client   *client.Client
	reader   *client.HTTPClient
	target   endpoints
	seatMaps map[uint32]*reservation.SeatMap
}

type commandArguments struct {
	Event                            jsonapi.Event
	Events                           []jsonapi.Event
	Show                             uint32
	Operations                       []reservation.Operation
	Partition                        [2]uint32
	Section, Row, Seat, Start, Until string
	ReservationID                    reservation.ID `json:"reservation_id"`
	PaymentID                        reservation.ID `json:"payment_id"`
	CustomerID                       reservation.ID `json:"customer_id"`
}

func newGoDriver(t testing.TB, target endpoints) *goDriver {
	settings := client.Config{Addresses: target.clientAddresses, CredentialFile: target.credentialFile}
	session, err := client.Connect(t.Context(), settings)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	settings.Addresses = target.httpAddresses
	reader, err := client.NewHTTPClient(settings)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return &goDriver{session, reader, target, map[uint32]*reservation.SeatMap{}}
}

func (d *goDriver) runCommand(ctx context.Context, call string, fields object) ([]byte, error) {
	var arguments commandArguments
	text, err := json.Marshal(fields)
	if err := cmp.Or(err, json.Unmarshal(text, &arguments)); err != nil {
		return nil, err
	}
	switch result, err := d.runCall(ctx, call, arguments); {
	case err == nil:
		return json.Marshal(object{"result": result})
	case client.GetRejectionStatus(err) != 0:
		return json.Marshal(object{"error": "rejected", "status": client.GetRejectionStatus(err)})
	case errors.Is(err, client.ErrNotApplied), errors.Is(err, client.ErrOffsetNotRetained):
		return json.Marshal(object{"error": "not_applied", "message": err.Error()})
	case errors.Is(err, client.ErrOutcomeUnknown):
		return json.Marshal(object{"error": "unknown", "message": err.Error()})
	default:
		return nil, err
	}
}

func (d *goDriver) runCall(ctx context.Context, call string, arguments commandArguments) (any, error) {
	show, service := arguments.Show, jsonapi.NewService(d.client).BeginRequest()
	switch call {
	case "apply":
		events, err := service.EncodeEvents(ctx, []jsonapi.Event{arguments.Event})
		if err != nil {
			return nil, err
		}
		result, err := d.client.ApplyEvent(ctx, events[0])
		return jsonapi.DecodeResults(events, []reservation.Result{result})[0], err
	case "apply_all":
		events, err := service.EncodeEvents(ctx, arguments.Events)
		if err != nil {
			return nil, err
		}
		results, err := d.client.ApplyChain(ctx, events...)
		return jsonapi.DecodeResults(events[:len(results)], results), err
	case "confirm_payment":
		result, err := d.client.ConfirmPayment(ctx, show, arguments.ReservationID, arguments.PaymentID)
		return object{"status": result.Status, "quantity": result.Quantity}, err
	case "get_reservation":
		return service.GetReservation(ctx, arguments.ReservationID)
	case "get_seat":
		return service.GetSeat(ctx,
			jsonapi.Event{Show: &show, Section: arguments.Section, Row: arguments.Row, Seat: arguments.Seat})
	case "get_show":
		settings, err := d.client.GetShow(ctx, show)
		return object{"sale_state": settings.SaleState, "customer_limit": settings.CustomerLimit}, err
	case "get_show_availability":
		return d.reader.GetShowAvailability(ctx, show)
	case "get_layout":
		return d.reader.GetLayout(ctx, show)
	case "get_seat_states":
		return d.getSeatStates(ctx, show)
	case "count_tickets":
		return d.countTickets(ctx, show, arguments.CustomerID)
	case "list_first_show":
		shows, err := d.client.ListShows(ctx, 0, 1)
		return object{"shows": shows}, err
	case "read_changes":
		return d.readChanges(ctx, arguments)
	default:
		return nil, fmt.Errorf("the driver lacks the call %s", call)
	}
}

func (d *goDriver) getSeatStates(ctx context.Context, show uint32) (states object, err error) {
	if previous := d.seatMaps[show]; previous != nil {
		d.seatMaps[show], err = d.reader.RefreshSeatMap(ctx, previous)
	} else {
		d.seatMaps[show], err = d.reader.GetSeatMap(ctx, show)
	}
	if err != nil {
		return nil, err
	}
	states = object{}
	section := &d.seatMaps[show].Sections[0]
	for seatIndex := range section.Capacity {
		states[fmt.Sprint(seatIndex)] = section.GetState(seatIndex)
	}
	return states, nil
}

func (d *goDriver) countTickets(ctx context.Context, show uint32, customer reservation.ID) (count int, err error) {
	for page := new(reservation.Page); ; {
		if customer.IsZero() {
			page, err = d.reader.ListReservations(ctx, show, page.NextCursor, 1)
		} else {
			page, err = d.reader.ListTickets(ctx, customer, page.NextCursor, 1)
		}
		if err != nil {
			return 0, err
		}
		for _, listed := range page.Reservations {
			count += len(listed.Tickets)
		}
		if page.NextCursor == "" {
			return count, nil
		}
	}
}

func (d *goDriver) readChanges(ctx context.Context, arguments commandArguments) (any, error) {
	settings := client.SubscribeConfig{
		AdminAddresses: d.target.adminAddresses, CredentialFile: d.target.credentialFile,
		StopsAtEnd: arguments.Until == "",
		Filter: &client.ChangeFilter{
			Shows: []uint32{arguments.Show}, Operations: arguments.Operations,
			PartitionIndex: arguments.Partition[0], PartitionCount: arguments.Partition[1],
		},
	}
	if err := settings.SetStart(arguments.Start, ""); err != nil {
		return nil, err
	}
	subscription, err := client.Subscribe(ctx, settings)
	if err != nil {
		return nil, err
	}
	defer subscription.Close()
	var encoder jsonapi.ChangeEncoder
	changes, nextOffset := []json.RawMessage{}, settings.From
	for isComplete := false; !isComplete; {
		batch, err := subscription.Receive(ctx)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, change := range batch.Changes {
			line := encoder.AppendBatch(nil, client.ChangeBatch{Changes: []client.Change{change}})
			changes = append(changes, bytes.TrimSpace(line))
			isComplete = change.Event.Operation.String() == arguments.Until
		}
		nextOffset = batch.NextOffset
	}
	return object{"changes": changes, "next_offset": nextOffset}, nil
}
