package packlogtest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog"
)

// versionedAdder stores the rules version in adder.field.
type versionedAdder struct{ *adder }

func (m versionedAdder) BeginPrepare(prepare packlog.PrepareInfo) {
	m.field = uint64(prepare.RulesVersion)
}

func TestRecordedLogAllowsOnlyVersionedChanges(t *testing.T) {
	changeResult := func(m *adder, key int) uint64 { return m.getSum(key) + 1 }
	changeVersionedResult := func(m *adder, key int) uint64 { return m.getSum(key) + m.field }
	changeState := func(m *adder, key int) uint64 {
		*m.sums.Mutate(3000)++
		return m.getSum(key)
	}
	options := RecordingOptions{
		GenerateEvent: generateEvent, PrepareCount: 10, Path: filepath.Join(t.TempDir(), "testdata", "log"),
	}
	const noError = "<nil>"
	for index, step := range []struct {
		computeResult func(*adder, int) uint64
		rulesVersion  uint8
		mayRecord     bool
		expected      string
	}{
		{(*adder).getSum, 0, false, "lacks rules version 0"},
		{(*adder).getSum, 0, true, noError},
		{(*adder).getSum, 0, false, noError},
		{changeResult, 0, true, "log:1: event "},
		{changeResult, 1, true, "rules version 0 has changed"},
		{changeState, 0, false, "but the arrays are not"},
		{changeVersionedResult, 1, false, "lacks rules version 1"},
		{changeVersionedResult, 1, true, noError},
		{changeVersionedResult, 1, false, noError},
		{(*adder).getSum, 1, false, "log:11: event "},
		{(*adder).getSum, 0, true, "RulesVersion is 0, expected at least 1"},
	} {
		application := newApplication(step.computeResult, func(m *adder) packlog.StateMachine {
			return versionedAdder{m}
		})
		application.RulesVersion = step.rulesVersion
		err := checkRecordedLog(application, options, step.mayRecord)
		if !strings.Contains(fmt.Sprint(err), step.expected) {
			t.Fatalf("step %d: the error is %v, expected %q in it", index, err, step.expected)
		}
		if err == nil {
			options.Limits = packlog.Limits{"sum_count": 1} // The file's limits take precedence.
		}
	}
}

// constantRecorder has one record for each prepare, which starts with firstByte.
type constantRecorder struct {
	*adder
	firstByte byte
}

func (constantRecorder) SetChangeRecording(bool) {}

func (m constantRecorder) SwapChanges([]byte) []byte {
	return (&[packlog.EventSize]byte{m.firstByte})[:]
}

func TestRecordedLogRefusesChangedRecords(t *testing.T) {
	options := RecordingOptions{GenerateEvent: generateEvent, PrepareCount: 3, Path: filepath.Join(t.TempDir(), "log")}
	for index, expected := range []string{"<nil>", "<nil>", "the records of the change feed are not"} {
		application := newApplication((*adder).getSum, func(m *adder) packlog.StateMachine {
			return constantRecorder{m, byte(index / 2)}
		})
		if err := checkRecordedLog(application, options, true); !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("step %d: the error is %v, expected %q in it", index, err, expected)
		}
	}
}
