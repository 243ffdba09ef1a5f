package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestMismatchOfABackupOutlastsTheAgreementOfAMajority(t *testing.T) {
	for name, isReportLate := range map[string]bool{"early report": false, "late report": true} {
		t.Run(name, func(t *testing.T) {
			a := newResultAgreement(3)
			a.executeUntil(9, wire.RulesVersion3)
			a.addReport(1, wire.ResultsReport{Op: 9, Digest: 9})
			if isReportLate {
				a.requireAgreedOp(t, 9)
			}
			for _, step := range []struct{ op, digest, expectedOp uint64 }{
				{3, 3, 0},
				{4, 40, 4},
				{9, 90, 4},
				{5, 5, 0}, // Replica 2 has restarted.
			} {
				a.addReport(2, wire.ResultsReport{Op: step.op, Digest: step.digest})
				a.requireAgreedOp(t, 9)
				if actual := a.peers[2].mismatchOp; actual != step.expectedOp {
					t.Fatalf("mismatchOp is %d after op %d, expected %d", actual, step.op, step.expectedOp)
				}
			}
		})
	}
}
