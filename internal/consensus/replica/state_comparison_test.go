package replica

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func newStateComparison(index, replicaCount int) *stateComparison {
	logger := slog.New(slog.DiscardHandler)
	membership := wire.NewMembership(replicaCount)
	return &stateComparison{coreContext: &coreContext{index: index, membership: &membership, logger: logger}}
}

// reportHashes takes one byte per replica: its hash at op, '?' if it has none, or '-' if it has none and is not live.
// A replica with an upper-case hash is recovering.
func (c *stateComparison) reportHashes(op uint64, hashes string) {
	c.getPeerState = func(index int) (*wire.ReplicaState, bool) {
		if hashes[index] == '?' || hashes[index] == '-' {
			return &wire.ReplicaState{}, hashes[index] == '?'
		}
		hash, status := strings.ToLower(hashes)[index], wire.StatusNormal
		if hash != hashes[index] {
			status = wire.StatusRecovering
		}
		checkpoint := wire.CheckpointSummary{Op: op, StateHash: wire.Checksum{hash}}
		return &wire.ReplicaState{Status: status, Checkpoint: checkpoint}, true
	}
	own, _ := c.getPeerState(c.index)
	c.compareStateHashes(own.Checkpoint)
}

func TestAgreementOfReplica0(t *testing.T) {
	for expected, cases := range map[stateAgreement]string{
		agreementUndecided:   "a?? a-- ab? ?ab ?aa aab? aabb? abc?? aabb??",
		agreementConfirmed:   "a aab aa- aaab aaabb aaaabb",
		agreementOutnumbered: "abb? abb?? abbc? abbb?- abB",
		agreementOutvoted:    "abb abbb aabbb abbbb-",
		agreementImpossible:  "ab abc ab- aabb abc? aabbc abcd? abb-- aaabbb aabbc? ?abcde",
	} {
		for hashes := range strings.FieldsSeq(cases) {
			c := newStateComparison(0, len(hashes))
			c.reportHashes(5, hashes)
			if c.agreement != expected || errors.Is(c.failure, ErrDiverged) != (expected == agreementOutvoted) {
				t.Errorf("%s: agreement is %d with failure %v, expected %d", hashes, c.agreement, c.failure, expected)
			}
		}
	}
}

func TestOneDamagedReplicaStopsNoOtherReplica(t *testing.T) {
	for replicaCount := 3; replicaCount <= wire.MaxReplicaCount; replicaCount++ {
		for unknownMask := range 1 << replicaCount {
			hashes := []byte(strings.Repeat("a", replicaCount-1) + "b")
			for index := range hashes {
				if unknownMask&(1<<index) != 0 {
					hashes[index] = '?'
				}
			}
			c := newStateComparison(0, replicaCount)
			c.reportHashes(5, string(hashes))
			if !c.canAnswer() {
				t.Errorf("%s: agreement is %d, expected that replica 0 answers", hashes, c.agreement)
			}
		}
	}
}

func TestDisagreementLastsUntilAMajorityAgrees(t *testing.T) {
	c := newStateComparison(0, 3)
	for _, step := range []struct {
		op        uint64
		hashes    string
		canAnswer bool
	}{
		{5, "ab?", true},
		{7, "d??", true},
		{5, "??c", false}, // Replica 0 has already replaced this checkpoint.
		{9, "e?-", false},
		{9, "ee-", true},
	} {
		c.reportHashes(step.op, step.hashes)
		if c.canAnswer() != step.canAnswer {
			t.Fatalf("%+v: agreement is %d", step, c.agreement)
		}
	}
}

func TestRebuiltPeerOutdatesADisagreement(t *testing.T) {
	c := newStateComparison(0, 3)
	for _, step := range []struct {
		op         uint64
		hashes     string
		isOutdated bool
	}{
		{13, "abc", false},
		{13, "a-c", false},
		{13, "a?c", true},
		{5, "ddd", true},
		{16, "eee", false},
	} {
		c.reportHashes(step.op, step.hashes)
		if c.isDisagreementOutdated(0) != step.isOutdated || c.isDisagreementOutdated(1) ||
			c.canAnswer() != (step.op == 16) {
			t.Fatalf("%+v: agreement is %d, outdated is %v", step, c.agreement, c.isDisagreementOutdated(0))
		}
	}
}

// The rebuilt peers skip each new checkpoint, because they are still writing that of op 5.
func TestComparisonIsRepeatedAfterASlowCheckpointOfRebuiltPeers(t *testing.T) {
	c := newStateComparison(0, 3)
	c.reportHashes(13, "abc")
	c.reportHashes(13, "a??")
	for op := uint64(14); op < 100 && c.isDisagreementOutdated(0); op++ {
		c.reportHashes(op, "a??")
	}
	c.reportHashes(5, "ddd")
	if c.canAnswer() || !c.isDisagreementOutdated(0) {
		t.Fatalf("agreement is %d, expected a disagreement and a request for another checkpoint", c.agreement)
	}
}

func TestComparisonIsRepeatedIfRebuiltPeersSkipDifferentCheckpoints(t *testing.T) {
	c := newStateComparison(0, 3)
	c.reportHashes(13, "abc")
	c.reportHashes(14, "a?d")
	c.reportHashes(15, "ad?")
	c.getPeerState = func(index int) (*wire.ReplicaState, bool) {
		return &wire.ReplicaState{Checkpoint: wire.CheckpointSummary{Op: []uint64{15, 15, 14}[index]}}, true
	}
	if !c.isDisagreementOutdated(0) {
		t.Fatal("the replicas share no checkpoint after op 13, expected a request for another one")
	}
}

// Replica 4 has been rebuilt, and replica 1 has skipped both checkpoints. Only with its hash do they make a majority.
func TestComparisonIsRepeatedForAPeerWithoutAHash(t *testing.T) {
	c := newStateComparison(0, 5)
	c.reportHashes(45, "a?b-c")
	c.reportHashes(50, "d?e-d")
	if c.canAnswer() || !c.isDisagreementOutdated(0) {
		t.Fatalf("agreement is %d, expected a disagreement and a request for another checkpoint", c.agreement)
	}
}

// Each string of hashes is the report of the next checkpoint.
func TestUndecidedMismatchStopsTheUnloggedReadsOfReplica0(t *testing.T) {
	for reports, expected := range map[string]bool{
		"ab?": false, "ab? cd?": false, "aaa bc?": false, "ab? c-?": false, "aab??": false, "aab cd?": false,
		"a??": true, "?ab": true, "aab": true, "ab? c?c": true, "aab c??": true, "ab??? cc???": true,
		"aab c?d": true,
	} {
		checkpoints := strings.Fields(reports)
		c := newStateComparison(0, len(checkpoints[0]))
		for index, hashes := range checkpoints {
			c.reportHashes(uint64(13+index), hashes)
		}
		if !c.canAnswer() || c.canServeReads() != expected {
			t.Errorf("%s: canAnswer is %t and canServeReads %t, expected true and %t", reports, c.canAnswer(),
				c.canServeReads(), expected)
		}
	}
}

func TestRestartedPeerContradictsAgain(t *testing.T) {
	c := newStateComparison(0, 3)
	c.reportHashes(1, "aab")
	c.markHashesOutdated(2)
	if c.reportHashes(2, "c?d"); c.canServeReads() {
		t.Fatal("the replica serves reads although the new process of the outvoted peer has another hash")
	}
}

func TestMismatchOutlastsTheHashesOfItsCheckpoint(t *testing.T) {
	c := newStateComparison(0, 3)
	c.reportHashes(1, "ab?")
	for op := range uint64(2 * maxComparedCheckpointCount) {
		c.reportHashes(2+op, "a??")
	}
	if c.canServeReads() {
		t.Fatal("the replica serves reads although no majority has had its hash since the mismatch")
	}
}

// No replica writes the logged checkpoints, as on full disks.
func TestIntervalOfTheRepeatedComparisonDoubles(t *testing.T) {
	c := newStateComparison(0, 3)
	for _, op := range []uint64{13, 30} {
		c.reportHashes(op, "abc")
		c.reportHashes(op, "a??")
		var ticks []int
		for startTick := c.tick; c.tick < startTick+1000; c.tick++ {
			c.retryComparison(0, false, func() bool {
				ticks = append(ticks, c.tick-startTick)
				return true
			})
		}
		if expected := []int{0, 20, 60, 140, 300, 620}; !slices.Equal(ticks, expected) {
			t.Fatalf("op %d: checkpoints are logged at ticks %v, expected %v", op, ticks, expected)
		}
	}
}

// Each string of hashes is the report of the next checkpoint.
func TestComparisonOfOtherResultsIsRepeatedUntilAllHaveOneCheckpoint(t *testing.T) {
	for reports, expected := range map[string]bool{
		"a?? ab?": true, "a?c ab?": true, "aa?": true, "?bc": true, "abc ?bc": true,
		"abc": false, "aab": false, "aa-": false,
	} {
		for _, hasOtherResults := range []bool{false, true} {
			c, isLogged := newStateComparison(0, 3), false
			for index, hashes := range strings.Fields(reports) {
				c.reportHashes(uint64(13+index), hashes)
			}
			c.retryComparison(0, hasOtherResults, func() bool {
				isLogged = true
				return true
			})
			if isLogged != (expected && hasOtherResults) {
				t.Errorf("reports %q, hasOtherResults %v: isLogged is %v", reports, hasOtherResults, isLogged)
			}
		}
	}
}

// Replica 2 has other results and writes no checkpoint, while the majority confirms each new one.
func TestConfirmedCheckpointsKeepTheIntervalOfTheRepeatedComparison(t *testing.T) {
	c, op := newStateComparison(0, 3), uint64(13)
	for ; c.tick < 1000; c.tick++ {
		c.reportHashes(op, "aa?")
		c.retryComparison(0, true, func() bool {
			op++
			return true
		})
	}
	if checkpointCount := op - 13; checkpointCount != 6 {
		t.Fatalf("%d checkpoints are logged in 1000 ticks, expected 6", checkpointCount)
	}
}
