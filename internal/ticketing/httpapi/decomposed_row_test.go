package httpapi

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestSeatRangeFromADecomposedRowStaysInItsRow(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, importPath, "", "section,row,first_seat,last_seat\nS,"+decomposedName+",1,3\nS,Z,4,5")
	const hold = `{"show":5,"section":"S","row":"` + decomposedName + `","reservation_id":"` + nextOrderID + `",`
	c.expect(404, holdPath, "", hold+`"seat":"3","quantity":2}`, "seat_not_found")
	c.expect(200, holdPath, "", hold+`"seat":"1","quantity":3}`)
}
