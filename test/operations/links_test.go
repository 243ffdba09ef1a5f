package operations_test

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func (d *deployment) startAllNodes() {
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.runCommand(0, "bootstrap")
	d.waitUntilHealthy()
}

func (d *deployment) createSeats() {
	d.runCommand(0, "inventory", "create-show", "--show", "1")
	d.runCommand(0, "inventory", "create-section", "--show", "1", "--section-id", "0", "--capacity", "100")
}

func (d *deployment) holdSeat(seatIndex int, flags ...string) string {
	d.t.Helper()
	arguments := []string{"hold", "--show", "1", "--section-id", "0", "--seat-index", strconv.Itoa(seatIndex)}
	return d.runCommand(0, append(arguments, flags...)...)
}

func (f *firewall) waitForFlowCount(t *testing.T, expected int) {
	t.Helper()
	waitUntil(t, func() error {
		if count := len(f.getFlows()); count != expected {
			return fmt.Errorf("%s has %d flows, expected %d", f.address, count, expected)
		}
		return nil
	})
}

func TestServiceSurvivesAnIdlePeriodBehindAFirewall(t *testing.T) {
	t.Parallel()
	const idleTimeout = 1500 * time.Millisecond
	d := initializeCluster(t, 3, 1)
	d.installFirewalls(idleTimeout)
	d.startAllNodes()
	d.createSeats()
	time.Sleep(2 * idleTimeout) // The idle period is the fault.
	d.holdSeat(1)
	d.waitUntilHealthy()
}

// A firewall that restarts forgets some flows. The others to the same peer keep working.
func TestEachForgottenFlowIsReplaced(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 1)
	firewalls := d.installFirewalls(time.Hour)
	d.startAllNodes()
	d.createSeats()
	for parity := range 2 {
		for _, nodeFirewalls := range firewalls {
			for _, f := range nodeFirewalls {
				for index, flow := range f.getFlows() {
					flow.isForgotten.Store(index%2 == parity)
				}
			}
		}
		waitUntil(t, func() error {
			for id, nodeFirewalls := range firewalls {
				for index, f := range nodeFirewalls {
					if slices.ContainsFunc(f.getFlows(), func(flow *flow) bool { return flow.isForgotten.Load() }) {
						return fmt.Errorf("%s keeps a dead link to replica %d", id, index)
					}
				}
			}
			return nil
		})
		d.holdSeat(parity)
	}
}

func TestLinksToAnOldAddressClose(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 1)
	firewalls := d.installFirewalls(time.Hour)
	d.startAllNodes()
	for _, id := range []config.NodeID{config.NewReplicaID(1), config.NewGatewayID(0)} {
		d.setPeerAddress(id, 0, d.cluster.Replicas[0].PeerAddress)
		firewalls[id][0].waitForFlowCount(t, 0)
	}
	d.waitUntilHealthy()
}

func TestGatewayServesWhileItIsCutFromEachSuccessivePrimary(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 1)
	firewalls := d.installFirewalls(time.Hour)[config.NewGatewayID(0)]
	d.startAllNodes()
	d.createSeats()
	for cutCount := range 5 {
		primary := d.waitForPrimary()[0]
		for index, f := range firewalls {
			f.isBlocked.Store(index == primary.Index)
		}
		d.holdSeat(cutCount, "--addresses", d.cluster.Gateways[0].ClientAddress, "--credential",
			d.getCredentialPath("sales"))
		d.runCommand(0, "transfer-primary")
	}
}

func TestPrimaryThatLosesLargePacketsIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 1)
	firewalls := d.installFirewalls(time.Hour)
	d.startAllNodes()
	d.createSeats()
	session, primary := d.connectClient("sales"), d.waitForPrimary()[0]
	firewalls[config.NewGatewayID(0)][primary.Index].dropsLargePackets.Store(true)
	if status := d.getStatus(); status.Health == admin.HealthOK && *status.Primary == primary {
		t.Errorf("the cluster is %s, although large packs of the gateway do not reach %s", status.Health, primary)
	}
	for _, nodeFirewalls := range firewalls {
		nodeFirewalls[primary.Index].dropsLargePackets.Store(true)
	}
	var calls []*client.Call
	for range 32 {
		var events []reservation.Event
		for range client.MaxEventCount {
			seats := reservation.Seats{Show: 1, Quantity: 1}
			events = append(events, reservation.NewHold(seats, reservation.NewID(), reservation.NewID(), 60))
		}
		calls = append(calls, session.SubmitAsync(t.Context(), events...))
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(t, err)
	}
}

func TestFailureTimeoutAboveTwoSecondsIsHonored(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 1, "replica.failure_timeout=30s")
	// A primary with twice the latency of a backup transfers its role, whatever failure_timeout is. A common delay
	// between the replicas keeps the scheduling delays of a busy machine below that ratio.
	for id, firewalls := range d.installFirewalls(time.Hour) {
		for _, f := range firewalls {
			if id.Kind == config.KindReplica {
				f.packetDelay.Store(int64(100 * time.Millisecond))
			}
		}
	}
	d.startAllNodes()
	load := d.startLoad()
	ids, view := d.waitForPrimary(), d.getStatus().View
	// Each pause exceeds the timeouts of the links at the default failure_timeout.
	for _, pausedIDs := range [][]config.NodeID{ids[:1], ids[1:]} {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, id := range pausedIDs {
				require.NoError(t, d.machines[id].process.Process.Signal(signal))
			}
			if signal == syscall.SIGSTOP {
				time.Sleep(4 * time.Second)
			}
		}
		load.waitForProgress()
	}
	if actual := d.getStatus().View; actual != view {
		t.Errorf("the view is %d, expected %d", actual, view)
	}
	load.stopAndVerify()
}

// listenOutsideEphemeralRange takes a port that the kernel gives to no outgoing connection once it is closed.
func listenOutsideEphemeralRange(host string) (listener net.Listener, err error) {
	const firstPort, portCount, attemptCount = 2000, 4000, 100
	for attempt := range attemptCount {
		port := firstPort + (os.Getpid()*attemptCount+attempt)%portCount
		if listener, err = net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port))); err == nil {
			break
		}
	}
	return listener, err
}

func TestIPv6AddressesWithAnIPv4WildcardListenHost(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	var reservations []net.Listener
	for index := range d.cluster.Replicas {
		node := &d.cluster.Replicas[index]
		node.ListenHost = "0.0.0.0"
		for _, address := range []*string{&node.PeerAddress, &node.ClientAddress, &node.AdminAddress,
			&node.HTTPAddress} {
			listener, err := listenOutsideEphemeralRange("::1")
			require.Prerequisite(t, "an IPv6 loopback address", err)
			*address, reservations = listener.Addr().String(), append(reservations, listener)
		}
	}
	require.NoError(t, d.cluster.Save(d.getConfigPath()))
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, listener := range reservations {
		require.NoError(t, listener.Close())
	}
	d.startAllNodes()
	d.createSeats()
	d.holdSeat(1)
}
