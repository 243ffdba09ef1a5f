package backup

import (
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

// recordingRestorer adds recordCount records in FinishRestore.
type recordingRestorer struct {
	packlog.StateMachine
	recordCount int    `statestore:",derived"`
	isRecording bool   `statestore:",derived"`
	records     []byte `statestore:",derived"`
}

func (m *recordingRestorer) SetChangeRecording(isRecording bool) { m.isRecording = isRecording }

func (m *recordingRestorer) SwapChanges(spare []byte) (records []byte) {
	records, m.records = m.records, spare[:0]
	return records
}

func (m *recordingRestorer) FinishRestore() packlog.RestoreReport {
	if m.isRecording {
		m.records = make([]byte, m.recordCount*packlog.EventSize)
	}
	return packlog.RestoreReport{}
}

func TestRestoreRefusesRecordsThatTheFeedWouldOmit(t *testing.T) {
	restore := func(recordCount int) error {
		options, application := createSparseDigestArchive(t), newChangedApplication(changedMachine{})
		newStateMachine := application.NewStateMachine
		application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
			machine, err := newStateMachine(s, l)
			return &recordingRestorer{StateMachine: machine, recordCount: recordCount}, err
		}
		application.KeepsDataInLog = true
		options.Application, options.Cluster = application, replaytest.NewCluster(wire.ClusterID{2})
		options.Cluster.Application, options.Cluster.ArchiveDirectory = "changed", t.TempDir()
		_, err := restoreNewCluster(t, options)
		return err
	}
	require.NoError(t, restore(0))
	require.ErrorText(t, restore(2), "has added 2 records in the op of the restore")
}
