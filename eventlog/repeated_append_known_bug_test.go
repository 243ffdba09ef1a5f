package eventlog_test

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/packlogtest"
)

// The second client is that of a process which has restarted before it saw the first result.
func TestKnownBugRepeatedAppendWithoutAKeyIsDuplicated(t *testing.T) {
	cluster := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	var violation error
	for range 2 {
		positions, err := (&eventlog.Client{Client: cluster.Connect()}).Append(t.Context(), eventlog.Event{1})
		require.NoError(t, err)
		if positions[0].Sequence != 0 {
			violation = errors.New("the log has the event twice")
		}
	}
	knownbug.ExpectFailure(t, violation)
}
