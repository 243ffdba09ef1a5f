package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// newResultAgreement returns that of replica 0. The peer copyIndex has an unconfirmed copy.
func newResultAgreement(replicaCount, copyIndex int) *resultAgreement {
	return &resultAgreement{
		coreContext: &coreContext{replicaCount: replicaCount},
		getPeerState: func(index int) (*wire.ReplicaState, bool) {
			return &wire.ReplicaState{Checkpoint: wire.CheckpointSummary{IsUnconfirmedCopy: index == copyIndex}}, true
		},
	}
}

// executeUntil adds the ops up to lastOp, each with its op as the digest.
func (a *resultAgreement) executeUntil(lastOp uint64, version wire.RulesVersion) {
	for op := a.getLatestRange().last.Op + 1; op <= lastOp; op++ {
		a.addOp(&wire.PrepareHeader{Op: op, RulesVersion: version}, op)
	}
}

func (a *resultAgreement) requireAgreedOp(t *testing.T, expected uint64) {
	t.Helper()
	if a.advanceAgreement(); a.agreed.last.Op != expected {
		t.Fatalf("the agreed op is %d, expected %d", a.agreed.last.Op, expected)
	}
}

func TestResultsNeedAMajorityFromRulesVersion3(t *testing.T) {
	a := newResultAgreement(5, 4)
	a.executeUntil(2, wire.RulesVersion2.SetApplicationPart(1))
	a.requireAgreedOp(t, 2)
	a.executeUntil(6, wire.RulesVersion3)
	for _, step := range []struct {
		sender                 int
		op, digest, expectedOp uint64
	}{
		{1, 6, 6, 2},
		{4, 3, 3, 3}, // The copy counts while no peer differs.
		{2, 5, 0, 3},
		{4, 6, 6, 3},
		{3, 9, 9, 3}, // Replica 0 has not executed op 9.
		{3, 5, 5, 5}, // Replica 3 has restarted.
	} {
		a.addReport(step.sender, wire.ResultsReport{Op: step.op, Digest: step.digest})
		a.requireAgreedOp(t, step.expectedOp)
	}
}

func TestResultAgreementIsBoundedWhileAReplicaLags(t *testing.T) {
	const lagOpCount = 2 * maxPendingDigestCount
	a := newResultAgreement(3, -1)
	for op := range uint64(lagOpCount + 1) {
		a.addReport(1, wire.ResultsReport{Op: op, Digest: op})
	}
	a.executeUntil(5, wire.RulesVersion3)
	a.requireAgreedOp(t, 5)
	a.executeUntil(lagOpCount, wire.RulesVersion3)
	if a.pending.GetLength() > maxPendingDigestCount || a.peers[1].early.GetLength() > maxEarlyReportCount {
		t.Fatalf("%d digests and %d reports exceed their bounds", a.pending.GetLength(), a.peers[1].early.GetLength())
	}
	a.requireAgreedOp(t, lagOpCount)
}
