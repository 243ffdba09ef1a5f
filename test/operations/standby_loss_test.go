package operations_test

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestLostStandbyRegionStopsNoSale(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	d.createTenSeats()
	for _, id := range d.cluster.GetNodeIDs()[3:] {
		d.killNode(id)
	}
	for _, id := range east { // The new processes have never heard a standby.
		d.killNode(id)
		d.startNode(id)
	}
	requireHoldStatus(t, d.connectToReplicas(east), 0, reservation.StatusOK)
}
