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
	var violation error
	switch text, _ := model.findViolation(); text {
	case "":
	case violationStart:
		violation = errors.New(text)
	default:
		t.Fatalf("the search reports %q, expected %q", text, violationStart)
	}
	knownbug.ExpectFailure(t, violation)
}
