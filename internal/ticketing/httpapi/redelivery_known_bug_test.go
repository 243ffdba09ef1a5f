package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugRetryByLabelIsDeniedAfterANewAisle(t *testing.T) {
	const requestsPath = "POST /v1/requests"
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
		for changeName, change := range map[string]reservation.Event{
			"aisle": newRowZLabel(t, 201, "5", true), "removed seat": reservation.NewSetCapacity(1, 0, 201),
		} {
			t.Run(name+", "+changeName, func(t *testing.T) {
				cluster, c := newRowZCluster(t)
				path, body := applyWrite(c)
				applyAsAdmin(t, cluster, change)
				var violation error
				response := c.send(path, "", body)
				if text := response.Body.String(); response.Code == http.StatusNotFound &&
					strings.Contains(text, "seat_not_found") && strings.Contains(text, "not_applied") {
					violation = fmt.Errorf("the retry of an applied write got 404 %s", text)
				}
				knownbug.ExpectFailure(t, violation)
			})
		}
	}
}
