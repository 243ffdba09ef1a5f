package formats_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

var outputDirectory = flag.String("output-directory", "", "write this version's fixture to a new `directory`")

const (
	deliveryOp   = 3
	checkpointOp = 4
	backupOp     = 5
	headOp       = 7

	startTime  = 1_800_000_000e9
	saleShow   = 7 // Random traffic uses lower IDs.
	backupName = "backup.packlog"
)

var (
	fixtureMetadata = storage.Metadata{
		View: 3, WasVerified: true, Generations: wire.RecoveryGenerations{1<<32 | 7, 2<<32 | 8, 3<<32 | 9},
		HistoryID: wire.HistoryID{1},
	}
	sessionSecret  = [multibatch.SecretSize]byte{1, 2, 3}
	soldID, heldID = reservation.ID{15: 1}, reservation.ID{15: 2}
)

func newQueryBatch(events ...reservation.Event) multibatch.Batch {
	return multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true, Events: eventview.ViewEventBytes(events)}
}

// newSaleBatch is the first request of the session. It sells seats 0 and 1.
func newSaleBatch(session uint64) multibatch.Batch {
	events := reservation.LinkEvents([]reservation.Event{
		reservation.NewHoldBestAvailable(saleShow, 0, 2, soldID, soldID, 0),
		reservation.NewConfirm(reservation.Seats{Show: saleShow, Quantity: 2}, soldID),
	})
	return multibatch.Batch{Kind: multibatch.KindRequest, Session: session, Sequence: 1, LowestUnanswered: 1,
		Events: eventview.ViewEventBytes(events)}
}

// newKeyedHoldBatch holds 3 tickets of the pool.
func newKeyedHoldBatch() multibatch.Batch {
	hold := reservation.NewHold(reservation.Seats{Show: saleShow, Section: 1, Quantity: 3}, heldID, heldID, 0)
	return multibatch.NewKeyedBatch("sales", "key", eventview.ViewEventBytes([]reservation.Event{hold}))
}

// fixtureWriter is a replica whose files become a fixture.
type fixtureWriter struct {
	*replica
	directory string
	cluster   *config.Cluster
}

func newFixtureWriter(t *testing.T, applicationName string) *fixtureWriter {
	directory := *outputDirectory
	if directory == "" {
		directory = filepath.Join(t.TempDir(), "fixture")
	}
	require.NoError(t, os.Mkdir(directory, 0o755))
	cluster := replaytest.NewCluster(wire.ClusterID{1})
	cluster.SetApplication(applicationName, nil)
	cluster.Replicas, cluster.ArchiveDirectory = nil, "archive"
	cluster.Limits.IdempotencyKeyBytes = 2 << 10
	cluster.AddNodes([]string{"db1", "db2", "db3"}, nil, 7400)
	require.NoError(t, cluster.Save(filepath.Join(directory, "cluster.toml")))
	cluster, err := cluster.ResolvePaths(directory)
	require.NoError(t, err)
	archive, err := vfs.NewOSFileSystem(cluster.GetArchiveDirectory(0))
	require.NoError(t, err)

	r := openReplica(t, cluster, storage.Options{Archives: storetest.NewStores(archive), Secret: 1})
	require.NoError(t, r.Storage.WriteMetadata(fixtureMetadata))
	r.state.Head.View = fixtureMetadata.View
	r.state.Head.RulesVersion = wire.LatestRulesVersion
	return &fixtureWriter{r, directory, cluster}
}

// writeOp commits the next op, and then writes the checkpoint or the backup that is due.
func (w *fixtureWriter) writeOp(batches ...multibatch.Batch) {
	w.commitBatches(batches...)
	switch w.state.Head.Op {
	case checkpointOp:
		w.writeCheckpoint()
	case backupOp:
		var output bytes.Buffer
		require.NoError(w.t, backup.Write(w.t.Context(), w.Source, 0, &output))
		require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, backupName), output.Bytes(), 0o644))
	}
}

// writeExpectedState closes the data directory and writes expected.json.
func (w *fixtureWriter) writeExpectedState(session uint64) {
	require.NoError(w.t, w.Storage.Close())
	expected := expectedState{
		Session: session, HeadChecksum: w.state.Head.Checksum, PausedStateHashes: map[uint64]wire.Checksum{},
	}
	for _, archiveDirectories := range [][]string{nil, {w.cluster.ArchiveDirectory}} {
		application := getApplicationWithoutLineage(w.cluster)
		_, result := restoreFixture(w.t, application, w.directory, w.cluster, archiveDirectories...)
		expected.PausedStateHashes[result.Head.Op] = result.StateHash
	}
	// The last checkpoint goes to a copy, so that the fixture keeps a log after its checkpoint.
	copied := *w.cluster
	copied.DataDirectory = w.t.TempDir()
	require.NoError(w.t, os.CopyFS(copied.DataDirectory, os.DirFS(w.cluster.DataDirectory)))
	expected.StateHash = openReplica(w.t, &copied, storage.Options{}).writeCheckpoint()
	writeJSON(w.t, filepath.Join(w.directory, "expected.json"), expected)
}

// TestWriteFixture writes the ticketing fixture of a new format version. The script write-samples runs it.
func TestWriteFixture(t *testing.T) {
	r := newFixtureWriter(t, wire.DefaultApplication)
	session := r.commitSale()
	generator := referencemodel.NewGenerator(rand.New(rand.NewPCG(1, 1)), referencemodel.GeneratorOptions{
		ShowCount: 2, SectionsPerShow: 3, SeatsPerSection: 20, ReservationCount: 30, CustomerCount: 4, MaxQuantity: 3,
		MaxTimeoutSeconds: 3, MaxEventCount: 4,
	})
	deliveries, redeliveries := newScenarioBatches()
	batches := []multibatch.Batch{newQueryBatch(generator.GenerateSetup()...)}
	for ; r.state.Head.Op < headOp; batches = nil {
		if r.state.Head.Op+1 == deliveryOp {
			batches = slices.Concat(deliveries, newOverflowBatches(), batches)
		} else if r.state.Head.Op >= checkpointOp {
			batches = slices.Concat(redeliveries, newOverflowBatches()[:4])
		}
		for range 60 {
			batches = append(batches, newQueryBatch(generator.GenerateRequest()...))
		}
		r.writeOp(batches...)
	}
	results := strings.Join(r.describeResults(), "\n") + "\n"
	require.NoError(t, os.WriteFile(filepath.Join(r.directory, resultsName), []byte(results), 0o644))
	r.writeExpectedState(session)
	writeJSON(t, filepath.Join(r.directory, vectorsName), encodeVectors())
}

// commitSale logs what verifySale checks, and returns the session.
func (r *replica) commitSale() uint64 {
	label, err := reservation.NewSeatLabel("A", "1")
	require.NoError(r.t, err)
	replies := r.commitBatches(multibatch.NewOpenSessionBatch(0, sessionSecret), newQueryBatch(
		reservation.NewCreateShow(saleShow, 8), reservation.NewCreateSection(saleShow, 0, 10),
		reservation.NewCreatePool(saleShow, 1, 50),
		reservation.NewSetSeatLabel(saleShow, 0, 4, label, true),
		reservation.NewBlock(reservation.Seats{Show: saleShow, Seat: 9, Quantity: 1}),
	))
	session, err := multibatch.ParseOpenSessionResult(replies[0].Results)
	require.NoError(r.t, err)
	r.commitBatches(newSaleBatch(session), newKeyedHoldBatch())
	return session
}

func writeJSON(t *testing.T, path string, value any) {
	data, err := json.MarshalIndent(value, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(data, '\n'), 0o644))
}
