package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const operationsPath = "POST /v1/operations/"

// rowZBody names seats 3 and 5 of row Z, which have the indexes 200 and 201.
var rowZBody = strings.Replace(seatsBody, `"B"`, `"Z"`, 1)

func addFields(body, format string, arguments ...any) string {
	return strings.Replace(body, "{", "{"+fmt.Sprintf(format, arguments...)+",", 1)
}

func addOperationID(body string, number int) string {
	return addFields(body, `"operation_id":"%032x"`, number)
}

func newRowZLabel(t *testing.T, index uint32, seat string, hasGap bool) reservation.Event {
	label, err := reservation.NewSeatLabel("Z", seat)
	require.NoError(t, err)
	return reservation.NewSetSeatLabel(1, 0, index, label, hasGap)
}

// newRowZCluster has a hold of rowZBody.
func newRowZCluster(t *testing.T) (*fakecluster.Cluster, caller) {
	cluster := fakecluster.New(t)
	applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202), newRowZLabel(t, 200, "3", true),
		newRowZLabel(t, 201, "5", false))
	c := newNodeCaller(t, cluster, cluster)
	c.expect(200, holdPath, "", rowZBody)
	return cluster, c
}

func TestRedeliveryByLabelIsRecognizedAfterItsSeatsHaveChanged(t *testing.T) {
	for name, changes := range map[string][]reservation.Event{
		"aisle":    {newRowZLabel(t, 201, "5", true)},
		"one seat": {reservation.NewSetCapacity(1, 0, 201)}, "both seats": {reservation.NewSetCapacity(1, 0, 200)},
		"deletion": {reservation.NewSetSaleState(1, reservation.SaleClosed), reservation.NewDeleteShow(1, true)},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := newRowZCluster(t)
			exchange := fmt.Sprintf(`{"events":[{"operation":"refund_reservation","reservation_id":"%s",`+
				`"operation_id":"%032x","linked":true},%s,%s]}`, orderID, 2,
				addFields(rowZBody, `"operation":"hold","linked":true`), addFields(rowZBody, `"operation":"confirm"`))
			c.expect(200, operationsPath+"confirm", "", addOperationID(rowZBody, 1))
			c.expect(200, "POST /v1/requests", "", exchange, `"state":"sold"`)
			c.expect(200, operationsPath+"refund", "", addOperationID(rowZBody, 3))
			applyAsAdmin(t, cluster, changes...)

			for _, node := range []caller{c, newNodeCaller(t, cluster, cluster)} {
				node.expect(200, operationsPath+"confirm", "", addOperationID(rowZBody, 1), "already_applied")
				node.expect(200, "POST /v1/requests", "", exchange, "already_applied")
				node.expect(200, operationsPath+"refund", "new key", addOperationID(rowZBody, 3), "already_applied")
				node.expect(404, operationsPath+"refund", "", addOperationID(rowZBody, 4), "not_applied")
				node.expect(404, "POST /v1/requests", "", strings.Replace(exchange, `02","linked`, `04","linked`, 1))
				node.expect(404, "POST /v1/requests", "", fmt.Sprintf(`{"events":[%s,%s]}`,
					addFields(addOperationID(rowZBody, 3), `"operation":"refund"`),
					addFields(strings.Replace(rowZBody, orderID, nextOrderID, 1), `"operation":"hold"`)))
			}
		})
	}
}

func TestRedeliveryWithoutItsLabelsIsNeverReportedAsNotApplied(t *testing.T) {
	cluster, c := newRowZCluster(t)
	c.expect(200, operationsPath+"confirm", "", addOperationID(rowZBody, 1))
	deleteSampleShow(t, cluster)
	// This node cannot read a replica's state, so it finds no label.
	newCaller(t, cluster).expect(410, operationsPath+"confirm", "", addOperationID(rowZBody, 1),
		"first_result_unavailable", `"outcome":"unknown"`)
}

func TestRetryByLabelIsRepeatedAfterANewAisle(t *testing.T) {
	cluster, c := newRowZCluster(t)
	transfer := addFields(rowZBody, `"target_reservation_id":"%s","customer_id":"%[1]s"`, nextOrderID)
	for _, step := range []struct{ operation, body string }{
		{"hold", rowZBody}, {"confirm", rowZBody}, {"transfer", transfer},
	} {
		if step.operation != "hold" {
			c.expect(404, operationsPath+step.operation, "", step.body, "seat_not_found")
			applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", false))
			c.expect(200, operationsPath+step.operation, "", step.body, `"status":"ok"`)
		}
		applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", true))
		c.expect(200, operationsPath+step.operation, "", step.body, `"status":"repeated"`)
	}
	c.expect(409, holdPath, "", rowZBody, "reservation_ended")
}

// A hold in another show revives the reservation, so reservation_ended does not exempt a range from its check.
func TestHoldByLabelOfAnEndedReservationCrossesNoAisle(t *testing.T) {
	cluster, c := newRowZCluster(t)
	c.expect(200, operationsPath+"confirm", "", rowZBody)
	c.expect(200, operationsPath+"refund", "", rowZBody)
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", true), reservation.NewCreateShow(77, 0),
		reservation.NewCreateSection(77, 0, 10))
	otherHold := `{"operation":"hold","show":77,"section_id":0,"seat_index":0,"reservation_id":"` + orderID + `"}`
	c.expect(404, "POST /v1/requests", "",
		`{"events":[`+otherHold+","+addFields(rowZBody, `"operation":"hold"`)+"]}", "seat_not_found")
}

func TestExtensionAndBlockByLabelAreRepeatedAfterANewAisle(t *testing.T) {
	cluster, c := newRowZCluster(t)
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", true))
	c.expect(200, operationsPath+"extend", "", addFields(rowZBody, `"timeout_seconds":1`), `"status":"repeated"`)
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", false))
	c.expect(200, operationsPath+"release", "", rowZBody)
	const body = `{"show":1,"section_id":0,"row":"Z","seat":"3","quantity":2}`
	c.expect(200, operationsPath+"block", "", body, `"status":"ok"`)
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", true))
	c.expect(200, operationsPath+"block", "", body, `"status":"repeated"`)
	c.expect(404, operationsPath+"unblock", "", body, "seat_not_found")
}
