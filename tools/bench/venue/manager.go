package venue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	maxSessionCount = 8
	// roundEventCount is the number of events that are submitted before the Manager waits for all.
	roundEventCount = 2048 * client.MaxEventCount
	// unrecorded is the client of requests that are not part of the history.
	unrecorded = 0
)

// Manager sends the requests that precede and follow the load, through the public client.
// Its requests are one stream of the history. It is not safe for concurrent use.
type Manager struct {
	layout      Layout
	catalog     Catalog
	streamIndex uint32
	emit        func(*history.Chunk)
	sessions    []*client.Client
	// createdLayouts lacks a layout if one of its IDs may belong to a show of someone else.
	createdLayouts []*Layout
}

// Connect opens the sessions of a Manager. emit receives the chunks of stream streamIndex and must
// be safe for concurrent use.
func Connect(
	ctx context.Context, config client.Config, layout Layout, catalog Catalog, streamIndex uint32,
	emit func(*history.Chunk),
) (*Manager, error) {
	manager := &Manager{layout: layout, catalog: catalog, streamIndex: streamIndex, emit: emit}
	for range min(maxSessionCount, 1+(layout.GetSeatCount()+catalog.GetSeatCount())/roundEventCount) {
		session, err := client.Connect(ctx, config)
		if err != nil {
			manager.Close()
			return nil, fmt.Errorf("connect to %v: %w", config.Addresses, err)
		}
		manager.sessions = append(manager.sessions, session)
	}
	return manager, nil
}

// Close ends the sessions. A session that cannot be deleted within a second is left to expire.
func (manager *Manager) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, session := range manager.sessions {
		_ = session.Shutdown(ctx)
	}
	manager.sessions = nil
}

// EmitWatermark reports that the Manager has sent no unrecorded request before watermark.
func (manager *Manager) EmitWatermark(watermark time.Duration) {
	manager.emit(&history.Chunk{StreamIndex: manager.streamIndex, Watermark: watermark})
}

// CreateShows creates every show and section, with their labels and price levels. It fails if one of them exists.
func (manager *Manager) CreateShows(ctx context.Context) error {
	return manager.createShows(ctx, &manager.layout)
}

func (manager *Manager) createShows(ctx context.Context, layout *Layout) error {
	err := manager.submitForEach(ctx, unrecorded, iterateRange(layout.ShowCount), func(index uint32) reservation.Event {
		return reservation.NewCreateShow(layout.FirstShow+index, layout.CustomerLimit)
	})
	if err != nil {
		return err
	}
	manager.createdLayouts = append(manager.createdLayouts, layout)
	if layout.LimitGroupSize != 0 {
		err := manager.submitForEach(ctx, unrecorded, iterateRange(layout.ShowCount), layout.NewSetLimitScope)
		if err != nil {
			return err
		}
	}
	err = manager.submitForEach(ctx, unrecorded, iterateRange(layout.GetSectionCount()),
		func(index uint32) reservation.Event {
			show, section := layout.LocateSection(index)
			event := reservation.NewCreateSection(show, section, layout.SeatsPerSection)
			event.Quantity = uint16(layout.SeatsPerRow)
			return event
		})
	if err == nil {
		err = manager.setLabels(ctx, layout)
	}
	if err != nil {
		return err
	}
	return manager.setPriceLevels(ctx, layout)
}

// DeleteShows deletes the shows that the Manager has created.
func (manager *Manager) DeleteShows(ctx context.Context) error {
	var events []reservation.Event
	for _, layout := range manager.createdLayouts {
		for show := layout.FirstShow; show < layout.FirstShow+layout.ShowCount; show++ {
			events = append(events, reservation.NewSetSaleState(show, reservation.SaleClosed),
				reservation.NewDeleteShow(show, true))
		}
	}
	requests := slices.Collect(slices.Chunk(events, client.MaxEventCount))
	return manager.submitRequests(ctx, manager.sessions[0], unrecorded, requests, nil)
}

// SellSeats sells each seat with probability fraction. The choice depends only on seed.
func (manager *Manager) SellSeats(ctx context.Context, fraction float64, seed uint64) error {
	const maxOrderSize = 4
	seatsPerReservation := int(cmp.Or(min(manager.layout.CustomerLimit, maxOrderSize), maxOrderSize))
	if fraction == 0 {
		return nil
	}
	seatIndexes := func(yield func(uint32) bool) {
		random := rand.New(rand.NewPCG(seed, 0x501d))
		for seatIndex := range manager.layout.GetSeatCount() {
			if random.Float64() < fraction && !yield(seatIndex) {
				return
			}
		}
	}
	for _, operation := range []reservation.Operation{reservation.OperationHold, reservation.OperationConfirm} {
		// Both passes draw the same IDs. The show ID makes them differ between runs on one cluster.
		random := NewRandom(seed, uint64(manager.layout.FirstShow)<<32|history.ClientSetup)
		var reservationID, customerID reservation.ID
		seatCount := 0
		err := manager.submitForEach(ctx, history.ClientSetup, seatIndexes, func(seatIndex uint32) reservation.Event {
			if seatCount%seatsPerReservation == 0 {
				random.Fill(reservationID[:])
				random.Fill(customerID[:])
			}
			seatCount++
			event := reservation.NewHold(manager.layout.LocateSeat(seatIndex), reservationID, customerID,
				HoldTimeoutSeconds)
			event.Operation = operation
			random.Fill(event.UserData[:])
			return event
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadAllSeats looks up every seat and records the results.
func (manager *Manager) ReadAllSeats(ctx context.Context) error {
	return manager.ReadSeats(ctx, iterateRange(manager.layout.GetSeatCount()))
}

// ReadSeats looks up the given seats and records the results.
func (manager *Manager) ReadSeats(ctx context.Context, seatIndexes iter.Seq[uint32]) error {
	return manager.submitForEach(ctx, history.ClientFinalRead, seatIndexes, func(seatIndex uint32) reservation.Event {
		seats := manager.layout.LocateSeat(seatIndex)
		return reservation.NewLookup(seats.Show, seats.Section, seats.Seat)
	})
}

func iterateRange(count uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := uint32(0); index < count && yield(index); index++ { //revive:disable-line:empty-block
		}
	}
}

// submitForEach submits one event per index. It builds the next round while the last is in flight.
func (manager *Manager) submitForEach(
	ctx context.Context, historyClient uint32, indexes iter.Seq[uint32], newEvent func(uint32) reservation.Event,
) error {
	var building, submitted []reservation.Event
	var round errgroup.Group
	startRound := func() error {
		if err := round.Wait(); err != nil {
			return err
		}
		events := building
		building, submitted = submitted[:0], events
		round.Go(func() error { return manager.submitRound(ctx, historyClient, events) })
		return nil
	}
	for index := range indexes {
		building = append(building, newEvent(index))
		if len(building) == roundEventCount {
			if err := startRound(); err != nil {
				return err
			}
		}
	}
	if err := startRound(); err != nil {
		return err
	}
	return round.Wait()
}

func (manager *Manager) submitRound(ctx context.Context, historyClient uint32, events []reservation.Event) error {
	if len(events) == 0 {
		return nil
	}
	requests := slices.Collect(slices.Chunk(events, client.MaxEventCount))
	requestsPerSession := (len(requests) + len(manager.sessions) - 1) / len(manager.sessions)
	start := eventloop.ReadClock()
	var group errgroup.Group
	for index, share := range slices.Collect(slices.Chunk(requests, requestsPerSession)) {
		group.Go(func() error {
			chunk := &history.Chunk{StreamIndex: manager.streamIndex, Watermark: start}
			err := manager.submitRequests(ctx, manager.sessions[index], historyClient, share, chunk)
			manager.emit(chunk)
			return err
		})
	}
	return group.Wait()
}

func (manager *Manager) submitRequests(ctx context.Context, session *client.Client, historyClient uint32,
	requests [][]reservation.Event, chunk *history.Chunk,
) error {
	sent := eventloop.ReadClock()
	calls := make([]*client.Call, len(requests))
	for index, events := range requests {
		calls[index] = session.SubmitAsync(ctx, events...)
	}
	var firstErr error
	for index, call := range calls {
		events := requests[index]
		results, err := call.Wait()
		request := history.Request{
			Scheduled: sent, Sent: sent, Completed: eventloop.ReadClock(), Client: historyClient,
			Outcome: history.OutcomeAcknowledged,
		}
		if errors.Is(err, client.ErrInvalidReply) {
			request.Outcome = history.OutcomeInvalidReply
		} else if err != nil {
			request.Outcome = history.OutcomeUnknown
		}
		if historyClient != unrecorded {
			manager.layout.RecordRequest(chunk, request, events, results, 0)
		}
		// The checker judges the results of the final read.
		if err == nil && historyClient != history.ClientFinalRead {
			err = findRejection(events, results)
		}
		if firstErr == nil && err != nil {
			firstErr = fmt.Errorf("%v: %w", events[0].Operation, err)
		}
	}
	return firstErr
}

func findRejection(events []reservation.Event, results []reservation.Result) error {
	for index := range results {
		if status := results[index].Status; status != reservation.StatusOK {
			return fmt.Errorf("show %d, section %d: status %v (%s)", events[index].Show, events[index].Section, status,
				status.GetDescription())
		}
	}
	return nil
}
