package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// tryReadState reports whether n completes an unlogged read.
func (n *replicaNode) tryReadState() (isServed bool) {
	isComplete := false
	n.core.ReadState(func(wire.PrepareHeader) {}, func(_ time.Duration, err error) {
		isComplete, isServed = true, err == nil
	})
	n.finishCall()
	n.waitUntil("the read is complete", func() bool { return isComplete })
	return isServed
}

// contradictBackup damages one backup, and has it compared with the other while the disk of the primary stalls.
func (s *simulation) contradictBackup(stallDuration time.Duration) (damaged, intact *replicaNode) {
	primary := s.findPrimary()
	damaged, intact = s.getBackup(primary, 1), s.getBackup(primary, 2)
	s.runFor(time.Second)
	damaged.damageState(100)
	if !damaged.tryReadState() {
		failf("%s refuses a read before the comparison", damaged.name)
	}
	primary.workerTimes[replica.WorkerCheckpoint] = s.now + stallDuration
	s.requestCheckpoint()
	s.runFor(time.Second)
	return damaged, intact
}

func TestContradictedReplicaRefusesReadsUntilAMajorityHasItsHash(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		damaged, intact := s.contradictBackup(10 * time.Second)
		for _, node := range []*replicaNode{damaged, intact} {
			if node.tryReadState() {
				failf("%s serves a read while the comparison is undecided", node.name)
			}
		}
		s.waitForProgress()
		s.waitUntil("the damaged replica has exited", func() bool { return !damaged.hasDamagedState })
		s.runFor(time.Second)
		if !intact.tryReadState() {
			failf("%s refuses a read although a majority has its hash\n%s", intact.name, s.describeNodes())
		}
	})
}
