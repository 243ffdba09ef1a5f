package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// failingArchive creates no file while *isFailing.
type failingArchive struct {
	vfs.FileSystem
	isFailing *bool
}

func (a failingArchive) Open(name string, create bool) (vfs.File, error) {
	if create && *a.isFailing {
		return nil, vfs.ErrNoSpace
	}
	return a.FileSystem.Open(name, create)
}

// corruptOldestBase corrupts the manifest file or the own chunks of the checkpoint from which the log can be replayed.
func (n *replicaNode) corruptOldestBase(isManifest bool) {
	checkpoints := n.storage.Checkpoints
	base := checkpoints.FindOldest(n.storage.Log.GetOldestOp() - 1)
	if isManifest {
		n.stop(stopKill)
		n.disk.GetContent(fmt.Sprintf("checkpoint-retained-%020d", base.Head.Op))[0] ^= 1
		n.start()
		return
	}
	for index, chunk := range base.Chunks {
		stored, err := checkpoints.ReadStoredChunk(base, index)
		requireNoError(err, "read a chunk")
		if !slices.Contains(checkpoints.FindOldest(base.Head.Op+1).Chunks, chunk) {
			content := n.disk.GetContent("checkpoint-chunks")
			content[bytes.Index(content, stored)] ^= 1
		}
	}
}

// deleteOldestBase deletes the manifest file of the checkpoint from which the log can be replayed.
func (n *replicaNode) deleteOldestBase() {
	base := n.storage.Checkpoints.FindOldest(n.storage.Log.GetOldestOp() - 1)
	n.stop(stopKill)
	requireNoError(n.disk.Remove(fmt.Sprintf("checkpoint-retained-%020d", base.Head.Op)), "delete the base")
	n.start()
	if n.core.GetStatus().HasRecycledLog {
		failf("HasRecycledLog is true without the base at op %d", base.Head.Op)
	}
}

// repeatArchivePasses replaces the uploader's timer, which a simulated log lacks. A standby uploads only after several
// passes without progress.
func (n *replicaNode) repeatArchivePasses() {
	n.storage.Log.FlushArchive()
	n.post(500*time.Millisecond, n.repeatArchivePasses)
}

func TestReplacedEventLogReplicaSkipsNoUnarchivedOpAfterACorruptBase(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ isManifest, isArchiveRepaired, isDeleted bool }{
		{}, {true, true, false}, {isDeleted: true},
	} {
		p, isFailing := newEventLogCatchUpParameters(), false
		p.replica.TransferTicks = 25 // The longest backoff stays below livenessTimeout.
		p.storage.RetentionBytes, p.storage.KeepsUnarchivedOps = 2<<20, true
		p.archive = failingArchive{vfs.NewMemoryFileSystem(32, 0), &isFailing}
		runScript(t, p, func(s *simulation) {
			s.loadUntilRecycled(1)
			isFailing = true
			primary := s.findPrimary()
			replaced, intact := s.getBackup(primary, 1), s.getBackup(primary, 2)
			unarchivedOp := primary.core.GetHeadOp() + 1
			s.loadUntil("only one base precedes the unarchived ops", time.Minute, func() bool {
				base := primary.storage.Checkpoints.FindOldest(primary.storage.Log.GetOldestOp() - 1)
				next := primary.storage.Checkpoints.FindOldest(base.Head.Op + 1)
				return next != nil && next.Head.Op > unarchivedOp
			})
			if testCase.isDeleted {
				primary.deleteOldestBase()
			} else {
				primary.corruptOldestBase(testCase.isManifest)
			}
			s.waitForConvergence()
			// The intact replica confirms the history, but sends no checkpoint yet.
			s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
				return 0, int(message.Sender) == intact.index && message.Type == wire.PeerManifest
			}}
			replaced.stop(stopKill)
			s.eraseDisk(replaced)
			replaced.start()
			s.runFor(10 * time.Second)
			if oldestOp := replaced.storage.Log.GetOldestOp(); oldestOp > unarchivedOp {
				failf("the log starts at op %d, but op %d is not archived", oldestOp, unarchivedOp)
			}
			if isFailing = !testCase.isArchiveRepaired; isFailing {
				s.network.filters = nil
			} else {
				primary.repeatArchivePasses()
			}
			s.waitUntil("the replica has caught up", replaced.isCurrent)
			if isFailing {
				s.requireLogCopies(unarchivedOp, len(s.replicas))
			}
		})
	}
}
