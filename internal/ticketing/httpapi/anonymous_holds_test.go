package httpapi

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestNewShowWithACustomerLimitRefusesAnonymousHolds(t *testing.T) {
	const (
		importPath, manifest = "POST /v1/shows/2/manifest", "section,capacity\nPit,10\n"
		hold                 = `{"show":2,"section":"Pit","seat_index":0,"reservation_id":"` + orderID + `"}`
	)
	c := newCaller(t, fakecluster.New(t))
	c.expect(400, importPath+"?allow_anonymous=true", "", manifest, "allow_anonymous needs customer_limit")
	c.expect(200, importPath+"?customer_limit=2", "", manifest)
	c.expect(409, holdPath, "", hold, "customer_id_required")
	c.expect(200, "GET /v1/shows/2", "", "", `"requires_customer_id":true`)
	c.expect(200, importPath+"?customer_limit=2&allow_anonymous=true", "", manifest)
	c.expect(200, holdPath, "", hold)
	c.expect(200, operationsPath+"set_customer_limit", "", `{"show":2,"customer_limit":2,"allow_anonymous":false}`)
	c.expect(409, holdPath, "", strings.Replace(hold, orderID, nextOrderID, 1), "customer_id_required")
}
