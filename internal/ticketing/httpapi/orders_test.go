package httpapi

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestOperationsOnAWholeReservation(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	const path, order = "POST /v1/operations/", `{"reservation_id":"` + orderID + `"`
	c.expect(200, holdPath, "", seatsBody)
	c.expect(200, holdPath, "", order+`,"show":1,"section":"Lawn","seat_index":0}`)
	c.expect(200, path+"extend_reservation", "", order+`,"timeout_seconds":3600}`, `"quantity":3`, `"expires_at"`)
	c.expect(400, path+"confirm_reservation", "", order+`,"quantity":1}`, "does not take quantity")
	c.expect(200, path+"confirm_reservation", "", order+`}`, `"status":"ok","quantity":3,"state":"sold"`)
	c.expect(409, path+"release_reservation", "", order+`}`, "already_confirmed")
	c.expect(200, path+"set_sale_state", "", `{"show":1,"sale_state":"cancelled"}`)
	c.expect(400, path+"create_show", "", `{"show":2,"sale_state":"cancelled"}`, "expected open or paused")
	c.expect(409, holdPath, "", order+`,"show":1,"section":"Lawn","seat_index":1}`, "show_cancelled")
	c.expect(404, path+"refund_reservation", "", order+`,"show":0}`, "reservation_not_found")
	c.expect(200, path+"refund_reservation", "", order+`,"show":1}`, `"show":1,"quantity":3,"state":"free"`)
}
