package replica

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// newAgreementOfCopiedState returns that of replica 0 of 3, which has installed the checkpoint of replica 1 at op 5.
// Replica 2 has reported other results for op 4.
func newAgreementOfCopiedState() *resultAgreement {
	a := newResultAgreement(3, -1)
	a.isOwnStateCopied = true
	a.addOp(&wire.PrepareHeader{Op: 5, RulesVersion: wire.RulesVersion3}, 5)
	a.addReport(1, wire.ResultsReport{Op: 5, Digest: 5})
	a.addReport(2, wire.ResultsReport{Op: 4, Digest: 40})
	return a
}

func TestOwnCopiedStateCountsOnlyIfEachLivePeerMatches(t *testing.T) {
	for digest, expectedOp := range map[uint64]uint64{5: 5, 50: 0} {
		a := newAgreementOfCopiedState()
		a.requireAgreedOp(t, 0)
		a.addReport(2, wire.ResultsReport{Op: 5, Digest: digest})
		a.requireAgreedOp(t, expectedOp)
		a.isOwnStateCopied = false
		a.requireAgreedOp(t, 5)
	}
}

func TestKnownBugCopyOfADivergedStateCompletesABareMajority(t *testing.T) {
	a := newAgreementOfCopiedState()
	a.requireAgreedOp(t, 0)
	a.getPeerState = func(index int) (*wire.ReplicaState, bool) { return &wire.ReplicaState{}, index != 2 }
	var violation error
	if a.advanceAgreement(); a.agreed.last.Op > 0 {
		violation = fmt.Errorf("op %d is agreed, although only replica 1 has computed its results", a.agreed.last.Op)
	}
	knownbug.ExpectFailure(t, violation)
}

// Replica 2 is live, but its execution has stopped before the checkpoint.
func TestCopyOfAgreedResultsCountsBesideAStalledPeer(t *testing.T) {
	a := newAgreementOfCopiedState()
	a.isLoadedStateAgreed = true
	a.requireAgreedOp(t, 5)
	a.executeUntil(6, wire.RulesVersion3)
	a.addReport(1, wire.ResultsReport{Op: 6, Digest: 6})
	a.addReport(2, wire.ResultsReport{Op: 6, Digest: 60})
	a.requireAgreedOp(t, 5)
}
