package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const newClusterHint = "create a new cluster with 'packlog init', so that no old replica can join it"

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Application *packlog.Application
	// Cluster is the new cluster. It needs a new ID and the limits of the backup.
	Cluster *config.Cluster
	// ReplicaIndexes selects the data directories to create; empty selects all.
	ReplicaIndexes []int
	// BackupPath is "" for a restore from the archive alone.
	BackupPath string
	// ArchiveDirectories hold the archived log of the backup's cluster, in addition to
	// Cluster.GetArchiveRoots.
	ArchiveDirectories []string
	// SkipsArchive restores only the backup, even if its cluster had an archive.
	SkipsArchive bool
	// AllowsChangedResults skips the comparison with Header.Results and with the digests in the log, and
	// checkKeepsOffsets.
	AllowsChangedResults bool
	// AllowsMissingEvents accepts a restored event log that lacks ops which no prune has deleted.
	AllowsMissingEvents bool
	// LostArchives are stores of the restored catalog that count as empty.
	LostArchives []string
	// HistoryID selects one of the archive's histories. If it is zero, that of the backup must be the latest.
	HistoryID wire.HistoryID
	StopPoint
	// ExpectedEnd is required for a restore to the end of an archive.
	ExpectedEnd ExpectedEnd

	// listedHistories is set by listHistories.
	listedHistories []*archive.History
	// otherArchives is set by findArchive.
	otherArchives []otherArchive
	// earlierCatalog is that of the state at the restored op.
	earlierCatalog catalog.Catalog
}

// RestoreResult describes the restored state. It depends only on the backup's
// cluster and on Head, so separate runs for each replica give the same one.
type RestoreResult struct {
	// Backup is nil without RestoreOptions.BackupPath.
	Backup    *Summary
	HistoryID wire.HistoryID
	// Head is the last restored op.
	Head wire.PrepareHeader
	// OmitsBackupOps says that the selected history does not contain the backup's last op.
	OmitsBackupOps bool
	// CheckedOp is less than Head.Op if no digest in the backup or the archive covers the results of the later ops.
	CheckedOp uint64
	// PrunedOp is 0 unless the restored catalog requires events up to that op, which a prune after Head has deleted.
	PrunedOp  uint64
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
	rebuild := options.rebuildFromBackup
	if options.BackupPath == "" {
		rebuild = options.rebuildFromArchive
	}
	state, history, err := rebuild(ctx, result)
	if state != nil {
		defer state.Close()
	}
	if err == nil {
		ended := slices.Concat(history.ReadAncestry(ctx).Forks, state.Executor.GetSystemState().GetCatalog().Histories)
		err = cmp.Or(options.ExpectedEnd.checkHistory(history.ID, ended), options.ExpectedEnd.checkHead(state.Head))
	}
	if err == nil && application.KeepsDataInLog && !options.AllowsChangedResults {
		err = checkKeepsOffsets(ctx, history, state.Head.Op, state.Executor.GetSystemState().GetCatalog())
	}
	if err = cmp.Or(getReadError(options.listedHistories), err); errors.Is(err, executor.ErrResultsChanged) {
		err = fmt.Errorf("%w; use a build that gives the earlier results, or --allow-changed-results", err)
	}
	if err != nil {
		return nil, fmt.Errorf("restore %s: %w", cmp.Or(options.BackupPath, "the archive"), err)
	}
	result.Head, result.HistoryID = state.Head, history.ID
	result.OmitsBackupOps = result.Backup != nil && history.ID != result.Backup.HistoryID &&
		omitsOpsOf(history, result.Backup.Head)
	options.earlierCatalog = *state.Executor.GetSystemState().GetCatalog()
	forks := findUnrecordedForks(ctx, history, &options.earlierCatalog)
	recordCount := state.CountRecords(func() { result.Report = state.ApplyRestore(history.ID, forks...) })
	omitsEvents := options.AllowsMissingEvents || options.SkipsArchive || !options.Cluster.HasArchive()
	if recordCount > 0 && !omitsEvents {
		return nil, fmt.Errorf("the state machine has added %d records in the op of the restore, which a consumer "+
			"that resumes through it would miss; use a build that defers them to the next prepare", recordCount)
	}
	if err := state.RecordRestore(application.KeepsDataInLog && omitsEvents); err != nil {
		return nil, err
	}
	if err := options.checkOtherArchives(state.Executor.GetLineage(), history.Listing.GetHistories()); err != nil {
		return nil, err
	}
	result.PrunedOp, err = options.restoreEvents(ctx, state.Executor.GetLineage(), history.Listing.GetHistories())
	if err = cmp.Or(getReadError(options.listedHistories), err); err != nil {
		return nil, fmt.Errorf("copy the archived events to %s: %w",
			strings.Join(options.Cluster.GetArchiveRoots(), " and "), err)
	}
	head := state.Head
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

// rebuildFromBackup returns the state at the restored op, and its history. The caller closes a state that is not nil.
func (o *RestoreOptions) rebuildFromBackup(
	ctx context.Context, result *RestoreResult,
) (*replay.State, *archive.History, error) {
	file, err := objectstore.OpenFile(o.BackupPath)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	header, err := ReadHeader(file)
	if err == nil {
		err = o.checkHeader(header)
	}
	if err != nil {
		return nil, nil, err
	}
	history, err := o.findArchive(header)
	if err == nil && history.ID != header.HistoryID {
		err = checkIsRelated(ctx, history, file, header, o.newState)
	}
	if err != nil {
		return nil, nil, err
	}
	state, err := o.rebuildCheckedState(ctx, file, header, history, result)
	return state, history, err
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
		o.ReplicaIndexes = o.Cluster.GetReplicaIndexes()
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

func (o *RestoreOptions) newState() (*replay.State, error) {
	state, err := replay.NewState(o.Application, o.Cluster.Limits)
	if err == nil {
		state.AllowsChangedResults = o.AllowsChangedResults
	}
	return state, err
}

// rebuildState executes history up to the stop point. A history other than the backup's starts from its own archived
// checkpoint, as does the backup's after a gap if HistoryID selects it. file is nil without a backup. The caller
// closes a state that is not nil.
func (o *RestoreOptions) rebuildState(
	ctx context.Context, file io.ReadSeeker, header Header, history *archive.History,
) (state *replay.State, summary *Summary, err error) {
	firstOp := cmp.Or(o.LastOp, history.GetLastOp()) + 1
	if !o.LastTime.IsZero() {
		firstOp = 0
	}
	if history.ID == header.HistoryID {
		if state, err = o.newState(); err == nil {
			if !o.AllowsChangedResults {
				state.EarlierResults = header.Results
			}
			summary, err = RebuildState(ctx, state, file, history.Files, o.StopPoint)
		}
		if !errors.Is(err, archive.ErrGap) || len(history.FindBases(state.Head.Op+2, firstOp)) == 0 {
			return state, summary, err
		}
		if o.HistoryID.IsZero() {
			return state, nil, fmt.Errorf("%w\nto keep the effects of all ops, add --history %s, which starts from "+
				"an archived checkpoint after the gap", err, history.ID)
		}
		state.Close()
	}
	if file != nil {
		if summary, err = readBackupFromStart(file, visitor{}); err != nil {
			return nil, nil, err
		}
	}
	history = history.AddPredecessorFiles()
	if state, err = loadBaseOrOrigin(ctx, history, firstOp, o.newState); err != nil && file == nil {
		return state, nil, err
	} else if err != nil && isForkAfter(history, summary) {
		header.HistoryID, history.Checkpoints = history.ID, nil // The backup is the only usable base.
		return o.rebuildState(ctx, file, header, history)
	} else if err != nil {
		var originErr error
		if state, originErr = o.rebuildOriginFromBackup(ctx, file, header, history); originErr != nil {
			return nil, nil, errors.Join(err, originErr)
		}
	}
	return state, summary, o.applyArchivedLog(ctx, state, history)
}

// rebuildOriginFromBackup serves a history whose ancestors have no archived base, or no archive.
func (o *RestoreOptions) rebuildOriginFromBackup(
	ctx context.Context, file io.ReadSeeker, header Header, history *archive.History,
) (*replay.State, error) {
	parent := cmp.Or(history.FindParent(), &archive.History{ID: header.HistoryID})
	return rebuildOrigin(ctx, history, parent, func(lastOp uint64) (*replay.State, error) {
		parentOptions := *o
		parentOptions.StopPoint = StopPoint{LastOp: lastOp}
		state, _, err := parentOptions.rebuildState(ctx, file, header, parent)
		return state, err
	})
}

func (o *RestoreOptions) checkHeader(header Header) error {
	if header.ClusterID == o.Cluster.ClusterID {
		return fmt.Errorf("the cluster file has the backup's cluster ID %s; %s", header.ClusterID, newClusterHint)
	}
	if header.Application.Normalize() != o.Cluster.Application.Normalize() {
		return fmt.Errorf("the backup is of application %q, but the cluster file is for %q",
			header.Application, o.Cluster.Application)
	}
	if o.computeEffectiveHash(header.Limits) != o.computeEffectiveHash(o.Cluster.Limits) {
		return fmt.Errorf("the [limits] of the cluster file are %+v, and must equal those of the backup, %+v",
			o.Cluster.Limits, header.Limits)
	}
	return nil
}

// computeEffectiveHash gives an omitted limit of the application the same hash as its default.
func (o *RestoreOptions) computeEffectiveHash(limits config.Limits) uint64 {
	limits.Application = limits.GetApplicationLimits(o.Application.DefaultLimits)
	return limits.ComputeHash()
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
