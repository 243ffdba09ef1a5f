package clients

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

type seatKey struct {
	SectionID uint32 `json:"section_id"`
	SeatIndex uint32 `json:"seat_index"`
}

type order struct {
	id       reservation.ID
	quantity int
	// operations follow the hold.
	operations []string
	isKept     bool
	// mayHold says that a hold has had an unknown outcome.
	mayHold bool
}

type writeAnswer struct {
	Error, Status, Code, Message string
	Result                       seatKey
}

// applicationServer runs checkouts on one client, as the docs advise. The orders outlive its driver, as in a queue.
type applicationServer struct {
	implementation
	// driverMutex is locked for writing while the driver is replaced.
	driverMutex sync.RWMutex
	driver      *driver
	// seatBudget is the number of seats that it may still sell. Without one it refunds its orders, so the load goes on.
	seatBudget                                       atomic.Int64
	orderCount, redeliveryCount, unknownOutcomeCount atomic.Int64

	mutex           sync.Mutex
	sales           map[seatKey][]reservation.ID
	maxCallDuration time.Duration
}

var holdRejections = []string{"no_adjacent_seats", "temporarily_held", "sold_out"}

func (s *applicationServer) applyEvent(
	ctx context.Context, o *order, operation string, fields object,
) (answer writeAnswer, err error) {
	event := object{"operation": operation, "show": 1, "reservation_id": o.id}
	maps.Copy(event, fields)
	s.driverMutex.RLock()
	current := s.driver
	s.driverMutex.RUnlock()
	startTime := time.Now()
	err = current.getAnswer(ctx, "apply", object{"event": event}, &answer)
	duration := time.Since(startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxCallDuration = max(s.maxCallDuration, duration)
	return answer, err
}

func (s *applicationServer) applyOperations(ctx context.Context, o *order, operations ...string) error {
	for _, operation := range operations {
		answer, err := s.applyEvent(ctx, o, operation, object{"operation_id": o.id})
		if err != nil {
			return err
		}
		if answer.Error != "" {
			return fmt.Errorf("%s: %s of %+v returned %+v", s.name, operation, o, answer)
		}
	}
	return nil
}

// runCheckout returns the status of a rejected hold, or "".
func (s *applicationServer) runCheckout(ctx context.Context, o *order) (string, error) {
	hold, err := s.applyEvent(ctx, o, "hold_in_show", object{"quantity": o.quantity, "customer_id": o.id})
	switch {
	case err != nil:
		return "", err
	case hold.Error == "unknown" && slices.Contains(holdRejections, hold.Code):
		s.unknownOutcomeCount.Add(1)
		return "", s.applyOperations(ctx, o, "release_reservation")
	case o.mayHold && cmp.Or(hold.Status, hold.Code) == "reservation_ended":
		return "", nil
	case o.mayHold && slices.Contains(holdRejections, hold.Status):
		return "", s.applyOperations(ctx, o, "release_reservation")
	case slices.Contains(holdRejections, hold.Status): // A wrong "not applied" would strand seats here.
		return hold.Status, nil
	case hold.Error != "":
		return "", fmt.Errorf("%s: the hold of %+v returned %+v", s.name, o, hold)
	}
	if err := s.applyOperations(ctx, o, o.operations...); err != nil || !o.isKept {
		return "", err
	}
	s.seatBudget.Add(-int64(o.quantity))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset := range uint32(o.quantity) {
		seat := seatKey{hold.Result.SectionID, hold.Result.SeatIndex + offset}
		s.sales[seat] = append(s.sales[seat], o.id)
	}
	return "", nil
}

func (s *applicationServer) createOrder(random *rand.Rand) *order {
	o := &order{id: reservation.NewID(), quantity: 1 + random.IntN(4)}
	switch choice := random.IntN(10); {
	case choice < 2:
		o.operations = []string{"release_reservation"}
	case choice < 3 || s.seatBudget.Load() <= 0:
		o.operations = []string{"confirm_reservation", "refund_reservation"}
	default:
		o.operations, o.isKept = []string{"confirm_reservation"}, true
	}
	return o
}

func (s *applicationServer) sellUntilSoldOut(ctx context.Context, random *rand.Rand) error {
	for {
		o := s.createOrder(random)
		status, err := s.runCheckout(ctx, o)
		if errors.Is(err, errDriverExited) {
			s.redeliveryCount.Add(1)
			o.mayHold = true
			status, err = s.runCheckout(ctx, o)
		}
		s.orderCount.Add(1)
		if err != nil || status == "sold_out" && o.quantity == 1 {
			return err
		}
	}
}
