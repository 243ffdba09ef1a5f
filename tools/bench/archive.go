package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/ticketing"
	"github.com/palomar-seats/packlog/tools/checker"
)

const initialBackupName, finalBackupName = "initial.packlog", "final.packlog"

// hasLocalArchive reports whether the run ends with checkArchive.
func (c *coordinator) hasLocalArchive() bool {
	return c.workload.HasArchive && c.cluster.local != nil && !c.options.IsNullServer
}

// hasRestoreCheck reports whether the run ends with checkRestore.
func (c *coordinator) hasRestoreCheck() bool {
	return c.hasLocalArchive() && !c.options.SkipsRestoreCheck
}

// getTemporaryPath returns a path that is deleted with the local cluster.
func (c *coordinator) getTemporaryPath(name string) string {
	return filepath.Join(filepath.Dir(c.cluster.local.ConfigPath), name)
}

func (c *coordinator) saveBackup(ctx context.Context, name string) (lastOp uint64, err error) {
	result, err := backup.Download(ctx, backup.DownloadOptions{
		Admin: c.cluster.admin, ReplicaCount: len(c.cluster.local.WithSpares.Replicas), Path: c.getTemporaryPath(name),
	})
	if err != nil {
		return 0, fmt.Errorf("save the backup %s: %w", name, err)
	}
	return result.Head.Op, nil
}

// checkArchive runs the checks that read the archive. lastOp follows every request of the history.
func (c *coordinator) checkArchive(ctx context.Context, lastOp uint64, result *checker.Result) {
	var restore errgroup.Group
	if c.hasRestoreCheck() {
		c.printProgress("Restoring the run from the archive")
		restore.Go(func() error { return c.checkRestore(ctx) })
	}
	if result.UnexplainedEventCount > 0 {
		eventCount, err := 0, c.waitForArchive(ctx, lastOp)
		if err == nil {
			eventCount, err = countArchivedQueryEvents(ctx, c.cluster.local.Config.GetArchiveRoots())
		}
		if err == nil {
			c.pipeline.lookups.explainGaps(result, eventCount)
		} else if ctx.Err() == nil {
			result.AddViolation(checker.CheckRestore, "count the archived lookups: %v", err)
		}
	}
	if err := restore.Wait(); err != nil && ctx.Err() == nil {
		result.AddViolation(checker.CheckRestore, "%v", err)
	}
}

// checkRestore requires that the initial backup and the archive restore the same state as a new backup alone. It
// follows a forced checkpoint, so that the new backup has the replicas' own state. A restore changes the state, which
// is why its hash cannot be compared with that of a replica.
func (c *coordinator) checkRestore(ctx context.Context) error {
	lastOp, err := c.saveBackup(ctx, finalBackupName)
	if err != nil {
		return err
	}
	if err := c.waitForArchive(ctx, lastOp); err != nil {
		return err
	}
	return c.compareRestores(ctx, lastOp)
}

// compareRestores compares the final backup with the archive's state at lastOp.
func (c *coordinator) compareRestores(ctx context.Context, lastOp uint64) error {
	var expectedHash, stateHash wire.Checksum
	restores, ctx := errgroup.WithContext(ctx)
	restores.Go(func() (err error) {
		expectedHash, err = c.restoreState(ctx,
			backup.RestoreOptions{BackupPath: c.getTemporaryPath(finalBackupName), SkipsArchive: true})
		return err
	})
	restores.Go(func() (err error) {
		stateHash, err = c.restoreState(ctx, backup.RestoreOptions{
			BackupPath: c.getTemporaryPath(initialBackupName), StopPoint: backup.StopPoint{LastOp: lastOp},
			ArchiveDirectories: c.cluster.local.Config.GetArchiveRoots(),
		})
		return err
	})
	err := restores.Wait()
	if err == nil && stateHash != expectedHash {
		err = fmt.Errorf("the archive restores op %d with state hash %s, expected %s as from the final backup", lastOp,
			stateHash, expectedHash)
	}
	return err
}

func (c *coordinator) waitForArchive(ctx context.Context, op uint64) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	return admin.RetryUntilSuccess(ctx, func() error {
		for _, index := range c.cluster.getReplicaIndexes() {
			status, err := c.cluster.admin.GetStatus(ctx, config.NewReplicaID(index))
			if err != nil {
				return err
			}
			if status.Replica == nil || status.Replica.ArchivedOp < op {
				return fmt.Errorf("replica %d has not archived op %d", index, op)
			}
		}
		return nil
	})
}

// restoreState restores one replica of a new cluster, deletes it, and returns its state hash.
func (c *coordinator) restoreState(ctx context.Context, options backup.RestoreOptions) (hash wire.Checksum, err error) {
	source := c.cluster.local.Config
	target, err := config.NewLoopbackCluster(len(source.Replicas), 0, config.DefaultBasePort)
	if err != nil {
		return hash, err
	}
	target.Application, target.Limits = source.Application, source.Limits
	target.DataDirectory = options.BackupPath + ".restored"
	defer func() { _ = os.RemoveAll(target.DataDirectory) }() // A remaining file fails the next restore.
	options.Application, options.Cluster, options.ReplicaIndexes = ticketing.NewApplication(), target, []int{0}
	if c.options.isEventLog() {
		// The new cluster never starts, so it needs no copy of the archive.
		options.Application, options.AllowsMissingEvents = eventlogapp.NewApplication(), true
	}
	result, err := backup.Restore(ctx, options)
	if err != nil {
		return hash, err
	}
	return result.StateHash, nil
}
