package vsr

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// A process of TrustDisk counts a peer, is paused and replaced, resumes, and completes its verification.
func TestKnownBugSupersededTrustedProcessCompletesItsVerification(t *testing.T) {
	model := generationModel{replicaCount: 4, faultCount: 3, disturbedCount: 1}
	model.requireNoViolation(t)
	model.checksTrustedStarts = true
	model.expectViolation(t, violationStart)
}

// Two copies of a sealed disk claim generations. One is outranked, makes a higher claim that reaches no peer, and is
// trusted and paused. The other recovers with its earlier claim, and the trusted one then resumes.
func TestTrustedProcessDoesNotOutrankTheRecoveryOfAnEarlierClaim(t *testing.T) {
	faults := []modelFault{
		{faultSealAndCopy, 0}, {faultResume, 0}, {faultTrust, 0}, {faultResume, 0}, {faultResume, 0},
	}
	model := generationModel{replicaCount: 3, faultCount: len(faults), disturbedCount: 1, faults: faults}
	model.requireNoViolation(t)
}

// A copy of a sealed disk is paused in its recovery. The other copy is trusted with a higher claim that two peers have
// recorded. The first resumes beside the other two peers.
func TestKnownBugProcessFromBeforeATrustServesWithUninformedPeers(t *testing.T) {
	faults := []modelFault{
		{faultSealAndCopy, 0}, {faultResume, 0}, {faultResume, 0}, {faultTrust, 0}, {faultResume, 0},
	}
	model := generationModel{replicaCount: 5, faultCount: len(faults), disturbedCount: 1, faults: faults}
	model.expectViolation(t, violationMajority)
}

func (m *generationModel) expectViolation(t *testing.T, expected string) {
	t.Helper()
	var violation error
	switch text, _ := m.findViolation(); text {
	case "":
	case expected:
		violation = errors.New(text)
	default:
		t.Fatalf("the search reports %q, expected %q", text, expected)
	}
	knownbug.ExpectFailure(t, violation)
}
