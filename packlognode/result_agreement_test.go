package packlognode_test

import (
	"context"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/logclient"
)

func TestNoResultIsAcknowledgedBeforeAMajorityAgrees(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	for index := range f.replicas {
		f.startReplica(index, newApplication(sumMachine{resultError: uint8(index)}))
	}
	client, isDone := f.bootstrapAndConnect(), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	defer func() {
		cancel()
		<-isDone
	}()
	go func() {
		defer close(isDone)
		if results, err := client.Submit(ctx, logclient.Event{1}); err == nil {
			t.Errorf("only replica %d has computed the acknowledged result", results[0][errorOffset])
		}
	}()
	f.waitForAllReplicas("each replica reports the disagreement", func(status *replica.Status) bool {
		return status.DisagreementOp != 0
	})
}

// One of the cases has the first primary.
func TestClientGetsTheResultOfTheMajority(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"replica 0 differs", "replica 1 differs", "replica 2 differs"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newApplication(sumMachine{}))
			f.startReplica(index, newApplication(sumMachine{resultError: 1}))
			result := f.submitAmount(f.bootstrapAndConnect(), 1)
			requireEqual(t, "the result", result, logclient.Result{sumOffset: 1, limitOffset: 5})
		})
	}
}

func TestRestartWithACorrectedBuildEndsDisagreement(t *testing.T) {
	t.Parallel()
	f := startDisagreeingCluster(t)
	for index, node := range f.replicas {
		_ = node.stop() // The restarted replicas may have outvoted it.
		f.startReplica(index, f.application)
	}
	requireEqual(t, "the sum", f.submitAmount(f.connectClient(), 2)[sumOffset], 3)
	f.waitUntilStatusMatches("(?i)healthy")
}
