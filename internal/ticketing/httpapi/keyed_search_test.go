package httpapi

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// A node of release 0.3 submits a search without checking its sections.
func TestKeyedSearchWithAMissingSectionReturnsItsFirstResult(t *testing.T) {
	id, err := reservation.ParseID(orderID)
	require.NoError(t, err)
	events := append(reservation.NewHoldBestAvailableInSections(1, []uint32{900, 0}, 2, id, reservation.ID{}, 0),
		reservation.NewConfirmReservation(id))
	idField := `"reservation_id":"` + orderID + `"`
	search := `{"operation":"hold_best_available","show":1,"section_ids":[900,0],"quantity":2,` + idField + `}`
	for _, test := range []struct {
		path, body    string
		eventCount    int
		expectedState string
	}{
		{"POST /v1/operations/hold_best_available", search, 2, "held"},
		{"POST /v1/requests", `{"events":[` + search + `,{"operation":"confirm_reservation",` + idField + `}]}`,
			3, "sold"},
	} {
		t.Run(test.expectedState, func(t *testing.T) {
			cluster := fakecluster.New(t)
			batch := multibatch.NewKeyedBatch("anonymous", "key", eventview.ViewEventBytes(events[:test.eventCount]))
			batch.Privileged = true
			cluster.Execute(batch)

			c, otherBody := newNodeCaller(t, cluster, cluster), strings.ReplaceAll(test.body, orderID, nextOrderID)
			c.expect(200, test.path, "key", test.body, `"status":"ok"`, `"state":"`+test.expectedState+`"`)
			c.expect(422, test.path, "key", otherBody)
			c.expect(404, test.path, "new key", otherBody, "section_not_found", "not_applied")
			c.expect(404, "GET /v1/reservations/"+nextOrderID, "", "")
		})
	}
}
