package backup

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOffsetOfAnotherHistoryMakesNoBackupCorrupt(t *testing.T) {
	report, err := VerifyPath(createPrunableArchive(t).BackupPath)
	require.NoError(t, err)
	expected := ExpectedEnd{Op: 1, HistoryPrefix: [4]byte{9, 9, 9, 9}}
	err = CheckContinuity(t.Context(), []*Report{report}, ContinuityOptions{ExpectedEnd: expected})
	require.ErrorText(t, err, "is not known to have op 1")
	if len(report.Problems) > 0 {
		t.Errorf("the intact backup has the problems %q", report.Problems)
	}
}
