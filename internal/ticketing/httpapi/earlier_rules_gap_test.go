package httpapi

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestQuantityCrossesNoAisleUnderRulesVersion1(t *testing.T) {
	cluster := fakecluster.NewWithRules(t, wire.RulesVersion1)
	applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 203))
	for offset, seat := range []string{"1", "3", "21"} {
		label, err := reservation.NewSeatLabel("Z", seat)
		require.NoError(t, err)
		applyAsAdmin(t, cluster, reservation.NewSetSeatLabel(1, 0, 200+uint32(offset), label, seat != "3"))
	}
	body := strings.Replace(seatsBody, `"B"`, `"Z"`, 1)
	newCaller(t, cluster).expect(404, holdPath, "", body, "seat_not_found")
	c := newNodeCaller(t, cluster, cluster)
	c.expect(404, holdPath, "", body, "seat_not_found")
	c.expect(200, holdPath, "", strings.Replace(body, `"3"`, `"1"`, 1))
}
