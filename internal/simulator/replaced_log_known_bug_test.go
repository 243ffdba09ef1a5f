package simulator

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A change of the schedule also ends this failure. See journal/8612-replaced-log-commits-an-overwritten-op.md.
func TestKnownBugReplacedHistoryCommitsAnOverwrittenOp(t *testing.T) {
	_, violation := Run(7510519, optionsByApplication["ticketing-promotions"])
	if violation != nil {
		require.ErrorText(t, violation, "replica-5 executes op 232 of view 40000000001, which differs from the log")
	}
	knownbug.ExpectFailure(t, violation)
}
