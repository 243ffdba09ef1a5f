package executor_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

const (
	sectionsPerShow = 100
	seatsPerSection = 1000
)

func newInventory(store *arraystore.Store) packlog.StateMachine {
	return inventory.New((*statestore.Store)(store), inventory.Limits{})
}

type heldSeat struct {
	seats reservation.Seats
	id    reservation.ID
}

type trafficClient struct {
	session, sequence uint64
	customerID        reservation.ID
	holds             []heldSeat // Oldest first.
}

// traffic generates the requests of workloads/on_sale.json without a network.
type traffic struct {
	random          *rand.Rand
	clients         []trafficClient
	sectionWeights  []float64 // Cumulative, by rank.
	sectionByRank   []int
	inFlightCount   uint64
	invalidFraction float64
	// getTime dates the reservation IDs, which are random if it is nil.
	getTime         func() time.Time
	clientBySession map[uint64]*trafficClient
}

// newTraffic creates the sections and the sessions in each fixture.
func newTraffic(sectionCount, clientCount int, fixtures ...*fixture) *traffic {
	random := newRandom(11)
	g := &traffic{random: random, sectionByRank: random.Perm(sectionCount), inFlightCount: 1, invalidFraction: 0.005}
	var events []reservation.Event
	weightSum := 0.0
	for index := range uint32(sectionCount) {
		if index%sectionsPerShow == 0 {
			events = append(events, reservation.NewCreateShow(index/sectionsPerShow, 0))
		}
		events = append(events,
			reservation.NewCreateSection(index/sectionsPerShow, index%sectionsPerShow, seatsPerSection))
		weightSum += math.Pow(float64(index+1), -0.9)
		g.sectionWeights = append(g.sectionWeights, weightSum)
	}
	var ids []uint64
	for _, f := range fixtures {
		for group := range slices.Chunk(events, multibatch.MaxEventCount) {
			f.requireStatus(multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true,
				Events: eventview.ViewEventBytes(group)}, multibatch.StatusApplied)
		}
		ids = f.openSessions(0, clientCount)
	}
	g.clients, g.clientBySession = make([]trafficClient, clientCount), map[uint64]*trafficClient{}
	for index, id := range ids {
		g.clients[index], g.clientBySession[id] = trafficClient{session: id, customerID: g.drawID()}, &g.clients[index]
	}
	return g
}

func (g *traffic) drawID() (id reservation.ID) {
	binary.LittleEndian.PutUint64(id[:], g.random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], g.random.Uint64())
	return id
}

func (g *traffic) drawReservationID() reservation.ID {
	if g.getTime == nil {
		return g.drawID()
	}
	return g.drawID().WithUnixMilliseconds(g.getTime().UnixMilli())
}

func (g *traffic) drawSeats(eventCount int) reservation.Seats {
	rank := 0
	if g.random.Float64() >= 0.05 {
		rank, _ = slices.BinarySearch(g.sectionWeights, g.random.Float64()*g.sectionWeights[len(g.sectionWeights)-1])
	}
	section := uint32(g.sectionByRank[rank])
	return reservation.Seats{
		Show: section / sectionsPerShow, Section: section % sectionsPerShow,
		Seat: uint32(g.random.IntN(seatsPerSection - eventCount + 1)), Quantity: 1,
	}
}

func (g *traffic) drawEvents(client *trafficClient) []reservation.Event {
	events := make([]reservation.Event, 1+g.random.IntN(8))
	choice, seats, id := g.random.Float64(), g.drawSeats(len(events)), g.drawReservationID()
	consumesHolds := choice < 0.45 && len(client.holds) >= len(events)
	for index := range events {
		event := &events[index]
		switch {
		case consumesHolds && choice < 0.01:
			*event = reservation.NewConfirm(client.holds[index].seats, client.holds[index].id)
		case consumesHolds:
			*event = reservation.NewRelease(client.holds[index].seats, client.holds[index].id)
		case choice < 0.9:
			*event = reservation.NewHold(seats, id, client.customerID, 3600)
		default:
			*event = reservation.NewLookup(seats.Show, seats.Section, seats.Seat)
		}
		seats.Seat++
		low, high := g.drawID(), g.drawID()
		copy(event.UserData[copy(event.UserData[:], low[:]):], high[:])
		if g.random.Float64() < g.invalidFraction {
			event.Seat += seatsPerSection
		}
	}
	if consumesHolds {
		client.holds = slices.Delete(client.holds, 0, len(events))
	}
	return events
}

// getBurstLength returns the number of replies that a client receives, and of requests that it sends, at once.
func (g *traffic) getBurstLength() uint64 { return max(1, g.inFlightCount/4) }

// generateBatches returns one request for each of the clients.
func (g *traffic) generateBatches(clientIndexes []int) []multibatch.Batch {
	batches := make([]multibatch.Batch, len(clientIndexes))
	for index, clientIndex := range clientIndexes {
		client := &g.clients[clientIndex]
		client.sequence++
		burstEnd := (client.sequence + g.getBurstLength() - 1) / g.getBurstLength() * g.getBurstLength()
		lowest := burstEnd + 1 - min(burstEnd, g.inFlightCount)
		batches[index] = newRequest(client.session, client.sequence, lowest,
			eventview.ViewEventBytes(g.drawEvents(client)))
	}
	return batches
}

// drawBatches returns count requests from uniformly drawn clients.
func (g *traffic) drawBatches(count int) []multibatch.Batch {
	clientIndexes := make([]int, count)
	for index := range clientIndexes {
		clientIndexes[index] = g.random.IntN(len(g.clients))
		if uint64(index)%g.getBurstLength() != 0 {
			clientIndexes[index] = clientIndexes[index-1]
		}
	}
	return g.generateBatches(clientIndexes)
}

// recordReplies remembers the successful holds and returns the number of rejected events.
func (g *traffic) recordReplies(batches []multibatch.Batch, replies []multibatch.Reply) (rejectedCount int) {
	for batchIndex, reply := range replies {
		client, events := g.clientBySession[batches[batchIndex].Session],
			eventview.ViewEvents(batches[batchIndex].Events)
		for index, result := range eventview.ViewResults(reply.Results) {
			if event := &events[index]; result.Status != reservation.StatusOK {
				rejectedCount++
			} else if event.Operation == reservation.OperationHold {
				seats := reservation.Seats{Show: event.Show, Section: event.Section, Seat: event.Seat, Quantity: 1}
				client.holds = append(client.holds, heldSeat{seats, event.ReservationID})
			}
		}
	}
	return rejectedCount
}
