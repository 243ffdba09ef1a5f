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
