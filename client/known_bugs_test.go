package client_test

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugAlreadyAppliedIsAnErrorInGo(t *testing.T) {
	connected := connect(t, client.Config{}, fakecluster.New(t).StartGateway(t, fakecluster.GatewayOptions{}))
	seats, order := getSeats(0, 1), reservation.NewID()
	_, err := connected.Hold(t.Context(), seats, order, order, 600)
	require.NoError(t, err)
	release := reservation.NewRelease(seats, order).WithOperationID(reservation.NewID())
	_, err = connected.Apply(t.Context(), release)
	require.NoError(t, err)
	result, violation := connected.Apply(t.Context(), release)
	if result.Status != reservation.StatusAlreadyApplied {
		t.Fatalf("the redelivery has status %s and error %v, expected already_applied", result.Status, violation)
	}
	knownbug.ExpectFailure(t, violation)
}
