package operations_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// deployReplacedRegion promotes west and pauses it, while east serves on. earlierPath is the cluster file from before.
func deployReplacedRegion(t *testing.T) (d *deployment, earlierPath string) {
	d, east := deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	d.createSeats()
	d.waitUntilCommitIsReplicated()
	earlierPath = filepath.Join(filepath.Dir(d.getConfigPath()), "earlier-"+config.FileName)
	require.NoError(t, d.cluster.Save(earlierPath))
	setBlocked(true)
	d.signalNodes(east, syscall.SIGSTOP)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.signalNodes(east, syscall.SIGCONT)
	d.signalNodes(d.cluster.GetNodeIDs()[3:], syscall.SIGSTOP)
	return d, earlierPath
}

func TestKnownBugNewProcessReadsTheFeedOfAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	var violation error
	output, exitCode := runPacklog(t, d.directory, "tail", "--config", earlierPath, "--timeout", waitTimeout.String())
	if exitCode == 0 && !strings.Contains(output, "set_sale_state") {
		violation = errors.New("tail succeeds without the pause with which the new history has begun: " + output)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugNewProcessWritesToAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	var violation error
	if _, exitCode := runPacklog(t, d.directory, "hold", "--config", earlierPath, "--timeout", waitTimeout.String(),
		"--show", "1", "--section-id", "0", "--seat-index", "0"); exitCode == 0 {
		violation = errors.New("the replaced region acknowledges the hold of a new process")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugListThroughANodeOfTheFourthReleaseRepeatsASeat(t *testing.T) {
	t.Parallel()
	d, upgraded := deployReleasedCluster(t, fourthReleaseCommit, 3, 1), config.NewReplicaID(0)
	d.terminateNode(upgraded)
	uninstallRelease(t, d.machines[upgraded].directory)
	d.startNode(upgraded)
	d.waitUntilHealthy()
	d.createSeats()
	sales, customer := d.connectClient("sales"), reservation.NewID()
	orders := []reservation.ID{reservation.NewID(), reservation.NewID()}
	selectSeat := func(index int) reservation.Seats {
		return reservation.Seats{Show: 1, Seat: uint32(index), Quantity: 1}
	}
	_, err := sales.ApplyAll(t.Context(), reservation.NewHold(selectSeat(0), orders[0], customer, 600),
		reservation.NewHold(selectSeat(1), orders[1], customer, 600))
	require.NoError(t, err)
	const listRoute = "GET /v1/shows/1/reservations?limit=1"
	var firstPage struct {
		Reservations []struct {
			ID reservation.ID `json:"reservation_id"`
		} `json:"reservations"`
		NextCursor string `json:"next_cursor"`
	}
	require.NoError(t, json.Unmarshal([]byte(d.callHTTP(http.StatusOK, "admin", listRoute, "")), &firstPage))
	listed := slices.Index(orders, firstPage.Reservations[0].ID)
	_, err = sales.ApplyAll(t.Context(), reservation.NewRelease(selectSeat(listed), orders[listed]),
		reservation.NewHold(selectSeat(listed), orders[1-listed], customer, 600))
	require.NoError(t, err)
	var violation error
	secondPage := d.callHTTP(http.StatusOK, "admin", listRoute+"&cursor="+firstPage.NextCursor, "")
	if strings.Contains(secondPage, fmt.Sprintf(`"seat_index":%d`, listed)) {
		violation = fmt.Errorf("both pages have seat %d", listed)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugNodeRevertedToTheFourthReleaseAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	d, reverted := deployReleasedCluster(t, fourthReleaseCommit, 3, 0), config.NewReplicaID(0)
	header := d.getBearerHeader("sales")
	uninstallRelease(t, d.directory)
	for _, id := range d.cluster.GetNodeIDs()[:2] {
		d.terminateNode(id)
		uninstallRelease(t, d.machines[id].directory)
		d.startNode(id)
		d.waitUntilHealthy()
	}
	d.runCommand(0, "credentials", "revoke", "sales")
	d.waitForStatusCode(http.StatusUnauthorized, header, reverted)
	d.terminateNode(reverted)
	installRelease(t, d.machines[reverted].directory, fourthReleaseCommit)
	d.startNode(reverted)
	waitUntil(t, func() error {
		if d.getStatus().Replicas[reverted.Index].Status == nil {
			return errors.New("the reverted replica has no status")
		}
		return nil
	})
	var violation error
	if code := d.getStatusCode(reverted, header); code != http.StatusUnauthorized {
		violation = fmt.Errorf("the revoked token gets status %d, expected 401", code)
	}
	knownbug.ExpectFailure(t, violation)
}
