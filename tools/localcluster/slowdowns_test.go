package localcluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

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
				f.holdSeat()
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
