package httpapi

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKeyedRetryHasTheLabelsOfRemovedSeats(t *testing.T) {
	cluster := fakecluster.New(t)
	applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202))
	for offset, seat := range []string{"3", "4"} {
		label, err := reservation.NewSeatLabel("Z", seat)
		require.NoError(t, err)
		applyAsAdmin(t, cluster, reservation.NewSetSeatLabel(1, 0, 200+uint32(offset), label, false))
	}
	c, body := newNodeCaller(t, cluster, cluster), strings.Replace(seatsBody, `"B"`, `"Z"`, 1)
	first := c.expect(200, holdPath, "key", body)
	c.expect(200, "POST /v1/operations/release", "", body)
	newNodeCaller(t, cluster, cluster).expect(200, holdPath, "key", body, first)
	applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 201))
	if retry := newNodeCaller(t, cluster, cluster).expect(200, holdPath, "key", body); retry != first {
		t.Errorf("the retry got %s, expected %s", retry, first)
	}
}

func TestKeyedRetryOutlastsTheDeletionOfALargeShow(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newNodeCaller(t, cluster, cluster)
	first := c.expect(200, holdPath, "key", seatsBody)
	c.expect(200, importPath, "", "section,first_seat,last_seat\nS,1,262144\n")
	for _, show := range []uint32{1, 5} {
		applyAsAdmin(t, cluster, reservation.NewSetSaleState(show, reservation.SaleClosed),
			reservation.NewDeleteShow(show, true))
		for range 1000 { // Each prepare frees about 1,000 labels.
			applyAsAdmin(t, cluster, reservation.NewCreateShow(9, 0))
		}
	}
	newNodeCaller(t, cluster, cluster).expect(200, holdPath, "key", seatsBody, first)
}
