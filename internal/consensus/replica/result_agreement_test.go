package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// newResultAgreement returns that of replica 0.
func newResultAgreement(replicaCount int) *resultAgreement {
	return &resultAgreement{
		coreContext:  &coreContext{membership: new(wire.NewMembership(replicaCount))},
		getPeerState: func(int) (*wire.ReplicaState, bool) { return &wire.ReplicaState{}, true },
	}
}

// executeUntil adds the ops up to lastOp, each with its op as the digest.
func (a *resultAgreement) executeUntil(lastOp uint64, version wire.RulesVersion) {
	for op := a.getLatest().header.Op + 1; op <= lastOp; op++ {
		a.addOp(&wire.PrepareHeader{Op: op, RulesVersion: version}, op)
	}
}

func (a *resultAgreement) requireAgreedOp(t *testing.T, expected uint64) {
	t.Helper()
	if a.advanceAgreement(); a.agreed.header.Op != expected {
		t.Fatalf("the agreed op is %d, expected %d", a.agreed.header.Op, expected)
	}
}

func TestResultsNeedAMajorityFromRulesVersion3(t *testing.T) {
	a := newResultAgreement(5)
	a.executeUntil(2, wire.RulesVersion2.SetApplicationPart(1))
	a.requireAgreedOp(t, 2)
	a.executeUntil(6, wire.RulesVersion3)
	for _, step := range []struct {
		sender                 int
		op, digest, expectedOp uint64
	}{
		{1, 6, 6, 2},
		{4, 3, 3, 3},
		{2, 5, 0, 3},
		{3, 9, 9, 3}, // Replica 0 has not executed op 9.
		{3, 5, 5, 5}, // Replica 3 has restarted.
	} {
		a.addReport(step.sender, wire.ResultsReport{Op: step.op, Digest: step.digest})
		a.requireAgreedOp(t, step.expectedOp)
	}
}

func TestResultAgreementIsBoundedWhileAReplicaLags(t *testing.T) {
	const lagOpCount = 2 * maxPendingDigestCount
	a := newResultAgreement(3)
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

// Replica 0 has omitted the only result of op 2.
func TestUnchangedDigestNeedsAMajority(t *testing.T) {
	a := newResultAgreement(3)
	a.executeUntil(1, wire.RulesVersion4)
	a.addReport(1, wire.ResultsReport{Op: 1, Digest: 1})
	a.requireAgreedOp(t, 1)
	a.addOp(&wire.PrepareHeader{Op: 2, RulesVersion: wire.RulesVersion4}, 1)
	a.requireAgreedOp(t, 1)
	a.addReport(1, wire.ResultsReport{Op: 2, Digest: 2})
	a.requireAgreedOp(t, 1)
}
