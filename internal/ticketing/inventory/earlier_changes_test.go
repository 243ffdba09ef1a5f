package inventory

import (
	"bytes"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugChangeOfRulesVersion3LacksItsOperationID(t *testing.T) {
	findMissingID := func(version wire.RulesVersion) error {
		h, seats := newVenueWithRules(t, version), selectSeats(seatedSection, 0, 1)
		operationID := reservation.ID([]byte("the operation ID"))
		h.expectOK(newHold(seats, alice), reservation.NewConfirm(seats, alice).WithOperationID(operationID))
		if !bytes.Contains(sliceview.Convert[byte](h.machine.changes), operationID[:]) {
			return errors.New("no change has the operation ID of the confirmation")
		}
		return nil
	}
	require.NoError(t, findMissingID(wire.LatestRulesVersion))
	knownbug.ExpectFailure(t, findMissingID(wire.RulesVersion3))
}
