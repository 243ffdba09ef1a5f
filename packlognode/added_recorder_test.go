package packlognode_test

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/statestore"
)

// markerRecorder has one record for each request, which starts with marker.
type markerRecorder struct {
	*sumMachine
	marker      uint8  `statestore:",derived"`
	isRecording bool   `statestore:",derived"`
	records     []byte `statestore:",derived"`
}

func (m *markerRecorder) SetChangeRecording(isRecording bool) { m.isRecording = isRecording }

func (m *markerRecorder) SwapChanges(spare []byte) (records []byte) {
	records, m.records = m.records, spare[:0]
	return records
}

func (m *markerRecorder) ApplyBatch(batch packlog.Batch, results []byte) {
	m.sumMachine.ApplyBatch(batch, results)
	if record := (logclient.Event{m.marker}); m.isRecording {
		m.records = append(m.records, record[:]...)
	}
}

func newMarkerApplication(marker uint8) *packlog.Application {
	return wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return &markerRecorder{sumMachine: base, marker: marker}
	})
}

func TestAddedRecorderStartsWithItsRulesVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}), "--set", "retention_bytes=256MiB") // It keeps op 1.
	client, upgraded := f.bootstrapAndConnect(), newMarkerApplication(9)
	upgraded.RulesVersion = 1
	acknowledged := f.submitAmount(client, 1)
	f.restartAtCheckpoint(upgraded)
	waitUntil(t, "rules version 1 applies", func() bool { return f.submitAmount(client, 0)[rulesVersionOffset] == 1 })
	change, err := f.receiveFirstChange("oldest", waitTimeout)
	require.NoError(t, err)
	requireEqual(t, "the first record", change.Record, logclient.Event{1})
	requireEqual(t, "the first result", change.Result, acknowledged)

	settings := f.loadAccess().Subscription
	settings.From, settings.StopsAtEnd = change.Offset, true
	subscription, err := logclient.Subscribe(t.Context(), settings)
	require.NoError(t, err)
	defer subscription.Close()
	for change.Record != (logclient.Event{9}) {
		batch, err := subscription.Receive(t.Context())
		require.NoError(t, err)
		if count := len(batch.Changes); count > 0 {
			change = batch.Changes[count-1]
		}
	}
}

func TestFeedRefusesAReplayWithUnversionedRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newMarkerApplication(1), "--set", "retention_bytes=256MiB") // It keeps op 1.
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.restartAtCheckpoint(newMarkerApplication(2))
	_, err := f.receiveFirstChange("oldest", 10*time.Second)
	requireErrorText(t, err, changedResultsText)

	f.restartAtCheckpoint(f.application)
	change, err := f.receiveFirstChange("oldest", waitTimeout)
	require.NoError(t, err)
	requireEqual(t, "the marker in the feed", change.Record[0], 1)
}
