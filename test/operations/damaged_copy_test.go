package operations_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// stateMappingPattern matches the mappings without reserved swap space, which are the arrays of the state.
var stateMappingPattern = regexp.MustCompile(`(?m)^(\w+)-\w+ rw-p.*\n(?:[A-UW-Z].*\n)*VmFlags:.* nr `)

// replaceInState overwrites original in each block of the state of a running replica.
func (d *deployment) replaceInState(id config.NodeID, original, replacement []byte) {
	directory := fmt.Sprint("/proc/", d.machines[id].process.Process.Pid)
	mappings, err := os.ReadFile(directory + "/smaps")
	require.NoError(d.t, err)
	memory, err := os.OpenFile(directory+"/mem", os.O_RDWR, 0)
	require.NoError(d.t, err)
	defer memory.Close()
	const blockSize, pageSize, isPresentBit = 2 << 20, 4096, 0x80
	pageMap, err := os.Open(directory + "/pagemap")
	require.NoError(d.t, err)
	defer pageMap.Close()
	block, entry, isReplaced := make([]byte, blockSize), make([]byte, 8), false
	for _, match := range stateMappingPattern.FindAll(mappings, -1) {
		var start, end int64
		_, err := fmt.Sscanf(string(match), "%x-%x", &start, &end)
		require.NoError(d.t, err)
		for address := start; address < end; address += blockSize {
			if _, err := pageMap.ReadAt(entry, address/pageSize*8); err != nil || entry[7]&isPresentBit == 0 {
				continue
			}
			size, _ := memory.ReadAt(block[:min(blockSize, end-address)], address)
			if offset := bytes.Index(block[:size], original); offset >= 0 {
				_, err := memory.WriteAt(replacement, address+int64(offset))
				require.NoError(d.t, err)
				isReplaced = true
			}
		}
	}
	if !isReplaced {
		d.t.Fatalf("the state of %s lacks %x", id, original)
	}
}

// copyDamagedState returns a cluster of 0.4 whose replica 0 has the damaged ID in place of customer. Replica 2 has
// copied its checkpoint. The intact replica 1 and the gateway are stopped.
func copyDamagedState(t *testing.T) (d *deployment, customer, damaged reservation.ID) {
	d = deployReleasedCluster(t, fourthReleaseCommit, 3, 1, "retention_bytes=1MiB",
		"replica.checkpoint_interval_bytes=256KiB")
	ids, manifestPath := d.getReplicaIDs(), filepath.Join(t.TempDir(), "venue.csv")
	manifest := []byte("section,row,first_seat,last_seat\n")
	for row := range 600 {
		manifest = fmt.Appendf(manifest, "S,%d,1,100\n", row+1)
	}
	require.NoError(t, os.WriteFile(manifestPath, manifest, 0o600))
	d.createSeats()
	d.killNode(ids[2])
	for show := 2; show < 10; show++ {
		d.runCommand(0, "import", manifestPath, "--show", strconv.Itoa(show))
	}
	customer = reservation.NewID()
	damaged = customer
	damaged[9] ^= 1
	d.holdSeat(0, "--customer", customer.String(), "--hold-timeout", "1h")
	commitOp := d.getStatus().CommitOp
	waitUntil(t, func() error {
		if status := d.getStatus().Replicas[0].Status; status == nil || status.Replica.AppliedOp < commitOp {
			return fmt.Errorf("%s lacks op %d", ids[0], commitOp)
		}
		return nil
	})
	d.replaceInState(ids[0], customer[:], damaged[:])
	d.holdSeat(1) // It adds the damaged chunk to the next checkpoint, whose mismatch ends the import.
	runPacklog(t, d.directory, "import", manifestPath, "--show", "10", "--config", d.getConfigPath(), "--timeout", "3s")
	d.waitForStatusText(exitCodeUnavailable, "No majority of the replicas agrees")
	// The gateway would resend the rest of the import, and so decide by chance whether the logs keep the next ops of
	// replica 1. Each of the two cases has its test.
	d.killNode(d.cluster.GetNodeIDs()[3])
	d.killNode(ids[1])
	d.startNode(ids[2])
	d.waitForLogText(ids[2], "fetching a checkpoint")
	waitUntil(t, func() error {
		if status := d.getStatus().Replicas[2].Status; status == nil || status.Replica.CheckpointOp <= commitOp {
			return fmt.Errorf("%s has no checkpoint after op %d", ids[2], commitOp)
		}
		return nil
	})
	return d, customer, damaged
}

// Version 0.4 marks the checkpoint of replica 2 as a copy, which completes no majority.
func TestCopyOfADamagedStateOutvotesNoReplicaAfterTheFourthRelease(t *testing.T) {
	t.Parallel()
	d, customer, _ := copyDamagedState(t)
	ids := d.getReplicaIDs()
	d.killNode(ids[0])
	d.killNode(ids[2])
	d.upgradeStoppedCluster()
	d.waitForStatusText(exitCodeUnavailable, "No majority of the replicas agrees")
	for index, report := range d.getStatus().Replicas {
		if report.Status == nil {
			t.Fatalf("%s does not run: %s", ids[index], report.Error)
		}
	}

	d.killNode(ids[0])
	d.killNode(ids[2])
	for _, id := range []config.NodeID{ids[0], ids[2]} {
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
		d.startNode(id)
	}
	d.runCommand(0, "recover", "--trust-disk")
	requireText(t, d.waitForResponse(http.StatusOK, "admin", "GET /v1/shows/1/reservations"), customer.String())
}

// Version 0.4 serves with the damaged replica and its copy, and recycles the ops that the intact replica needs.
func TestKnownBugIntactReplicaCopiesADamagedStateOfTheFourthRelease(t *testing.T) {
	t.Parallel()
	d, customer, damaged := copyDamagedState(t)
	ids := d.getReplicaIDs()
	d.killNode(ids[0]) // The restart discards its record of the mismatch, but not its damaged checkpoint.
	d.startNode(ids[0])
	gatewayID := config.NewGatewayID(0)
	d.startNode(gatewayID)
	d.waitForPrimary()
	headOp := d.getStatus().Replicas[0].Status.Replica.HeadOp
	d.newSeatCyclerInShow(11).cycleUntil(func() bool { return d.havePeersRecycled(ids[1], headOp+1) })
	d.killNode(gatewayID)
	d.killNode(ids[0])
	d.killNode(ids[2])
	d.upgradeStoppedCluster()
	d.waitUntilHealthy()
	var violation error
	list := d.waitForResponse(http.StatusOK, "admin", "GET /v1/shows/1/reservations")
	if !strings.Contains(list, customer.String()) {
		requireText(t, list, damaged.String())
		violation = fmt.Errorf("the healthy cluster lists customer %s, expected %s", damaged, customer)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestReplicaWithDamageOfAnUnwrittenChunkIsOutvoted(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.createSeats()
	customer := reservation.NewID()
	damaged := customer
	damaged[9] ^= 1
	d.holdSeat(0, "--customer", customer.String(), "--hold-timeout", "1h")
	d.compareStateHashes()
	backupID := d.waitForPrimary()[1]
	d.replaceInState(backupID, customer[:], damaged[:])
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, _ = adminClient.CompareStateHashes(ctx, []int{0, 1, 2}) // It starts a checkpoint, at which the backup exits.
	d.waitForLogText(backupID, "a majority of the replicas has another state hash")
}
