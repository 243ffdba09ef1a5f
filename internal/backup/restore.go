package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/config"
	"github.com/palomar-seats/packlog/internal/replay"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/wire"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Cluster is the new cluster. It needs a new ID and the limits of the backup.
	Cluster *config.Cluster
	// ReplicaIndexes selects the data directories to create; empty selects all.
	ReplicaIndexes []int
	BackupPath     string
	// ArchiveDirectories hold the archived log of the backup's cluster.
	ArchiveDirectories []string
	// LastOp, if not 0, and LastTime, if not zero, exclude every later op.
	LastOp   uint64
	LastTime time.Time
}

// RestoreResult describes the restored state. It depends only on the backup's
// cluster and on Head, so separate runs for each replica give the same one.
type RestoreResult struct {
	Backup *Summary
	// Head is the last restored op.
	Head            wire.PrepareHeader
	StateHash       wire.Checksum
	PausedShowCount int
	Directories     []string
}

// Restore creates the data directories of a new cluster from a backup and the
// archived log after it, with every open sale paused. It changes no existing data.
func Restore(ctx context.Context, options RestoreOptions) (*RestoreResult, error) {
	result := &RestoreResult{}
	if err := options.selectDirectories(result); err != nil {
		return nil, err
	}
	archiveFiles, err := listArchives(options.ArchiveDirectories)
	if err != nil {
		return nil, err
	}
	state := replay.NewState(options.Cluster.Limits)
	defer state.Close()
	if result.Backup, err = options.loadCheckpoint(ctx, state); err != nil {
		return nil, err
	}
	archiveFiles = slices.DeleteFunc(archiveFiles, func(file archiveFile) bool { return file.ClusterID != result.Backup.ClusterID })
	if len(options.ArchiveDirectories) > 0 && len(archiveFiles) == 0 {
		return nil, fmt.Errorf("%v has no archive file of cluster %s", options.ArchiveDirectories, result.Backup.ClusterID)
	}
	if err := options.applyLog(ctx, state, archiveFiles); err != nil {
		return nil, err
	}
	result.Head, result.PausedShowCount = state.Head, state.Inventory.PauseOpenSales()

	// Pausing has changed the state, so the new history starts with an op of its own.
	head := wire.NewPrepare(wire.PrepareHeader{
		Parent: state.Head.Checksum, Op: state.Head.Op + 1, Commit: state.Head.Op,
		Timestamp: state.Head.Timestamp + 1, Offset: state.Head.Offset + wire.PrepareHeaderSize,
	}, nil).PrepareHeader
	for position, directory := range result.Directories {
		if result.StateHash, err = options.writeDirectory(ctx, directory, options.ReplicaIndexes[position], state, head); err != nil {
			return nil, fmt.Errorf("write %s (delete the restored directories before another attempt): %w", directory, err)
		}
	}
	return result, nil
}

func (o *RestoreOptions) selectDirectories(result *RestoreResult) error {
	replicaCount := len(o.Cluster.Replicas)
	if o.ReplicaIndexes = slices.Compact(slices.Sorted(slices.Values(o.ReplicaIndexes))); len(o.ReplicaIndexes) == 0 {
		for index := range replicaCount {
			o.ReplicaIndexes = append(o.ReplicaIndexes, index)
		}
	}
	for _, index := range o.ReplicaIndexes {
		if err := checkReplicaIndex(index, replicaCount); err != nil {
			return err
		}
		directory := o.Cluster.GetDataDirectory(index)
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !entry.IsDir() }) {
			return fmt.Errorf("data directory %s is not empty; restore never overwrites data", directory)
		}
		result.Directories = append(result.Directories, directory)
	}
	return nil
}

func (o *RestoreOptions) readBackupFile(visit visitor) (*Summary, error) {
	file, err := os.Open(o.BackupPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := readBackup(file, visit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.BackupPath, err)
	}
	return summary, nil
}

// loadCheckpoint verifies the whole backup and loads its checkpoint into state.
func (o *RestoreOptions) loadCheckpoint(ctx context.Context, state *replay.State) (*Summary, error) {
	var chunkIDs []uint64
	summary, err := o.readBackupFile(visitor{visitHeader: o.checkHeader, visitChunk: func(id uint64, data []byte) error {
		chunkIDs = append(chunkIDs, id)
		return errors.Join(ctx.Err(), state.Store.LoadChunk(id, data))
	}})
	if err != nil {
		return nil, err
	}
	if o.isExcluded(summary.Checkpoint) {
		return nil, fmt.Errorf("the backup cannot restore a point before its checkpoint, op %d at %s; use an older backup",
			summary.Checkpoint.Op, GetLoggedTime(summary.Checkpoint).Format(time.RFC3339Nano))
	}
	for _, id := range chunkIDs {
		state.Store.MarkChunkDirty(id)
	}
	state.FinishLoading(summary.Checkpoint)
	return summary, nil
}

func (o *RestoreOptions) checkHeader(header Header) error {
	if header.ClusterID == o.Cluster.ClusterID {
		return fmt.Errorf("the cluster file has the backup's cluster ID %s; create a new cluster with 'packlog init', so that no old replica can join it", header.ClusterID)
	}
	if header.Limits != o.Cluster.Limits {
		return fmt.Errorf("the [limits] of the cluster file are %+v, and must equal those of the backup, %+v", o.Cluster.Limits, header.Limits)
	}
	return nil
}

func (o *RestoreOptions) isExcluded(header wire.PrepareHeader) bool {
	return o.LastOp != 0 && header.Op > o.LastOp || !o.LastTime.IsZero() && GetLoggedTime(header).After(o.LastTime)
}

// applyLog executes the log of the backup and then that of the archive.
func (o *RestoreOptions) applyLog(ctx context.Context, state *replay.State, archiveFiles []archiveFile) error {
	applyPrepare := func(prepare *wire.Prepare) error {
		if o.isExcluded(prepare.PrepareHeader) {
			return errStopPoint
		}
		return errors.Join(ctx.Err(), state.Apply(prepare))
	}
	_, err := o.readBackupFile(visitor{visitPrepare: applyPrepare})
	if err == nil {
		err = readArchivedLog(archiveFiles, state.Head, applyPrepare)
	}
	switch {
	case errors.Is(err, errStopPoint) || o.LastOp != 0 && state.Head.Op == o.LastOp:
		return ctx.Err()
	case err == nil && o.LastOp > state.Head.Op:
		return fmt.Errorf("the backup and the archive end at op %d, before the requested op %d", state.Head.Op, o.LastOp)
	}
	return err
}

// writeDirectory stores state as the checkpoint of a new replica. Until the
// last step the directory counts as an empty disk.
func (o *RestoreOptions) writeDirectory(ctx context.Context, directory string, replicaIndex int, state *replay.State, head wire.PrepareHeader) (wire.Checksum, error) {
	fileSystem, err := storage.NewOSFileSystem(directory)
	if err != nil {
		return wire.Checksum{}, err
	}
	target, err := storage.Open(fileSystem, replay.GetIdentity(o.Cluster, replicaIndex), storage.Options{RetentionBytes: math.MaxInt64})
	if err != nil {
		return wire.Checksum{}, err
	}
	defer target.Close()
	writer, err := target.Checkpoints.Begin(head)
	if err != nil {
		return wire.Checksum{}, err
	}
	defer writer.Abort()
	snapshot := state.Store.BeginSnapshot()
	defer snapshot.Finish(false) // The chunks stay dirty for the next directory.
	if err := snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error { return errors.Join(ctx.Err(), writer.WriteChunk(id, data)) }); err != nil {
		return wire.Checksum{}, err
	}
	manifest, err := writer.Commit()
	if err != nil {
		return wire.Checksum{}, err
	}
	if err := target.Log.Reset(head); err != nil {
		return wire.Checksum{}, err
	}
	return manifest.StateHash, target.WriteMetadata(storage.Metadata{WasVerified: true})
}
