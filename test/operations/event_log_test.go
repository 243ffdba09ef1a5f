package operations_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

const eventLogFlag = "--application=" + eventlog.ApplicationName

func (d *deployment) connectEventLog() *eventlog.Client {
	client, err := eventlog.Connect(d.t.Context(),
		logclient.Config{Addresses: d.cluster.GetClientAddresses(), CredentialFile: d.getCredentialPath("sales")})
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (d *deployment) subscribeToEvents(
	settings logclient.SubscribeConfig,
) (*logclient.Subscription[eventlog.Entry], error) {
	for _, replica := range d.cluster.Replicas {
		settings.AdminAddresses = append(settings.AdminAddresses, replica.AdminAddress)
	}
	settings.CredentialFile = d.getCredentialPath("consumer")
	return eventlog.Subscribe(d.t.Context(), settings)
}

// receiveEntries returns at the end of the subscription or after minCount entries.
func receiveEntries(
	t *testing.T, subscription *logclient.Subscription[eventlog.Entry], minCount int,
) (entries []eventlog.Entry) {
	defer subscription.Close()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for len(entries) < minCount {
		batch, err := subscription.Receive(ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		entries = append(entries, batch.Changes...)
	}
	return entries
}

func (d *deployment) readEventLog(from logclient.Offset) []eventlog.Entry {
	subscription, err := d.subscribeToEvents(logclient.SubscribeConfig{From: from, StopsAtEnd: true})
	require.NoError(d.t, err)
	return receiveEntries(d.t, subscription, 1<<30)
}

// appendLoad appends random events from several pipelining clients. No append may fail.
type appendLoad struct {
	t          *testing.T
	isStopping atomic.Bool
	clients    sync.WaitGroup

	mutex  sync.Mutex
	events map[eventlog.Position]eventlog.Event
}

func (d *deployment) startAppendLoad() *appendLoad {
	load := &appendLoad{t: d.t, events: map[eventlog.Position]eventlog.Event{}}
	for seed := range byte(4) {
		client := d.connectEventLog()
		load.clients.Go(func() { load.runClient(client, rand.NewChaCha8([32]byte{seed})) })
	}
	d.t.Cleanup(load.stopClients)
	return load
}

func (l *appendLoad) runClient(client *eventlog.Client, random *rand.ChaCha8) {
	const pipelineDepth, roundInterval = 4, 10 * time.Millisecond
	for nextSequence := uint64(0); !l.isStopping.Load(); time.Sleep(roundInterval) {
		var requests [pipelineDepth][]eventlog.Event
		var calls [pipelineDepth]*eventlog.Call
		for index := range requests {
			requests[index] = make([]eventlog.Event, 1+random.Uint64()%8)
			for eventIndex := range requests[index] {
				_, _ = random.Read(requests[index][eventIndex][:]) // It never fails.
			}
			calls[index] = client.AppendAsync(l.t.Context(), requests[index]...)
		}
		for index, call := range calls {
			positions, err := call.Wait()
			if err != nil || positions[0].Sequence < nextSequence {
				l.t.Errorf("an append returned %v and %v, expected sequences from %d", positions, err, nextSequence)
				return
			}
			nextSequence = positions[0].Sequence + uint64(len(positions))
			l.recordAppend(requests[index], positions)
		}
	}
}

func (l *appendLoad) recordAppend(events []eventlog.Event, positions []eventlog.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, position := range positions {
		if _, exists := l.events[position]; exists || position.Sequence != positions[0].Sequence+uint64(index) {
			l.t.Errorf("an append returned %v, expected new, consecutive positions", positions)
		}
		l.events[position] = events[index]
	}
}

func (l *appendLoad) getEventCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.events)
}

func (l *appendLoad) waitForProgress() {
	expectedCount := l.getEventCount() + 1000
	waitUntil(l.t, func() error {
		if count := l.getEventCount(); count < expectedCount {
			return fmt.Errorf("%d events are acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (l *appendLoad) stopClients() {
	l.isStopping.Store(true)
	l.clients.Wait()
}

// requireWholeLog requires that entries has each acknowledged event at its position, and nothing else.
func (l *appendLoad) requireWholeLog(entries []eventlog.Entry) {
	l.t.Helper()
	if len(entries) != len(l.events) {
		l.t.Fatalf("read %d events, expected %d", len(entries), len(l.events))
	}
	for index, entry := range entries {
		if expected := l.events[entry.Position]; entry.Sequence != uint64(index) || entry.Event != expected {
			l.t.Fatalf("entry %d at %v is %x, expected %x", index, entry.Position, entry.Event, expected)
		}
	}
}

func TestEventLogSurvivesFailoversAndARestart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag, "replica.checkpoint_interval_bytes=256KiB")
	follower, err := d.subscribeToEvents(logclient.SubscribeConfig{Start: logclient.StartLatest, ConsumerName: "audit"})
	require.NoError(t, err)
	load := d.startAppendLoad()
	for range 2 {
		load.waitForProgress()
		primary := d.waitForPrimary()[0]
		d.killNode(primary)
		load.waitForProgress()
		d.startNode(primary)
		d.waitUntilHealthy()
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	load.waitForProgress()
	load.stopClients()

	entries := d.readEventLog(logclient.Offset{})
	load.requireWholeLog(entries)
	load.requireWholeLog(receiveEntries(t, follower, len(entries)))
	suffix := entries[len(entries)/2:]
	if read := d.readEventLog(suffix[0].Offset); !slices.Equal(read, suffix) {
		t.Errorf("the %d events from %v differ from the last %d of the log", len(read), suffix[0].Offset, len(suffix))
	}
	d.compareStateHashes()
}

func TestEventLogWithoutAnArchiveRefusesABackup(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	requireText(t, d.runCommand(1, "backup", filepath.Join(t.TempDir(), "events.packlog")), "set archive_directory")
}

func TestEventLogIsReadFromItsArchiveAndRestored(t *testing.T) {
	t.Parallel()
	archiveDirectory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB", "archive_directory="+archiveDirectory)
	load := d.startAppendLoad()
	load.waitForProgress()
	d.runCommand(0, "backup", backupPath)
	for oldestLogOp := uint64(0); oldestLogOp <= 10; _, oldestLogOp = d.getFeedStatuses() {
		load.waitForProgress()
	}
	load.stopClients()
	entries := d.readEventLog(logclient.Offset{})
	load.requireWholeLog(entries)
	lines := strings.SplitAfter(d.runCommand(0, "tail"), "\n")
	requireText(t, lines[0], `"credential":"sales"`)
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
	}

	ticketing := initializeCluster(t, 3, 0)
	requireText(t, ticketing.runCommand(1, "restore", backupPath, "--no-archive"), eventlog.ApplicationName)
	restored := initializeCluster(t, 3, 0, eventLogFlag)
	for _, id := range restored.cluster.GetNodeIDs() {
		output, exitCode := runPacklog(t, restored.machines[id].directory, "restore", backupPath,
			"--allow-missing-events", fmt.Sprint("--expect-through=", entries[len(entries)-1].Offset),
			"--archive", archiveDirectory, "--config", config.FileName, "--index", strconv.Itoa(id.Index))
		if exitCode != 0 {
			t.Fatalf("restore exited with %d, expected 0:\n%s", exitCode, output)
		}
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	positions, err := restored.connectEventLog().Append(t.Context(), eventlog.Event{1})
	require.NoError(t, err)
	if positions[0].Sequence != uint64(len(entries)) {
		t.Errorf("the first sequence after the restore is %d, expected %d", positions[0].Sequence, len(entries))
	}
	for _, entry := range append(restored.readEventLog(positions[0].Offset), entries...) {
		if entry.Credential != "sales" {
			t.Fatalf("the credential of event %d is %q, expected sales", entry.Sequence, entry.Credential)
		}
	}
	subscription, err := restored.subscribeToEvents(logclient.SubscribeConfig{From: entries[len(entries)-1].Offset})
	require.NoError(t, err)
	defer subscription.Close()
	_, err = subscription.Receive(t.Context()) // The restored cluster has no archive_directory.
	if !errors.Is(err, logclient.ErrOffsetNotRetained) {
		t.Errorf("the error for an offset of the original is %v, expected ErrOffsetNotRetained", err)
	}
	restored.requireArchivedLines(archiveDirectory, entries, lines)
}

// requireArchivedLines compares the output of tail --archive with lines, which tail has printed for entries.
func (d *deployment) requireArchivedLines(archiveDirectory string, entries []eventlog.Entry, lines []string) {
	for from, firstIndex := range map[string]int{
		"oldest": 0, entries[1].Offset.String(): 1, entries[len(entries)-2].Offset.String(): len(entries) - 2,
	} {
		output := d.runCommand(0, "tail", expectAnyOpFlag, "--archive", archiveDirectory, "--from", from)
		if output != strings.Join(lines[firstIndex:], "") {
			d.t.Errorf("the archived events from %s differ from those of the cluster:\n%.1000s", from, output)
		}
	}
	firstFiles, err := filepath.Glob(filepath.Join(archiveDirectory, "*", fmt.Sprintf("*-%020d-*.archive", 1)))
	require.NoError(d.t, err)
	for _, path := range firstFiles {
		require.NoError(d.t, os.Remove(path))
	}
	requireText(d.t, d.runCommand(2, "tail", "--archive", archiveDirectory, "--from", entries[0].Offset.String()),
		"not retained")
}
