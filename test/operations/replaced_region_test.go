package operations_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// The lost region returns with its old files, after the promoted one has stopped addressing it.
func TestRegionThatIsNoLongerAddressedStopsVoting(t *testing.T) {
	t.Parallel()
	moveReplicas := func(d *deployment, ids []config.NodeID) {
		for _, id := range ids {
			d.changeHost(id)
		}
	}
	for name, forgetReplicas := range map[string]func(*deployment, []config.NodeID){
		"removed": func(d *deployment, _ []config.NodeID) {
			d.runCommand(0, "member", "remove", "0", "1", "2", "--timeout", waitTimeout.String())
		},
		"moved": moveReplicas,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, east := deployRegions(t)
			west := d.cluster.GetNodeIDs()[3:]
			oldClient := admin.NewClient(d.cluster, d.loadCredential("admin"))
			defer oldClient.Close()
			for _, id := range east {
				d.powerOffMachine(id)
			}
			d.runCommand(0, "recover", "--promote-region", "west")
			d.loadCluster()
			forgetReplicas(d, east)
			d.copyFiles(west...)
			for _, id := range west { // They then have no link to an old address.
				d.killNode(id)
				d.startNode(id)
			}
			for _, id := range east {
				d.startNode(id)
			}
			waitUntil(t, func() (err error) {
				for _, id := range east {
					status, statusErr := oldClient.GetStatus(t.Context(), id)
					if statusErr == nil && (status.Replica.IsVerified ||
						!strings.Contains(status.Replica.WaitingReason, "packlog recover has replaced history")) {
						statusErr = fmt.Errorf("%s is %s, expected a replaced history", id, status.Replica.State)
					}
					err = errors.Join(err, statusErr)
				}
				return err
			})
		})
	}
}
