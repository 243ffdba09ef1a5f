package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Application *packlog.Application
	// Cluster is the new cluster. It needs a new ID and the limits of the backup.
	Cluster *config.Cluster
	// ReplicaIndexes selects the data directories to create; empty selects all.
	ReplicaIndexes []int
	BackupPath     string
	// ArchiveDirectories hold the archived log of the backup's cluster, in addition to
	// Cluster.ArchiveDirectory.
	ArchiveDirectories []string
	// SkipsArchive restores only the backup, even if its cluster had an archive.
	SkipsArchive bool
	StopPoint
}

// RestoreResult describes the restored state. It depends only on the backup's
// cluster and on Head, so separate runs for each replica give the same one.
type RestoreResult struct {
	Backup *Summary
	// Head is the last restored op.
	Head      wire.PrepareHeader
	StateHash wire.Checksum
	// Report is zero unless the state machine is a packlog.Restorer.
	Report      packlog.RestoreReport
	Directories []string
}

// Restore creates the data directories of a new cluster from a backup and the
// archived log after it. It changes no existing data.
func Restore(ctx context.Context, options RestoreOptions) (*RestoreResult, error) {
	application := options.Application
	if err := options.Cluster.CheckApplication(application.Name, application.DefaultLimits); err != nil {
		return nil, err
	}
	result := &RestoreResult{}
	if err := options.selectDirectories(result); err != nil {
		return nil, err
	}
	file, err := os.Open(options.BackupPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header, err := readHeader(file)
	if err == nil {
		err = options.checkHeader(header)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.BackupPath, err)
	}
	archiveFiles, err := options.findArchiveFiles(header)
	if err != nil {
		return nil, err
	}
	state, err := replay.NewState(options.Application, options.Cluster.Limits)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if result.Backup, err = RebuildState(ctx, state, file, archiveFiles, options.StopPoint); err != nil {
		return nil, fmt.Errorf("restore %s: %w", options.BackupPath, err)
	}
	result.Head = state.Head
	if restorer, exists := state.Machine.(packlog.Restorer); exists {
		result.Report = restorer.FinishRestore()
	}

	// FinishRestore may have changed the state, so the new history starts with an op of its own.
	head := wire.NewPrepare(wire.PrepareHeader{
		Parent: state.Head.Checksum, Op: state.Head.Op + 1, Commit: state.Head.Op,
		Timestamp: state.Head.Timestamp + 1, Offset: state.Head.Offset + wire.PrepareHeaderSize,
		RulesVersion: state.Head.RulesVersion,
		PrepareClock: wire.PrepareClock{CalendarOffset: state.Head.CalendarOffset,
			WallClockLead: state.Head.WallClockLead},
	}, nil).PrepareHeader
	for position, directory := range result.Directories {
		result.StateHash, err = options.writeDirectory(ctx, directory, options.ReplicaIndexes[position], state, head)
		if err != nil {
			return nil, fmt.Errorf("write %s (delete the restored directories before another attempt): %w", directory,
				err)
		}
		if err := writeReport(directory, result.Report); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func writeReport(directory string, report packlog.RestoreReport) error {
	switch name := report.FileName; {
	case name == "":
		return nil
	case filepath.Ext(name) != ".txt" || name != filepath.Base(name):
		return fmt.Errorf("RestoreReport.FileName is %q, expected a name that ends in .txt, without a directory", name)
	default:
		return config.WriteFileAtomically(filepath.Join(directory, name), []byte(report.FileContent), 0o600)
	}
}

func (o *RestoreOptions) selectDirectories(result *RestoreResult) error {
	replicaCount := len(o.Cluster.Replicas)
	o.ReplicaIndexes = slices.Compact(slices.Sorted(slices.Values(o.ReplicaIndexes)))
	if len(o.ReplicaIndexes) == 0 {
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

// findArchiveFiles returns the archive files of the backup's history. It fails if none reaches
// the backup although the options, the cluster file or the backup indicate an archive.
func (o *RestoreOptions) findArchiveFiles(header Header) ([]ArchiveFile, error) {
	if o.SkipsArchive {
		return nil, nil
	}
	isForeign := func(file ArchiveFile) bool { return file.HistoryID != header.HistoryID }
	for _, directory := range o.ArchiveDirectories {
		files, err := ListArchives([]string{directory})
		if err != nil {
			return nil, err
		}
		if len(slices.DeleteFunc(files, isForeign)) == 0 {
			return nil, fmt.Errorf("%s has no archive file of history %s", directory, header.HistoryID)
		}
	}
	directories, configured := o.ArchiveDirectories, o.Cluster.ArchiveDirectory
	if _, err := os.Lstat(configured); !errors.Is(err, fs.ErrNotExist) {
		directories = append(slices.Clip(directories), configured)
	}
	files, err := ListArchives(directories)
	files = slices.DeleteFunc(files, isForeign)
	reachesBackup := slices.ContainsFunc(files, func(file ArchiveFile) bool { return file.LastOp >= header.LastOp })
	// An op within the backup needs no archive.
	if err != nil || reachesBackup || o.LastOp != 0 && o.LastOp <= header.LastOp {
		return files, err
	}
	const hint = "name its archive with --archive, or pass --no-archive to omit every op after the backup"
	switch {
	case len(files) > 0:
		return nil, fmt.Errorf("the archive ends before the backup's op %d, so it is an old copy or had failed; %s",
			header.LastOp, hint)
	case configured != "":
		return nil, fmt.Errorf("archive_directory %s has no archive file of history %s; %s",
			configured, header.HistoryID, hint)
	case header.HasArchive:
		return nil, fmt.Errorf("cluster %s archived its log; %s", header.ClusterID, hint)
	}
	return nil, nil
}

func (o *RestoreOptions) checkHeader(header Header) error {
	if header.ClusterID == o.Cluster.ClusterID {
		return fmt.Errorf("the cluster file has the backup's cluster ID %s; create a new cluster with 'packlog "+
			"init', so that no old replica can join it", header.ClusterID)
	}
	if header.Application.Normalize() != o.Cluster.Application.Normalize() {
		return fmt.Errorf("the backup is of application %q, but the cluster file is for %q",
			header.Application, o.Cluster.Application)
	}
	if header.Limits.ComputeHash() != o.Cluster.Limits.ComputeHash() {
		return fmt.Errorf("the [limits] of the cluster file are %+v, and must equal those of the backup, %+v",
			o.Cluster.Limits, header.Limits)
	}
	return nil
}

// writeDirectory stores state as the checkpoint of a new replica. Until the
// last step the directory counts as an empty disk.
func (o *RestoreOptions) writeDirectory(
	ctx context.Context, directory string, replicaIndex int, state *replay.State, head wire.PrepareHeader,
) (wire.Checksum, error) {
	fileSystem, err := vfs.NewOSFileSystem(directory)
	if err != nil {
		return wire.Checksum{}, err
	}
	target, err := storage.Open(fileSystem, replay.GetIdentity(o.Cluster, replicaIndex),
		storage.Options{RetentionBytes: math.MaxInt64})
	if err != nil {
		return wire.Checksum{}, err
	}
	defer target.Close()
	manifest, err := WriteCheckpoint(ctx, target, state, head)
	if err != nil {
		return wire.Checksum{}, err
	}
	if err := target.Log.Reset(head); err != nil {
		return wire.Checksum{}, err
	}
	// The replicas draw the history ID at their first start, once they have compared their heads.
	return manifest.StateHash, target.WriteMetadata(storage.Metadata{WasVerified: true})
}

// WriteCheckpoint stores all of a state from RebuildState as the checkpoint at head.
func WriteCheckpoint(
	ctx context.Context, target *storage.Storage, state *replay.State, head wire.PrepareHeader,
) (*storage.Manifest, error) {
	writer, err := target.Checkpoints.Begin(head)
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	snapshot := state.Store.BeginSnapshot()
	defer snapshot.Finish(false) // The chunks stay dirty for the next directory.
	err = snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		return errors.Join(ctx.Err(), writer.WriteChunk(id, data))
	})
	if err != nil {
		return nil, err
	}
	return writer.Commit()
}
