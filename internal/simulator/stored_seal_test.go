package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// killDuringSealWrite kills one backup, and then the other, which it returns, before its seal is synced.
func (s *simulation) killDuringSealWrite() (node *replicaNode) {
	primary := s.findPrimary()
	node = s.getBackup(primary, 1)
	s.getBackup(primary, 2).stop(stopKill)
	s.waitForProgress()
	node.stopGracefully(func() { failf("%s has completed its stop", node.name) })
	node.setSlowdown(slowdown{syncDelay: 100 * time.Millisecond})
	s.waitUntil("the watermark is replaced", func() bool {
		_, exists := node.watermark.Load()
		return !exists
	})
	node.stop(stopKill)
	node.setSlowdown(slowdown{})
	return node
}

func TestBareMajorityResumesAfterKillsDuringASealedStopAndStart(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		witness := s.findPrimary()
		node := s.killDuringSealWrite()
		sealedGeneration := node.commitments.highestGeneration
		witness.setSlowdown(slowdown{syncDelay: 200 * time.Millisecond})
		node.start()
		if seal := node.storage.Recovered.Metadata.Seal; seal != (wire.StopSeal{}) {
			failf("the disk has the seal %+v, expected none", seal)
		}
		s.waitUntil("the claim is synced", func() bool { return node.commitments.highestGeneration > sealedGeneration })
		for range 2 {
			node.stop(stopKill)
			node.start()
		}
		witness.setSlowdown(slowdown{})
		s.waitForProgress()
	})
}

func TestStoredSealVerifiesNoOlderDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		oldDisk := s.getBackup(s.findPrimary(), 1).disk.Clone()
		node := s.killDuringSealWrite()
		node.disk.MemoryFileSystem = oldDisk
		node.disk.damageCount++
		node.start()
		s.runFor(2 * time.Second)
		if node.role.Status != wire.StatusRecovering {
			failf("%s has status %s with an old disk, expected %s", node.name, node.role.Status, wire.StatusRecovering)
		}
	})
}
