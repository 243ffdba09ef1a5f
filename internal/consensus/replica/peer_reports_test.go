package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDigestOfADeadProcessCompletesNoMajority(t *testing.T) {
	header := wire.PrepareHeader{Op: 1, Checksum: wire.Checksum{1}, RulesVersion: wire.RulesVersion4}
	for _, fate := range []string{"running", "restarted", "silent"} {
		for _, isSpeculation := range []bool{false, true} {
			r := &Replica{comparison: *newStateComparison(0, 3)}
			r.publisher.agreement = *newResultAgreement(3)
			a := &r.publisher.agreement
			r.followIncarnation(1, 100)
			if isSpeculation {
				a.addSpeculation(1, wire.SpeculationReport{Op: 1, Digest: 7, Checksum: header.Checksum})
			} else {
				a.addReport(1, wire.ResultsReport{Op: 1, Digest: 7})
			}
			if fate == "restarted" {
				r.followIncarnation(1, 101)
			}
			a.getPeerState = func(int) (*wire.ReplicaState, bool) { return &wire.ReplicaState{}, fate != "silent" }
			a.addOp(&header, 7)
			if a.advanceAgreement(); (a.agreed.header.Op == 1) != (fate == "running") {
				t.Errorf("%s peer, isSpeculation %t: the agreed op is %d", fate, isSpeculation, a.agreed.header.Op)
			}
		}
	}
}

func TestStateHashOfADeadProcessConfirmsNoCheckpoint(t *testing.T) {
	r := &Replica{comparison: *newStateComparison(0, 3)}
	c := &r.comparison
	for incarnation, step := range []struct {
		hashes     string
		expectedOp uint64
	}{{"aa?", 5}, {"a??", 0}, {"aa?", 5}} {
		r.followIncarnation(1, uint64(incarnation))
		c.reportHashes(5, step.hashes)
		if actual := c.findMajorityHash().Op; actual != step.expectedOp {
			t.Errorf("incarnation %d: a majority has checkpoint %d, expected %d", incarnation, actual, step.expectedOp)
		}
	}
	if c.reportHashes(5, "a-?"); c.hasMajorityAt(5, wire.Checksum{'a'}) {
		t.Error("the hash of a silent peer completes a majority")
	}
}

// clockOnlyHost suffices for vsr.NewReplica.
type clockOnlyHost struct{ vsr.Host }

func (clockOnlyHost) GetTime() (time.Duration, int64) { return 0, 0 }

func TestForkDiscardsTheReportsOfPeers(t *testing.T) {
	opened, err := storage.Open(vfs.NewMemoryFileSystem(512, 1), storage.Identity{ReplicaCount: 3}, storage.Options{})
	require.NoError(t, err)
	defer opened.Close()
	r := &Replica{Config: Config{Storage: opened}, comparison: *newStateComparison(0, 3)}
	r.coreContext, r.publisher.agreement = r.comparison.coreContext, *newResultAgreement(3)
	enterHistory := func(id wire.HistoryID) {
		config := vsr.Config{InitialMembership: *r.membership, Random: rand.New(rand.NewPCG(1, 0))}
		r.protocol = vsr.NewReplica(config, vsr.DiskState{Metadata: storage.Metadata{HistoryID: id}}, clockOnlyHost{})
		r.followHistory()
	}
	root := wire.HistoryID{1}
	enterHistory(root)
	r.comparison.reportHashes(5, "?bb")
	r.publisher.agreement.addReport(1, wire.ResultsReport{Op: 1, Digest: 1})
	if enterHistory(root); r.comparison.findMajorityHash().Op != 5 {
		t.Fatal("the peers' hashes are discarded within one history")
	}

	enterHistory(wire.NewForkHistoryID(1<<20, root, 0))
	r.comparison.reportHashes(3, "aa?")
	if actual := r.comparison.findMajorityHash().Op; actual != 3 {
		t.Errorf("a majority has checkpoint %d, expected 3", actual)
	}
	if r.comparison.reportHashes(5, "a??"); !r.comparison.canAnswer() {
		t.Errorf("the hashes of the replaced history give agreement %d", r.comparison.agreement)
	}
	r.publisher.agreement.executeUntil(1, wire.LatestRulesVersion)
	r.publisher.agreement.requireAgreedOp(t, 0)
}
