package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestEndedHoldsStayEndedThroughEachInterfaceAndARestart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.createSeats()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	order, cancelledOrder := reservation.NewID(), reservation.NewID()
	runCommand := func(exitCode int, id reservation.ID, arguments string) string {
		return d.runCommand(exitCode, append(strings.Fields(arguments), "--reservation", id.String())...)
	}
	postOperation := func(statusCode int, operation, fields string) string {
		body := fmt.Sprintf(`{"reservation_id":"%v","show":1,%s}`, order, fields)
		return d.callHTTP(statusCode, "sales", "POST /v1/operations/"+operation, body)
	}
	const hold, seatFields = "hold --show 1 --section-id 0 --seat-index 0", `"section_id":0,"seat_index":0`
	cancellation := "release --operation-id " + reservation.NewID().String()
	runCommand(0, order, hold)
	runCommand(0, order, "release")
	requireText(t, runCommand(0, cancelledOrder, cancellation+" --json"), `"status":"ok"`)

	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	requireText(t, runCommand(2, cancelledOrder, hold), "reservation_ended")
	requireText(t, runCommand(0, cancelledOrder, cancellation), "already_applied")
	requireText(t, postOperation(409, "hold", seatFields), "reservation_ended")
	runCommand(0, order, hold+" --attempt 1")
	requireText(t, postOperation(200, "hold", seatFields+`,"attempt":1`), "repeated")
	requireText(t, runCommand(2, order, "release"), "operation_id_required")
	requireText(t, postOperation(404, "release_reservation", `"expired_only":true`), "reservation_not_found")
	runCommand(0, order, "confirm")
	d.compareStateHashes()
}

func TestRejectedPurchaseOutlastsARestart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.createSeats()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	owner, buyer := reservation.NewID(), reservation.NewID()
	describeSeat := func(id reservation.ID) string {
		return fmt.Sprintf(`"reservation_id":"%v","show":1,"section_id":0,"seat_index":0`, id)
	}
	postOperation := func(operation string, id reservation.ID) {
		d.callHTTP(200, "sales", "POST /v1/operations/"+operation, "{"+describeSeat(id)+"}")
	}
	postPurchase := func(attempt int) string {
		return d.callHTTP(200, "sales", "POST /v1/requests", fmt.Sprintf(`{"events":[
			{"operation":"hold",%s,"attempt":%d,"linked":true},{"operation":"confirm",%[1]s,"operation_id":"%[3]v"}]}`,
			describeSeat(buyer), attempt, buyer))
	}
	postOperation("hold", owner)
	requireText(t, postPurchase(0), "seat_held")
	postOperation("release", owner)

	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	requireText(t, postPurchase(0), "reservation_ended")
	requireText(t, postPurchase(1), `"state":"sold"`)
	d.compareStateHashes()
}
