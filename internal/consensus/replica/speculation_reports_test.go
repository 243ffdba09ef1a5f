package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestSpeculationReportCountsOnlyForTheSameCommittedPrepare(t *testing.T) {
	header := wire.PrepareHeader{Op: 1, Checksum: wire.Checksum{1}, RulesVersion: wire.RulesVersion4}
	own := wire.SpeculationReport{Op: 1, Digest: 7, Checksum: header.Checksum}
	for report, expectedOp := range map[wire.SpeculationReport]uint64{
		own: 1,
		{Op: 1, Digest: 8, Checksum: header.Checksum}:  0,
		{Op: 1, Digest: 7, Checksum: wire.Checksum{2}}: 0,
	} {
		for _, isSpeculative := range []bool{false, true} {
			a := newResultAgreement(3)
			a.addSpeculation(1, report)
			if isSpeculative {
				a.uncommitted.Push(own)
			}
			if a.advanceAgreement(); a.agreed.header.Op != 0 {
				t.Errorf("report %+v: op 1 is agreed before its commit", report)
			}
			a.addOp(&header, own.Digest)
			if a.advanceAgreement(); a.agreed.header.Op != expectedOp {
				t.Errorf("report %+v: op %d is agreed, expected %d", report, a.agreed.header.Op, expectedOp)
			}
		}
	}
}
