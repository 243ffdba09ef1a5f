package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// runAfterFirstDraw calls script on a restored cluster, in which replica 0 has synced a history ID and all its
// messages are lost. origin is the checksum of the restored head.
func runAfterFirstDraw(t *testing.T, script func(s *simulation, origin wire.Checksum)) {
	runScript(t, newScriptedParameters(3, 2), func(earlier *simulation) {
		historyID := earlier.forks.historyID
		earlier.takeBackup(earlier.findPrimary())
		earlier.stopReplicas(stopPowerLoss)
		state, _, err := earlier.restoreState(earlier.backups[0], nil, 0)
		requireNoError(err, "read a backup")
		earlier.oracle.commitRestore(historyID)
		state.ApplyRestore(historyID)
		requireNoError(state.RecordRestore(false), "record the restore")
		s := earlier.newSuccessor()
		for _, node := range s.replicas {
			node.writeRestoredDisk(state)
		}
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Sender == 0
		}}
		s.startServers()
		s.waitUntil("replica 0 has a history ID", func() bool { return !s.forks.historyID.IsZero() })
		script(s, state.Head.Checksum)
	})
}

func (n *replicaNode) rebootWithDisk(fileSystem *vfs.MemoryFileSystem) {
	n.stop(stopPowerLoss)
	n.disk.MemoryFileSystem = fileSystem
	n.disk.damageCount++
	n.start()
}

func TestRestoredClusterServesUnderItsSecondHistoryID(t *testing.T) {
	t.Parallel()
	runAfterFirstDraw(t, func(s *simulation, _ wire.Checksum) {
		node := s.replicas[0]
		firstID, firstDisk := s.forks.historyID, node.disk.Clone()
		node.rebootWithDisk(s.newFileSystem())
		s.waitUntil("replica 0 has a second history ID", func() bool { return s.forks.historyID != firstID })
		s.network.filters = nil
		for _, client := range s.clients {
			client.start()
		}
		s.waitForProgress()
		s.waitForConvergence()
		node.rebootWithDisk(firstDisk)
		s.waitForProgress()
		s.waitForConvergence()
		if id := node.storage.GetHistoryID(); id == firstID || id != s.forks.historyID {
			failf("%s has history %s, expected the second ID %s", node.name, id, s.forks.historyID)
		}
	})
}

func TestOracleRefusesEachOtherSecondHistoryID(t *testing.T) {
	t.Parallel()
	runAfterFirstDraw(t, func(s *simulation, origin wire.Checksum) {
		requireRefusal := func(node *replicaNode, head wire.Checksum) {
			t.Helper()
			id := wire.NewHistoryID(1, wire.HistoryID{}, head)
			require.ErrorText(t, s.catchFailure(func() { node.observeHistory(id) }), "has history "+id.String())
		}
		requireRefusal(s.replicas[0], origin) // Its disk is intact.
		s.replicas[0].disk.damageCount++
		requireRefusal(s.replicas[0], wire.Checksum{1})
		requireRefusal(s.replicas[1], origin)
		s.replicas[1].observeHistory(s.forks.historyID)
		requireRefusal(s.replicas[0], origin)
	})
}
