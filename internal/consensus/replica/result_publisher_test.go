package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestAgreedResultsArePublishedOnceALoggedDigestCoversThem(t *testing.T) {
	p := &resultPublisher{agreement: *newResultAgreement(3), awaitsLoggedDigest: true}
	for index, step := range []struct {
		description        string
		version            wire.RulesVersion
		logged             wire.LoggedResults
		digest, expectedOp uint64
	}{
		{"rules without logged digests", wire.RulesVersion2, wire.LoggedResults{}, 1, 1},
		{"no result", wire.RulesVersion5, wire.LoggedResults{}, 1, 2},
		{"a result", wire.RulesVersion5, wire.LoggedResults{Digest: 1, Distance: 1}, 3, 2},
		{"no logged digest", wire.RulesVersion5, wire.LoggedResults{}, 4, 2},
		{"the digest of an earlier result", wire.RulesVersion5, wire.LoggedResults{Digest: 3, Distance: 2}, 4, 3},
		{"the digest of another build", wire.RulesVersion5, wire.LoggedResults{Digest: 9, Distance: 1}, 4, 3},
		{"the digest of the last result", wire.RulesVersion5, wire.LoggedResults{Digest: 4, Distance: 1}, 4, 7},
	} {
		header := &wire.PrepareHeader{Op: uint64(index + 1), RulesVersion: step.version, Results: step.logged}
		p.agreement.addOp(header, step.digest)
		p.updateCoveredOp(header)
		p.agreement.addReport(1, wire.ResultsReport{Op: header.Op, Digest: step.digest})
		p.agreement.requireAgreedOp(t, header.Op)
		if p.updatePublished(); p.getPublishedOp() != step.expectedOp {
			t.Fatalf("after an op with %s, the published op is %d, expected %d",
				step.description, p.getPublishedOp(), step.expectedOp)
		}
	}
}
