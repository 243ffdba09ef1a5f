package operations_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

var samplePrefix = flag.String("sample-prefix", "", "`path` prefix of the directories of TestWriteClusterSamples")

// TestWriteClusterSamples writes what TestClusterSamples in test/formats reads.
func TestWriteClusterSamples(t *testing.T) {
	if *samplePrefix == "" {
		t.Skip("test/formats/write-samples runs it")
	}
	t.Run("tickets", func(t *testing.T) {
		t.Parallel()
		writeClusterSample(t, *samplePrefix, sellSampleShow)
	})
	t.Run("event log", func(t *testing.T) {
		t.Parallel()
		writeClusterSample(t, *samplePrefix+"-eventlog", func(d *deployment, round uint32) {
			for key := range round { // All but the last are retries.
				d.runAppend(0, "", fmt.Sprint("event ", key), "--idempotency-key", fmt.Sprint(key))
			}
		}, eventLogFlag)
	})
}

func sellSampleShow(d *deployment, show uint32) {
	ctx, soldID, endedID := d.t.Context(), reservation.ID{1, byte(show)}, reservation.ID{2, byte(show)}
	admin, sales := d.connectClient("admin"), d.connectClient("sales")
	_, err := admin.ApplyAll(ctx, reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 0, 10))
	require.NoError(d.t, err)
	for _, event := range []reservation.Event{
		reservation.NewHoldInShow(show, 2, soldID, soldID, 600), reservation.NewConfirmReservation(soldID),
		reservation.NewHoldInShow(show, 2, endedID, endedID, 600), reservation.NewReleaseReservation(endedID),
	} {
		_, err := sales.Apply(ctx, event)
		require.NoError(d.t, err)
	}
	d.runCommand(0, "sale", "open", "--show", "1") // The forced quorum has paused it.
	// Later rounds repeat these two requests.
	d.callHTTP(200, "sales", "POST /v1/operations/hold_best_available",
		fmt.Sprintf(`{"show":1,"section_id":0,"quantity":1,"reservation_id":"%v"}`, reservation.ID{3}),
		"Idempotency-Key", "key")
	endedID = reservation.ID{2, 1}
	_, err = sales.Apply(ctx, reservation.NewHoldInShow(1, 2, endedID, endedID, 600))
	require.ErrorText(d.t, err, "reservation_ended")
	require.NoError(d.t, cmp.Or(admin.Close(), sales.Close()))
}

func writeClusterSample(t *testing.T, directory string, writeRound func(*deployment, uint32), settings ...string) {
	store, backupPath := t.TempDir(), filepath.Join(directory, "backup.packlog")
	require.NoError(t, os.Mkdir(directory, 0o755))
	settings = append(settings, getArchiveStoresSetting(store))
	d := deployCluster(t, 3, 1, settings...)
	d.waitForRulesVersion(wire.LatestRulesVersion)
	d.runCommand(0, "credentials", "add", "added", "--role", "monitor")
	d.runCommand(0, "credentials", "add", "revoked", "--role", "monitor")
	d.runCommand(0, "credentials", "revoke", "revoked")
	writeRound(d, 1)
	d.compareStateHashes()
	d.terminateEveryNode()
	for _, id := range d.getReplicaIDs()[1:] {
		d.powerOffMachine(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	}
	d.forceQuorum(d.getReplicaIDs()...)
	d.startNode(config.NewGatewayID(0))
	d.waitUntilHealthy()
	writeRound(d, 2)
	d.waitUntilCommitsAreArchived()
	d.compareStateHashes() // It writes a checkpoint.
	d.runCommand(0, "backup", backupPath)
	d.runCommand(0, "prune-archive", backupPath, store)
	d.addLearner()
	d.changeMembers("promote", "3")
	d.requireVoters(0, 1, 2, 3)
	writeRound(d, 3)
	d.waitUntilCommitsAreArchived()
	status := d.getStatus().Replicas[0].Status.Replica
	lastOp := status.CommitOp
	d.terminateEveryNode()

	restored := initializeCluster(t, 3, 0, settings...)
	output := restored.runCommand(0, "restore", backupPath, "--to-op", formatOffset(status.HistoryID, lastOp))
	expected := fmt.Appendf(nil, "{\"PausedStateHashes\": {\"%d\": %q}}\n", lastOp,
		requireSubmatch(t, output, `State hash: (\S+)`))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "expected.json"), expected, 0o644))
	copySampleFiles(t, d.getConfigPath(), directory)
	copySampleFiles(t, store+"/*", directory+"/archive")
	copySampleFiles(t, d.getDataDirectory(config.NewReplicaID(0))+"/*", directory+"/data/replica-0")
	for _, name := range []string{"authority.crt", "registry.toml", credentials.ChangesFileName} {
		copySampleFiles(t, filepath.Join(d.cluster.CredentialsDirectory, name), directory+"/credentials")
	}
}

// copySampleFiles omits the preallocated zeros at the end of each log file.
func copySampleFiles(t *testing.T, pattern, directory string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, cmp.Or(err, os.MkdirAll(directory, 0o755)))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.HasPrefix(filepath.Base(path), "log-") {
			content = content[:min(len(content), vfs.AlignUp(len(bytes.TrimRight(content, "\x00"))+4096, 4096))]
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), content, 0o644))
	}
}
