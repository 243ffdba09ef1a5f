package venue

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

const (
	defaultCatalogSeatsPerRow = 25
	// Each section is divided into blocks, whose orders have 1, 2, 3 and 4 seats in a rotation.
	seatsPerBlock, ordersPerBlock = 10, 4
	ordersPerCustomer             = 5
	// maxSampledOrderCount bounds the orders whose seats CheckCatalog looks up.
	maxSampledOrderCount = 50_000
)

// The independent values that Catalog.newRandom derives from an index.
const (
	valueRotation = iota
	valueSale
	valueReservationID
	valueCustomerID
	valueKindCount
)

// Catalog is a set of shows whose sales are a function of Seed, so that any process knows them without storing them.
type Catalog struct {
	Layout
	SoldFraction float64 `json:"sold_fraction"`
	Seed         uint64  `json:"seed"`
}

// CatalogOrder is a range of seats that one reservation has bought, or that is free.
type CatalogOrder struct {
	// Seats has the quantity 0 if the order is beyond the end of its section.
	reservation.Seats
	ReservationID, CustomerID reservation.ID
	IsSold                    bool
}

// NewCatalog returns the catalog of inventory, whose show IDs follow those of the inventory's own shows from firstShow.
func NewCatalog(inventory workload.Inventory, firstShow uint32, seed uint64) Catalog {
	catalog, random := inventory.Catalog, NewRandom(seed, uint64(firstShow))
	return Catalog{SoldFraction: catalog.SoldFraction, Seed: random.Uint64(), Layout: Layout{
		FirstShow: firstShow + uint32(inventory.ShowCount), ShowCount: uint32(catalog.ShowCount),
		SectionsPerShow: uint32(catalog.SectionsPerShow), SeatsPerSection: uint32(catalog.SeatsPerSection),
		SeatsPerRow: uint32(min(cmp.Or(inventory.SeatsPerRow, defaultCatalogSeatsPerRow), catalog.SeatsPerSection)),
	}}
}

// newRandom returns the generator of one kind of value for index.
func (catalog *Catalog) newRandom(kind uint64, index uint32) Random {
	return Random{MixBits(catalog.Seed + uint64(index)*valueKindCount + kind)}
}

func (catalog *Catalog) deriveID(kind uint64, index uint32) (id reservation.ID) {
	random := catalog.newRandom(kind, index)
	random.Fill(id[:])
	return id
}

// getOrdersPerSection omits the orders of the last block that no rotation could place in the section.
func (catalog *Catalog) getOrdersPerSection() uint32 {
	return catalog.SeatsPerSection/seatsPerBlock*ordersPerBlock +
		min(catalog.SeatsPerSection%seatsPerBlock, ordersPerBlock)
}

// GetOrderCount counts the unsold orders too.
func (catalog *Catalog) GetOrderCount() uint32 {
	return catalog.GetSectionCount() * catalog.getOrdersPerSection()
}

func (catalog *Catalog) getCustomerCount() uint32 {
	return (catalog.GetOrderCount() + ordersPerCustomer - 1) / ordersPerCustomer
}

// GetOrder returns the order at index. The orders cover all seats, in ascending order.
func (catalog *Catalog) GetOrder(index uint32) (order CatalogOrder) {
	indexInSection := index % catalog.getOrdersPerSection()
	indexInBlock := indexInSection % ordersPerBlock
	order.Show, order.Section = catalog.LocateSection(index / catalog.getOrdersPerSection())
	order.Seat = indexInSection / ordersPerBlock * seatsPerBlock
	rotation, sale := catalog.newRandom(valueRotation, index-indexInBlock), catalog.newRandom(valueSale, index)
	size := 1 + rotation.DrawIndex(ordersPerBlock)
	for range indexInBlock {
		order.Seat, size = order.Seat+size, size%ordersPerBlock+1
	}
	order.Quantity = uint16(min(size, catalog.SeatsPerSection-min(order.Seat, catalog.SeatsPerSection)))
	if order.IsSold = order.Quantity > 0 && sale.DrawBool(catalog.SoldFraction); order.IsSold {
		order.ReservationID = catalog.deriveID(valueReservationID, index)
		order.CustomerID = catalog.GetCustomerID(index % catalog.getCustomerCount())
	}
	return order
}

// GetCustomerID returns the ID of the customer at customerIndex.
func (catalog *Catalog) GetCustomerID(customerIndex uint32) reservation.ID {
	return catalog.deriveID(valueCustomerID, customerIndex)
}

// DrawCustomer returns the index of a customer. It has an order, unless very few are sold.
func (catalog *Catalog) DrawCustomer(random *Random) (customerIndex uint32) {
	const maxDrawCount = 100
	for range maxDrawCount {
		customerIndex = random.DrawIndex(catalog.getCustomerCount())
		for range catalog.IterateOrders(customerIndex) {
			return customerIndex
		}
	}
	return customerIndex
}

// IterateOrders yields the orders that a customer has bought. They are far apart.
func (catalog *Catalog) IterateOrders(customerIndex uint32) iter.Seq[CatalogOrder] {
	return func(yield func(CatalogOrder) bool) {
		for index := customerIndex; index < catalog.GetOrderCount(); index += catalog.getCustomerCount() {
			if order := catalog.GetOrder(index); order.IsSold && !yield(order) {
				return
			}
		}
	}
}

// CreateCatalog creates the shows of the catalog and sells its orders. The history has none of those requests.
func (manager *Manager) CreateCatalog(ctx context.Context) error {
	catalog := &manager.catalog
	if err := manager.createShows(ctx, &catalog.Layout); err != nil {
		return err
	}
	// A hold and its confirmation have consecutive indexes, and so share a request.
	indexes := func(yield func(uint32) bool) {
		for index := range catalog.GetOrderCount() {
			if catalog.GetOrder(index).IsSold && (!yield(2*index) || !yield(2*index+1)) {
				return
			}
		}
	}
	return manager.submitForEach(ctx, unrecorded, indexes, func(index uint32) reservation.Event {
		order := catalog.GetOrder(index / 2)
		if index%2 == 1 {
			return reservation.NewConfirm(order.Seats, order.ReservationID)
		}
		event := reservation.NewHold(order.Seats, order.ReservationID, order.CustomerID, HoldTimeoutSeconds)
		random := Random{binary.LittleEndian.Uint64(order.ReservationID[:])}
		random.Fill(event.UserData[:])
		return event
	})
}

// CheckCatalog looks up the seats of a sample of the catalog's orders, and describes those that differ from their
// order. The history lacks those lookups, so no recorded request may follow.
func (manager *Manager) CheckCatalog(ctx context.Context) (seatCount int, differences []string, err error) {
	return manager.catalog.checkSeats(func(lookups []reservation.Event) (results []reservation.Result, err error) {
		var calls []*client.Call
		for events := range slices.Chunk(lookups, client.MaxEventCount) {
			calls = append(calls, manager.sessions[0].SubmitAsync(ctx, events...))
		}
		for _, call := range calls {
			callResults, err := call.Wait()
			if err != nil {
				return nil, err
			}
			results = append(results, callResults...)
		}
		return results, nil
	})
}

func (catalog *Catalog) checkSeats(
	execute func([]reservation.Event) ([]reservation.Result, error),
) (seatCount int, differences []string, err error) {
	var lookups []reservation.Event
	var orders []CatalogOrder
	random, step := Random{catalog.Seed}, catalog.GetOrderCount()/maxSampledOrderCount+1
	for index := uint32(0); index < catalog.GetOrderCount(); index += 1 + random.DrawIndex(2*step-1) {
		order := catalog.GetOrder(index)
		for offset := range uint32(order.Quantity) {
			lookups = append(lookups, reservation.NewLookup(order.Show, order.Section, order.Seat+offset))
			orders = append(orders, order)
		}
	}
	results, err := execute(lookups)
	for index, result := range results {
		expectedState := reservation.SeatFree
		if orders[index].IsSold {
			expectedState = reservation.SeatSold
		}
		if result.Status != reservation.StatusOK || result.State != expectedState ||
			result.ReservationID != orders[index].ReservationID {
			differences = append(differences, fmt.Sprintf(
				"seat %d of section %d of catalog show %d has status %v and is %v by %v, expected %v by %v",
				lookups[index].Seat, lookups[index].Section, lookups[index].Show, result.Status, result.State,
				result.ReservationID, expectedState, orders[index].ReservationID))
		}
	}
	return len(results), differences, err
}
