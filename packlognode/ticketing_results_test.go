package packlognode_test

import (
	"context"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// The name selects the digest of ticketing, and resultError stands for damaged memory.
func TestDifferentTicketingResultsCauseAComparison(t *testing.T) {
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
	client := f.bootstrapAndConnect()
	f.waitUntilStatusMatches(`(?s)(replica-\d +\S+ +\S+ +\S+ +[3-9] +[3-9]\s+){3}`) // Rules version 3 applies.
	client.SubmitAsync(t.Context(), logclient.Event{1})
	f.waitUntilStatusMatches(`differ in the results`)

	f.waitForAllReplicas("each replica reports the disagreement", func(status *replica.Status) bool {
		return status.DisagreementOp != 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if results, err := client.Submit(ctx, logclient.Event{1}); err == nil {
		t.Errorf("only replica %d has computed the acknowledged result", results[0][errorOffset])
	}
}
