package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	purchasePath = "POST /v1/requests"
	boxManifest  = "section,row,seat,price_level\nBox,B,3,Gold\nBox,B,4,Gold\n"
)

var boxBody = strings.Replace(seatsBody, "Stalls", "Box", 1)

// buildPurchaseChain returns holdCount holds of seats and their confirmation.
func buildPurchaseChain(seats, reservationID string, operationNumber, holdCount int) string {
	seats = strings.Replace(seats, orderID, reservationID, 1)
	return strings.Repeat(addFields(seats, `"operation":"hold","linked":true`)+",", holdCount) +
		addFields(addOperationID(seats, operationNumber), `"operation":"confirm"`)
}

func joinChains(chains ...string) string { return `{"events":[` + strings.Join(chains, ",") + "]}" }

func TestPurchaseWithAnUnresolvedLabelStaysRejected(t *testing.T) {
	search := fmt.Sprintf(`{"operation":"hold_best_available","show":1,"section":"Stalls",`+
		`"price_levels":["Gold","Red"],"reservation_id":%q}`, nextOrderID)
	for name, test := range map[string]struct{ key, purchase, status string }{
		"label":          {"", joinChains(buildPurchaseChain(boxBody, orderID, 1, 1)), "label_not_found"},
		"label with key": {"key", joinChains(buildPurchaseChain(boxBody, orderID, 1, 1)), "label_not_found"},
		"class":          {"", joinChains(search, buildPurchaseChain(seatsBody, orderID, 1, 1)), "class_not_found"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.New(t)
			c := newNodeCaller(t, cluster, cluster)
			c.expect(404, purchasePath, test.key, test.purchase, test.status, `"outcome":"not_applied"`)
			c.expect(200, "POST /v1/shows/1/manifest", "", boxManifest+"Box,B,5,Red\n")
			c.expect(200, purchasePath, "", test.purchase, "reservation_ended")
			c.expect(200, purchasePath, "", joinChains(buildPurchaseChain(boxBody, orderID, 2, 1)), `"state":"sold"`)
		})
	}
}

func TestPurchaseBesideARemovedSeatStaysRejected(t *testing.T) {
	valid, removed := buildPurchaseChain(seatsBody, orderID, 1, 1), buildPurchaseChain(rowZBody, nextOrderID, 2, 1)
	for name, test := range map[string]struct{ appliedEvents, events string }{
		"chain of the maximum length": {"", buildPurchaseChain(rowZBody, nextOrderID, 2, client.MaxEventCount-1)},
		"another chain":               {"", removed + "," + valid},
		"beside a used operation ID":  {valid, valid + "," + removed},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := newRowZCluster(t)
			c.expect(200, operationsPath+"release", "", rowZBody)
			if test.appliedEvents != "" {
				c.expect(200, purchasePath, "", joinChains(test.appliedEvents), `"state":"sold"`)
			}
			applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 200))
			newNodeCaller(t, cluster, cluster).expect(404, purchasePath, "", joinChains(test.events), "seat_not_found")
			applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202))
			response := newNodeCaller(t, cluster, cluster).expect(200, purchasePath, "", joinChains(test.events))
			if strings.Contains(response, `"status":"ok"`) {
				t.Errorf("a voided payment buys its seats: %s", response)
			}
		})
	}
}

// interceptVoids calls intercept before each batch that starts with a void.
func interceptVoids(cluster *fakecluster.Cluster, intercept func(void *reservation.Event)) backendFunc {
	return func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		if events := eventview.ViewEvents(batch.Events); batch.Kind == multibatch.KindRequest && events[0].IsVoid() {
			intercept(&events[0])
		}
		cluster.Submit(gateway.Sender{}, batch, complete)
	}
}

func TestRejectionThatIsNotRecordedIsNotFinal(t *testing.T) {
	purchase := joinChains(buildPurchaseChain(boxBody, orderID, 1, 1))
	t.Run("invalid void", func(t *testing.T) {
		// Like a void under earlier rules, this event gets invalid_flags.
		backend := interceptVoids(fakecluster.New(t), func(void *reservation.Event) {
			void.Operation = reservation.OperationConfirmReservation
		})
		newCaller(t, backend).expect(503, purchasePath, "", purchase, `"outcome":"unknown"`, "rules version 6")
	})
	t.Run("concurrent delivery", func(t *testing.T) {
		cluster := fakecluster.New(t)
		other := newNodeCaller(t, cluster, cluster)
		c := newCaller(t, interceptVoids(cluster, func(*reservation.Event) {
			other.expect(200, "POST /v1/shows/1/manifest", "", boxManifest)
			other.expect(200, purchasePath, "", purchase, `"state":"sold"`)
		}))
		c.expect(503, purchasePath, "", purchase, `"outcome":"unknown"`)
		c.expect(200, purchasePath, "", purchase, "already_applied")
	})
}
