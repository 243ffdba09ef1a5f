package simulator

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	meanArchiveInterval = 100 * time.Millisecond
	maxBackupCount      = 3
)

// runArchiveTimer stands in for the archiver goroutines of the replicas, and for an operator who
// takes backups during the faults. It also makes the archive unwritable at times.
func (s *simulation) runArchiveTimer() {
	archive, hasArchive := s.parameters.archive.(*vfs.MemoryFileSystem)
	if !hasArchive {
		return
	}
	s.schedule(s.drawDelay(meanArchiveInterval), s.runArchiveTimer)
	archive.SetCapacity(0)
	if s.isInjecting && s.drawChance(0.2) {
		archive.SetCapacity(archive.GetUsedBytes() + 1 + s.random.IntN(1024))
	}
	node := s.replicas[s.random.IntN(len(s.replicas))]
	if node.core == nil {
		return
	}
	node.storage.Log.FlushArchive()
	if len(s.backups) < maxBackupCount && s.drawChance(0.05) {
		s.takeBackup(node)
	}
}

// takeBackup may fail only on a disk that has lost data, or while node replaces its log.
func (s *simulation) takeBackup(node *replicaNode) {
	source := &replay.Source{ClusterID: clusterID, Application: s.parameters.application, Storage: node.storage}
	source.GetCommittedRange = func() (firstOp, lastOp uint64, err error) {
		firstOp, lastOp = node.core.GetCommittedRange()
		return firstOp, lastOp, nil
	}
	var output bytes.Buffer
	err := backup.Write(context.Background(), source, 0, &output)
	s.tracef("backup of %s: %d bytes, error %v", node.name, output.Len(), err)
	switch {
	case err == nil:
		s.backups = append(s.backups, output.Bytes())
	case !errors.Is(err, storage.ErrNotRetained) && node.disk.damageCount == 0 && !node.disk.HasCrashed():
		failf("the backup of %s fails: %v", node.name, err)
	}
}

// waitUntilArchived waits until every replica has archived the last executed op, which no later op
// proves committed. Every acknowledged request is at or before that op. One replica is not enough,
// because its archive has a gap where it installed a checkpoint.
func (s *simulation) waitUntilArchived(archive *vfs.MemoryFileSystem) {
	archive.SetCapacity(0)
	s.waitUntil("the last op is archived", func() bool {
		lastOp, isArchived := uint64(len(s.oracle.log)), true
		for _, node := range s.getMembers() {
			if node.core == nil {
				return false
			}
			node.storage.Log.FlushArchive()
			status := node.core.GetStatus()
			// A backup can hold a committed op that the oracle learns only when a replica executes it.
			isArchived = isArchived && status.CommitOp == lastOp &&
				(status.ArchivedOp == lastOp || status.OldestOp > lastOp)
		}
		return isArchived
	})
}

// checkRestores requires that each backup and the archive restore every executed op, and the state
// of the cluster's last checkpoint. Only lost data on a disk excuses a gap, which must be reported.
func (s *simulation) checkRestores(archiveFiles []storage.LocatedFile, hasLostData bool) {
	expectedHead, checkpointOp := s.oracle.log[len(s.oracle.log)-1].prepare.PrepareHeader,
		s.getMembers()[0].disk.checkpointOp
	for index, content := range s.backups {
		state, summary, err := s.restoreState(content, archiveFiles, 0)
		if errors.Is(err, archive.ErrGap) && hasLostData {
			continue
		}
		requireNoError(err, "restore a backup and the archive")
		if state.Head != expectedHead {
			failf("backup %d and the archive restore op %d, expected op %d", index, state.Head.Op, expectedHead.Op)
		}
		if summary.Checkpoint.Op > checkpointOp {
			continue
		}
		state, _, err = s.restoreState(content, archiveFiles, checkpointOp)
		requireNoError(err, "restore up to the last checkpoint")
		if actual, expected := computeStateHash(state), s.oracle.stateHashes[checkpointOp]; actual != expected {
			failf("backup %d restores state hash %s at op %d, expected %s", index, actual, checkpointOp, expected)
		}
		s.counters[CounterRestore]++
	}
}

func (s *simulation) restoreState(
	content []byte, files []storage.LocatedFile, lastOp uint64,
) (*replay.State, *backup.Summary, error) {
	state := s.newState()
	stopPoint := backup.StopPoint{LastOp: lastOp}
	summary, err := backup.RebuildState(context.Background(), state, bytes.NewReader(content), files, stopPoint)
	return state, summary, err
}

// computeStateHash writes the checkpoint that a restore would write.
func computeStateHash(state *replay.State) wire.Checksum {
	target, err := storage.Open(vfs.NewMemoryFileSystem(32, 0), storage.Identity{}, storage.Options{Secret: 1})
	requireNoError(err, "open the restored directory")
	manifest, err := backup.WriteCheckpoint(context.Background(), target, state, state.Head)
	requireNoError(err, "write the restored checkpoint")
	return manifest.StateHash
}
