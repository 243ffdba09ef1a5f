package replica

import (
	"errors"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

// A full log cannot take the digest. Until a majority has stored the checkpoint, no replay is checked.
func TestKnownBugCheckpointReleasesResultsBeforeTheirDigestIsStored(t *testing.T) {
	r := &Replica{comparison: *newStateComparison(0, 3)}
	r.publisher = resultPublisher{
		coreContext: r.comparison.coreContext, protocol: &vsr.Replica{}, comparison: &r.comparison,
		agreement: *newResultAgreement(3), awaitsLoggedDigest: true,
	}
	job := &checkpointJob{
		head: wire.PrepareHeader{Op: 1, RulesVersion: wire.RulesVersion5}, resultsDigest: 1,
		manifest: &storage.Manifest{StateHash: wire.Checksum{'a'}},
	}
	r.publisher.agreement.addOp(&job.head, job.resultsDigest)
	r.publisher.updateCoveredOp(&job.head)
	r.publisher.agreement.addReport(1, wire.ResultsReport{Op: job.head.Op, Digest: job.resultsDigest})
	if r.publisher.publishAgreed(); r.publisher.getAgreedOp() != 1 || r.publisher.getPublishedOp() != 0 {
		t.Fatalf("the agreed op is %d and the published op is %d, expected 1 and 0",
			r.publisher.getAgreedOp(), r.publisher.getPublishedOp())
	}
	r.comparison.reportHashes(job.head.Op, "aa-")
	r.writer.spaceError = syscall.ENOSPC
	if !r.tryConfirmCheckpoint(job) {
		t.Fatal("the checkpoint is not confirmed, although a majority has reported its hash")
	}
	var violation error
	if r.publisher.getPublishedOp() == job.head.Op {
		violation = errors.New("the results are published, and neither a log nor a stored checkpoint has their digest")
	}
	knownbug.ExpectFailure(t, violation)
}
