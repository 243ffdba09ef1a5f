package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugRetryAfterTheKeyWindowAppliesAgain(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, holdPath, "key", seatsBody)
	c.expect(200, "POST /v1/operations/release", "", seatsBody)
	cluster.AdvanceTime(3 * time.Hour)
	c.send(holdPath, "key", seatsBody)
	knownbug.ExpectFailure(t, c.checkNoSeatIsHeld("the retry holds the seats again"))
}

func TestKnownBugAbandonedWriteWithoutAFenceAppliesAfterALaterOne(t *testing.T) {
	for operation, releaseBody := range releaseBodiesByOperation {
		t.Run(operation, func(t *testing.T) {
			cluster := fakecluster.New(t)
			c := newCaller(t, cluster)
			delayed := backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
				c.send(operationsPath+operation, "release", releaseBody)
				cluster.Submit(gateway.Sender{}, batch, complete)
			})
			newCaller(t, delayed).send(holdPath, "hold", firstSeatBody)
			knownbug.ExpectFailure(t, c.checkNoSeatIsHeld("the abandoned hold has applied after the caller's release"))
		})
	}
}

// The node rejects the request before it logs an event, so the cluster records no rejection.
func TestKnownBugPurchaseWithAnUnresolvedLabelAppliesAtItsRedelivery(t *testing.T) {
	cluster := fakecluster.New(t)
	c, seats := newNodeCaller(t, cluster, cluster), strings.Replace(seatsBody, "Stalls", "Box", 1)
	purchase := fmt.Sprintf(`{"events":[%s,%s]}`, addFields(seats, `"operation":"hold","linked":true`),
		addFields(addOperationID(seats, 1), `"operation":"confirm"`))
	c.expect(404, "POST /v1/requests", "", purchase, "label_not_found", `"outcome":"not_applied"`)
	c.expect(200, "POST /v1/shows/1/manifest", "", "section,row,seat\nBox,B,3\nBox,B,4\n")
	var violation error
	if strings.Contains(c.send("POST /v1/requests", "", purchase).Body.String(), `"state":"sold"`) {
		violation = errors.New("a voided payment buys the seats")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugUnrecordedPurchaseBesideARemovedSeatAppliesAtItsRedelivery(t *testing.T) {
	const requestsPath = "POST /v1/requests"
	buildPurchase := func(seats, reservationID string, operationNumber, holdCount int) string {
		seats = strings.Replace(seats, orderID, reservationID, 1)
		return strings.Repeat(addFields(seats, `"operation":"hold","linked":true`)+",", holdCount) +
			addFields(addOperationID(seats, operationNumber), `"operation":"confirm"`)
	}
	valid, removed := buildPurchase(seatsBody, orderID, 1, 1), buildPurchase(rowZBody, nextOrderID, 2, 1)
	for name, test := range map[string]struct{ appliedEvents, events string }{
		"chain of the maximum length": {"", buildPurchase(rowZBody, nextOrderID, 2, client.MaxEventCount-1)},
		"another chain":               {"", removed + "," + valid},
		"beside a used operation ID":  {valid, valid + "," + removed},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := newRowZCluster(t)
			c.expect(200, operationsPath+"release", "", rowZBody)
			if test.appliedEvents != "" {
				c.expect(200, requestsPath, "", `{"events":[`+test.appliedEvents+"]}", `"state":"sold"`)
			}
			applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 200))
			body := `{"events":[` + test.events + "]}"
			newNodeCaller(t, cluster, cluster).expect(404, requestsPath, "", body, "seat_not_found")
			applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202))
			var response struct{ Results []struct{ Status string } }
			content := newNodeCaller(t, cluster, cluster).send(requestsPath, "", body).Body.Bytes()
			require.NoError(t, json.Unmarshal(content, &response))
			var violation error
			if count := len(response.Results); count > 0 && response.Results[count-1].Status == "ok" {
				violation = errors.New("the voided payment of the last chain buys its seats")
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}
