package operations_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// deployRegions returns three voters, and three standbys in the region west.
func deployRegions(t *testing.T, overrides ...string) (d *deployment, east []config.NodeID) {
	d = deployCluster(t, 3, 0, overrides...)
	for range 3 {
		d.changeMembers("add", allocateHost(), "--region", "west")
	}
	for _, id := range d.cluster.GetNodeIDs()[3:] {
		d.provisionMachine(id)
		d.startNode(id)
	}
	d.waitUntilHealthy()
	return d, d.cluster.GetNodeIDs()[:3]
}

// installRegionFirewalls routes the links between the regions through firewalls, until the next copyFiles.
func (d *deployment) installRegionFirewalls() (setBlocked func(bool)) {
	var firewalls []*firewall
	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
		for index, target := range d.cluster.Replicas {
			if target.Region != d.cluster.Replicas[id.Index].Region {
				firewalls = append(firewalls, d.startFirewall(target.PeerAddress, time.Hour))
				d.setPeerAddress(id, index, firewalls[len(firewalls)-1].address)
			}
		}
		d.startNode(id)
	}
	d.waitUntilHealthy()
	return func(isBlocked bool) {
		for _, f := range firewalls {
			f.isBlocked.Store(isBlocked)
		}
	}
}

func (d *deployment) signalNodes(ids []config.NodeID, signal syscall.Signal) {
	for _, id := range ids {
		require.NoError(d.t, d.machines[id].process.Process.Signal(signal))
	}
}

func (d *deployment) connectToReplicas(ids []config.NodeID) *client.Client {
	clientConfig := d.getClientConfig("sales")
	clientConfig.Addresses = nil
	for _, id := range ids {
		clientConfig.Addresses = append(clientConfig.Addresses, d.cluster.Replicas[id.Index].ClientAddress)
	}
	session, err := client.Connect(d.t.Context(), clientConfig)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = session.Shutdown(d.t.Context()) })
	return session
}

func requireHoldStatus(t *testing.T, session *client.Client, seat uint32, expected reservation.Status) {
	t.Helper()
	id, seats := getReservationID(0, seat), reservation.Seats{Show: loadShow, Seat: seat, Quantity: 1}
	result, err := session.Hold(t.Context(), seats, id, id, 3600)
	if errors.Is(err, client.ErrHistoryChanged) {
		result, err = session.Hold(t.Context(), seats, id, id, 3600)
	}
	if result.Status != expected || (err == nil) != expected.IsSuccess() {
		t.Fatalf("the hold of seat %d has status %v and error %v, expected %v", seat, result.Status, err, expected)
	}
}

func (d *deployment) waitUntilCommitIsReplicated() {
	commitOp := d.getStatus().CommitOp
	waitUntil(d.t, func() error {
		for _, report := range d.getStatus().Replicas {
			if report.Status == nil || report.Status.Replica.AppliedOp < commitOp {
				return fmt.Errorf("%s lacks op %d", report.Node, commitOp)
			}
		}
		return nil
	})
}

func (d *deployment) waitUntilFenced(ids []config.NodeID) {
	waitUntil(d.t, func() error {
		reports := d.getStatus().Replicas
		for _, id := range ids {
			status := reports[id.Index].Status
			if status == nil || !strings.Contains(status.Replica.WaitingReason, "packlog tail --lost") {
				return fmt.Errorf("%s is not fenced", id)
			}
		}
		return nil
	})
}

// The steps are those of the runbook "Lost region".
func TestPromotedRegionReplacesAnIsolatedOne(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	_, err := d.connectClient("admin").ApplyAll(t.Context(),
		reservation.NewCreateShow(loadShow, 0), reservation.NewCreateSection(loadShow, 0, 10))
	require.NoError(t, err)
	eastClient, roamingClient := d.connectToReplicas(east), d.connectToReplicas(d.cluster.GetNodeIDs())
	requireHoldStatus(t, roamingClient, 0, reservation.StatusOK)
	keptChanges := d.runCommand(0, "tail")
	d.waitUntilCommitIsReplicated()
	setBlocked(true)
	requireHoldStatus(t, eastClient, 1, reservation.StatusOK)
	promotion := []string{"recover", "--promote-region", "west"}
	requireText(t, d.runCommand(1, "recover", "--promote-region", "south"), `0 replicas in region "south"`)

	d.signalNodes(east, syscall.SIGSTOP)
	output := d.runCommand(0, promotion...)
	requireText(t, output, "the voters [3 4 5] and the learners [0 1 2]")
	requireHoldStatus(t, roamingClient, 1, reservation.StatusSalePaused)
	d.signalNodes(east, syscall.SIGCONT)
	requireHoldStatus(t, eastClient, 2, reservation.StatusOK)
	requireHoldStatus(t, roamingClient, 3, reservation.StatusSalePaused)
	d.waitForStatusText(exitCodeDegraded, "has replaced the history of replica-0, replica-1, replica-2, which")
	requireText(t, d.runCommand(0, promotion...), "no history was begun")
	listCommand := regexp.MustCompile(`tail --from .*`).FindString(output)
	requireText(t, d.runCommand(0, strings.Fields(listCommand)...), `"paused"`)
	d.runCommand(0, "sale", "open", "--show", "1")
	requireHoldStatus(t, roamingClient, 1, reservation.StatusOK)
	requireText(t, d.runCommand(0, "tail"), keptChanges)

	setBlocked(false)
	d.waitUntilFenced(east)
	lostChanges := d.runCommand(0, "tail", "--lost")
	if seats := regexp.MustCompile(`"seat_index":\d+`).FindAllString(lostChanges, -1); fmt.Sprint(seats) !=
		`["seat_index":1 "seat_index":2]` {
		t.Fatalf("expected the holds of the seats 1 and 2 in:\n%s", lostChanges)
	}
	setBlocked(true)
	for _, id := range east {
		d.powerOffMachine(id)
		d.startNode(id)
	}
	requireSameOutput(t, d.runCommand(0, "tail", "--lost"), lostChanges) // It waits for the starting replicas.
	d.waitUntilFenced(east)

	d.loadCluster()
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, id := range east {
		d.killNode(id)
	}
	requireText(t, d.runCommand(1, "tail", "--lost", "--timeout", "1s"), "replicas [0 1 2] do not answer")
	for _, id := range east {
		d.replaceDataDirectory(id, t.TempDir())
		d.startNode(id)
	}
	d.requireVoters(3, 4, 5)
	d.compareStateHashes()
}

func TestPlannedSwitchOfRegionsLosesNothing(t *testing.T) {
	t.Parallel()
	d, _ := deployRegions(t, "replica.replication=fan_out", getArchiveStoresSetting(t.TempDir()))
	waitForUploaderIn := func(expectedRegion string) {
		waitUntil(t, func() error {
			if uploader := d.waitForUploader(); d.cluster.Replicas[uploader.Index].Region != expectedRegion {
				return fmt.Errorf("the uploader is %s, expected one in region %q", uploader, expectedRegion)
			}
			return nil
		})
	}
	load := d.startLoad()
	waitForUploaderIn("")
	d.changeMembers("promote", "3", "4", "5", "--demote", "0,1,2")
	d.requireVoters(3, 4, 5)
	waitForUploaderIn("west")
	load.stopAndVerify()
	for _, report := range d.getStatus().Replicas {
		status := report.Status.Replica
		if expected := report.Node.Index < 3; status.IsStandby != expected || status.StandbyLagSeconds > 0 != expected {
			t.Fatalf("%s has the lag %v, expected a standby: %t", report.Node, status.StandbyLagSeconds, expected)
		}
	}
}

func TestEachAcknowledgedHoldIsKeptOrListedAsLost(t *testing.T) {
	t.Parallel()
	t.Run("serial start", func(t *testing.T) { requireEachHoldKeptOrLost(t, true) })
	t.Run("concurrent start", func(t *testing.T) { requireEachHoldKeptOrLost(t, false) })
}

func requireEachHoldKeptOrLost(t *testing.T, isStartSerial bool) {
	t.Parallel()
	d, east := deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	load := d.startLoad()
	d.waitUntilCommitIsReplicated()
	setBlocked(true)
	load.waitForProgress()
	d.signalNodes(east, syscall.SIGSTOP)
	for _, id := range east {
		d.powerOffMachine(id)
	}
	load.isStopping.Store(true)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.loadCluster()
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for index, id := range east {
		d.startNode(id)
		if isStartSerial {
			d.waitUntilFenced(east[:index+1])
		}
	}
	d.waitUntilFenced(east)
	if isStartSerial { // Started together, they may verify each other before they hear of the fork.
		requireText(t, d.runCommand(1, "tail", "--lost"), "only with --no-old-disk")
	}
	changes := d.runCommand(0, "tail") + d.runCommand(0, "tail", "--lost", "--no-old-disk")
	for section := range loadClientCount {
		for seat := range load.acknowledgedCount[section].Load() {
			text := fmt.Sprintf(`"section_id":%d,"seat_index":%d,"state":"held"`, section, seat)
			if count := strings.Count(changes, text); count != 1 {
				t.Fatalf("both lists have %d changes with %s, expected 1", count, text)
			}
		}
	}
}

func TestPrimaryRejectsTheCatalogEditOfAnotherHistory(t *testing.T) {
	t.Parallel()
	d, otherID := deployCluster(t, 3, 0), wire.HistoryID{1}
	adminClient := admin.NewClient(d.cluster, d.loadCredential("admin"))
	defer adminClient.Close()
	edit := &catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: catalog.OpRange{FirstOp: 1, LastOp: 1}}}
	err := adminClient.ProposeReplicaEdit(t.Context(), otherID, edit)
	requireText(t, fmt.Sprint(err), "the edit is for history "+otherID.String())
}
