package vsr

import (
	"errors"
	"slices"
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

func TestGenerationModelWithTrustInEmptyDisks(t *testing.T) {
	for _, bounds := range [][3]int{{3, 4, 2}, {4, 3, 3}, {5, 4, 1}} {
		model := generationModel{replicaCount: bounds[0], faultCount: bounds[1], disturbedCount: bounds[2]}
		model.trustsEmptyDisks = true
		model.requireNoViolation(t)
	}
	model := generationModel{
		replicaCount: 5, faultCount: 4, disturbedCount: 2, sequentialFaultCount: 2, trustsEmptyDisks: true,
		faults: []modelFault{{faultMove, 0}, {faultMoveEmpty, 1}, {faultResume, 0}, {faultTrust, 1}},
	}
	model.requireNoViolation(t)
	model.emptyDiskKeepsHistory = true
	if violation, _ := model.findViolation(); violation != violationMajority {
		t.Errorf("the result with emptyDiskKeepsHistory is %q, expected %q", violation, violationMajority)
	}
}

// The model finds this trace with six replicas. Replicas 4 and 5 miss the replacement of replica 2.
func TestKnownBugTrustedEmptyDiskServesWithAResumedProcess(t *testing.T) {
	c := newTestCluster(t, 6)
	historyID, lagging := c.nodes[0].GetHistoryID(), slices.Clone(c.nodes[4:])
	c.nodes[4], c.nodes[5] = &testNode{}, &testNode{}
	paused := c.replacePausedNode(2)
	acknowledged := c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[3].kill()
	c.nodes[2], c.nodes[4], c.nodes[5] = paused, lagging[0], lagging[1]
	for _, node := range c.nodes {
		node.isDiverged = true
	}
	c.nodes[0].reboot(testDisk{})
	c.advance(500)
	c.nodes[0].runTrustCommand()
	violation := c.findLostOp(acknowledged)
	if c.nodes[0].GetHistoryID() != historyID {
		violation = nil
	}
	knownbug.ExpectFailure(t, violation)
}
