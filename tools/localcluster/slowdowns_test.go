package localcluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/samplevenue"
	"github.com/palomar-seats/packlog/reservation"
)

// holdOrReuseSeat is holdSeat until most of the section is held. It then holds and releases seat 0.
func (f *fixture) holdOrReuseSeat() {
	const maxHeldCount = 500
	if f.heldCount < maxHeldCount {
		f.holdSeat()
		return
	}
	id, seats := reservation.NewID(), reservation.Seats{Show: samplevenue.Show, Quantity: 1}
	_, err := f.session.ApplyAll(f.ctx, reservation.NewHold(seats, id, id, 0), reservation.NewRelease(seats, id))
	require.NoError(f.t, err)
}

func TestSlowPrimaryLosesItsRole(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*Cluster, config.NodeID) error{
		"network": func(c *Cluster, id config.NodeID) error { return c.DelayOutput(200*time.Millisecond, id) },
		"disk":    func(c *Cluster, id config.NodeID) error { return c.DelaySyncs(500*time.Millisecond, id) },
		"CPU": func(c *Cluster, id config.NodeID) error {
			return c.Stutter(250*time.Millisecond, 350*time.Millisecond, id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// No slowdown reaches this timeout, so only a hand-over can move the role.
			overrides := []string{"replica.failure_timeout=10s"}
			f := startFixture(t, Options{GatewayCount: 1, HasSlowDisks: true, Overrides: overrides})
			slowID := config.NewReplicaID(f.waitForPrimary())
			require.NoError(t, slowDown(f.Cluster, slowID))
			require.NoError(t, admin.RetryUntilSuccess(f.ctx, func() error {
				f.holdOrReuseSeat()
				if f.waitForPrimary() == slowID.Index {
					return fmt.Errorf("%s is still the primary", slowID)
				}
				return nil
			}))
			require.NoError(t, f.ClearSlowdowns(slowID))
			f.holdSeat()
			f.verifyState()
		})
	}
}
