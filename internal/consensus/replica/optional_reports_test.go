package replica

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// newOptionalAgreement returns that of replica 0 of 3, which has executed op 1.
func newOptionalAgreement() *resultAgreement {
	a := newResultAgreement(3, -1)
	a.isOptional = true
	a.executeUntil(1, wire.RulesVersion3)
	return a
}

func (a *resultAgreement) advanceTicks(count int) {
	for range count {
		a.tick++
		a.recordTick()
	}
}

func TestOptionalReportIsAwaitedWhileAMajorityIsPunctual(t *testing.T) {
	a := newOptionalAgreement()
	a.advanceTicks(reportTimeoutTicks)
	a.requireAgreedOp(t, 0)
	a.advanceTicks(1)
	a.requireAgreedOp(t, 1)
	a.executeUntil(2, wire.RulesVersion3)
	a.requireAgreedOp(t, 2) // A late majority delays only the first op.
	a.addReport(1, wire.ResultsReport{Op: 2, Digest: 2})
	a.executeUntil(3, wire.RulesVersion3)
	a.requireAgreedOp(t, 2)
	a.addReport(1, wire.ResultsReport{Op: 3, Digest: 3})
	a.requireAgreedOp(t, 3)
}

func TestOptionalReportWithAnotherDigestHasNoTimeout(t *testing.T) {
	a := newOptionalAgreement()
	a.addReport(1, wire.ResultsReport{Op: 1, Digest: 10})
	a.advanceTicks(3 * reportTimeoutTicks)
	a.requireAgreedOp(t, 0)
	a.addReport(2, wire.ResultsReport{Op: 1, Digest: 1})
	a.requireAgreedOp(t, 1)
}

func TestOtherDigestOfAStoppedPeerCountsUntilAMajorityAgrees(t *testing.T) {
	a := newOptionalAgreement()
	a.addReport(1, wire.ResultsReport{Op: 1, Digest: 10})
	a.getPeerState = func(index int) (*wire.ReplicaState, bool) { return &wire.ReplicaState{}, index != 1 }
	a.advanceTicks(3 * reportTimeoutTicks)
	a.requireAgreedOp(t, 0)
	a.addReport(2, wire.ResultsReport{Op: 1, Digest: 1})
	a.executeUntil(2, wire.RulesVersion3)
	a.advanceTicks(3 * reportTimeoutTicks)
	a.requireAgreedOp(t, 2)
}

func TestKnownBugTicketingResultIsAcknowledgedWhileAMajorityIsLate(t *testing.T) {
	a := newOptionalAgreement()
	a.advanceTicks(3 * reportTimeoutTicks)
	var violation error
	if a.advanceAgreement(); a.agreed.last.Op > 0 {
		violation = errors.New("op 1 is agreed, although only replica 0 has computed its results")
	}
	knownbug.ExpectFailure(t, violation)
}
