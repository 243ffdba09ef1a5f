package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRetryByLabelIsNeverReportedAsNotApplied(t *testing.T) {
	const requestsPath = "POST /v1/requests"
	recognizedStatuses := map[string]string{
		"refunded confirm": "operation_id_required", "refunded hold": "reservation_ended",
	}
	// Each function applies a write to row Z, and returns its path and body.
	for name, applyWrite := range map[string]func(c caller) (path, body string){
		"unblock": func(c caller) (string, string) {
			const body = `{"show":1,"section_id":0,"row":"Z","seat":"3","quantity":2}`
			c.expect(200, operationsPath+"release", "", rowZBody)
			c.expect(200, operationsPath+"block", "", body, `"status":"ok"`)
			c.expect(200, operationsPath+"unblock", "", body, `"status":"ok"`)
			return operationsPath + "unblock", body
		},
		"refunded confirm": func(c caller) (string, string) {
			c.expect(200, operationsPath+"confirm", "", rowZBody)
			c.expect(200, operationsPath+"refund", "", rowZBody)
			return operationsPath + "confirm", rowZBody
		},
		"refunded hold": func(c caller) (string, string) {
			c.expect(200, operationsPath+"confirm", "", rowZBody)
			c.expect(200, operationsPath+"refund", "", rowZBody)
			return holdPath, rowZBody
		},
		"released hold": func(c caller) (string, string) {
			c.expect(200, operationsPath+"release", "", rowZBody)
			return holdPath, rowZBody
		},
		"refunded chain of the maximum length": func(c caller) (string, string) {
			holds := strings.Repeat(addFields(rowZBody, `"operation":"hold","linked":true`)+",", client.MaxEventCount-1)
			body := `{"events":[` + holds + addFields(rowZBody, `"operation":"confirm"`) + "]}"
			c.expect(200, requestsPath, "", body, `"state":"sold"`)
			c.expect(200, operationsPath+"refund", "", rowZBody)
			return requestsPath, body
		},
		"sale beside an unlinked release": func(c caller) (string, string) {
			saleBody := strings.Replace(seatsBody, orderID, nextOrderID, 1)
			c.expect(200, holdPath, "", saleBody)
			body := fmt.Sprintf(`{"events":[%s,%s]}`, addFields(addOperationID(saleBody, 1), `"operation":"confirm"`),
				addFields(rowZBody, `"operation":"release"`))
			c.expect(200, requestsPath, "", body, `"state":"sold"`, `"state":"free"`)
			return requestsPath, body
		},
	} {
		for changeName, changes := range map[string][]reservation.Event{
			"aisle": {newRowZLabel(t, 201, "5", true)}, "removed seat": {reservation.NewSetCapacity(1, 0, 201)},
			"removed first seat": {reservation.NewSetCapacity(1, 0, 200)},
			"deleted show": {
				reservation.NewSetSaleState(1, reservation.SaleClosed), reservation.NewDeleteShow(1, true),
			},
		} {
			t.Run(name+", "+changeName, func(t *testing.T) {
				cluster, c := newRowZCluster(t)
				path, body := applyWrite(c)
				applyAsAdmin(t, cluster, changes...)
				for _, node := range []caller{c, newNodeCaller(t, cluster, cluster)} { // Only c has cached labels.
					if status, isRecognized := recognizedStatuses[name]; isRecognized && changeName != "deleted show" {
						node.expect(409, path, "", body, status)
					} else if name == "released hold" && changeName == "aisle" {
						node.expect(409, path, "", body, "reservation_ended")
					} else {
						node.expect(404, path, "", body, "_not_found", `"outcome":"unknown"`)
					}
				}
			})
		}
	}
}

func TestPurchaseOfARemovedSeatByLabelStaysRejected(t *testing.T) {
	const requestsPath = "POST /v1/requests"
	cluster, c := newRowZCluster(t)
	c.expect(200, operationsPath+"release", "", rowZBody)
	applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 200))
	buildPurchase := func(seats string) string {
		seats = strings.Replace(seats, orderID, nextOrderID, 1)
		return addFields(seats, `"operation":"hold","linked":true`) + "," +
			addFields(addOperationID(seats, 1), `"operation":"confirm"`)
	}
	purchase := `{"events":[{"operation":"lookup_availability","show":1,"section_id":0},` +
		buildPurchase(rowZBody) + "]}"
	for range 2 {
		newNodeCaller(t, cluster, cluster).expect(404, requestsPath, "", purchase, "seat_not_found",
			`"outcome":"not_applied"`)
	}
	applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202))
	c = newNodeCaller(t, cluster, cluster)
	c.expect(200, requestsPath, "", purchase, "reservation_ended")
	c.expect(200, requestsPath, "", joinChains(buildPurchase(seatsBody)), "reservation_ended")
	c.expect(200, requestsPath, "", joinChains(buildPurchaseChain(seatsBody, nextOrderID, 2, 1)), `"state":"sold"`)
}

func TestRejectionByLabelIsNotAppliedOnlyWithProof(t *testing.T) {
	const notApplied, unknown = `"outcome":"not_applied"`, `"outcome":"unknown"`
	cluster, c := newRowZCluster(t)
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", true))
	confirm := addFields(addOperationID(rowZBody, 1), `"operation":"confirm"`)
	sendRequest := func(expectedOutcome string, events ...string) {
		t.Helper()
		c.expect(404, "POST /v1/requests", "", `{"events":[`+strings.Join(events, ",")+"]}", expectedOutcome)
	}
	sendRequest(notApplied, addFields(rowZBody, `"operation":"hold","linked":true`), confirm)
	sendRequest(notApplied, confirm, `{"operation":"lookup_availability","show":1,"section_id":0}`)
	sendRequest(unknown, addFields(rowZBody, `"operation":"hold"`), confirm)
	sendRequest(unknown, confirm, addFields(rowZBody, `"operation":"release"`))
	sendRequest(notApplied, `{"operation":"lookup_availability","show":9,"section":"Stalls"}`)
	c.expect(404, operationsPath+"release", "unused key", rowZBody, "seat_not_found", notApplied)
	c.expect(404, holdPath, "", strings.Replace(rowZBody, `"Z"`, `"Y"`, 1), "label_not_found", notApplied)
	c.expect(404, holdPath, "", strings.Replace(seatsBody, `"quantity":2`, `"quantity":64`, 1), "end of row",
		notApplied)
}
