package packlognode_test

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/logclient"
)

// The name selects the execution without a digest, and resultError stands for damaged memory.
func TestKnownBugTicketingResultIsAcknowledgedBeforeAMajorityAgrees(t *testing.T) {
	t.Parallel()
	newDamagedApplication := func(resultError int) *packlog.Application {
		application := newApplication(sumMachine{resultError: uint8(resultError)})
		application.Name, application.DefaultLimits = wire.DefaultApplication, packlog.Limits{"max_seat_count": 1000}
		return application
	}
	f := newFixture(t, newDamagedApplication(0))
	for index := range f.replicas {
		f.startReplica(index, newDamagedApplication(index))
	}
	var violation error
	if results, err := f.bootstrapAndConnect().Submit(t.Context(), logclient.Event{1}); err == nil {
		violation = fmt.Errorf("only replica %d has computed the acknowledged result", results[0][errorOffset])
	}
	knownbug.ExpectFailure(t, violation)
}
