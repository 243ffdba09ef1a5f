package commands

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const exitCodeCorrupt ExitCodeError = 2

func (p *Program) newBackupCommand() *cobra.Command {
	var flags AccessFlags
	var options backup.DownloadOptions
	maxRate := config.ByteSize(200 << 20)
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent copy of a running cluster",
		Long: `Save a consistent copy of a running cluster in a new file. It includes every
request that was acknowledged before the command began, and is verified as it
arrives. A backup replica serves it, so the clients are not delayed.
FILE may be s3://BUCKET/NAME, as may each backup and archive of other commands.`,
		Example: "  packlog backup /mnt/backups/2027-01-06.packlog",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "-" {
				return errors.New("FILE is -, expected a path: a backup is verified and synced as a file, and is " +
					"not written to standard output")
			}
			cluster, credential, err := flags.LoadAccess()
			if err != nil {
				return err
			}
			if err := p.checkEventsAreArchived(cluster); err != nil {
				return err
			}
			options.Admin, options.ReplicaCount = admin.NewClient(cluster, credential), len(cluster.Replicas)
			defer options.Admin.Close()
			options.Path, options.BytesPerSecond = arguments[0], int64(maxRate)
			result, err := backup.Download(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s: %s, from replica-%d\n", options.Path, result.Describe(),
				result.ReplicaIndex)
			if !result.IsCurrent {
				command.PrintErrln("warning: no primary has a majority, so the latest acknowledged requests may be " +
					"missing from this backup")
			}
			return nil
		},
	}
	flags.AddFlags(command)
	command.Flags().IntSliceVarP(&options.ReplicaIndexes, "index", "i", nil,
		"`indexes` of the replicas that may serve the backup (default: all)")
	command.Flags().BoolVar(&options.AllowsStale, "allow-stale", false,
		"also save a backup without a majority; it may lack acknowledged requests")
	command.Flags().TextVar(&maxRate, "max-rate", maxRate, "`bytes` per second; 0 is unlimited")
	return command
}

// checkEventsAreArchived refuses a backup that would hold none of the cluster's data.
func (p *Program) checkEventsAreArchived(cluster *config.Cluster) error {
	for _, application := range p.Applications {
		isClusterApplication := application.Name == cluster.Application.String()
		if isClusterApplication && application.KeepsDataInLog && !cluster.HasArchive() {
			return fmt.Errorf("the events of application %s are saved by the archive, not by a backup file: "+
				"set archive_directory or archive_stores and restart the replicas first", application.Name)
		}
	}
	return nil
}

func (p *Program) newRestoreCommand() *cobra.Command {
	var flags configFlags
	var options backup.RestoreOptions
	var stop backup.ExpectedEnd
	command := &cobra.Command{
		Use:   "restore [FILE]",
		Short: "Create the data of a new cluster from a backup, the archive or both",
		Long: `Create the data directories of a new cluster from a backup and the archived log
after it, which is read from the cluster file's archive and from each
--archive. Without FILE it starts from a checkpoint in the archive. Ticketing
pauses every open sale, and the command names those shows.

An archive cannot show that it is complete, so say where the log must end: with
--expect-through to restore all of it, or with --to-op or --to-time to stop there.

First create the new cluster with 'packlog init' and the same [limits], and do
not start it. Then run this command on each replica's machine with its --index
and otherwise the same arguments, and check that all print the same state hash.
Without --index it creates every replica's directory on this machine.`,
		Example: `  packlog restore 2027-01-06.packlog --config new/cluster.toml --expect-through 2027-01-06T09:45:00Z
  packlog restore --index 0 --archive /mnt/archive --to-time 2027-01-06T09:30:00Z`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Cluster, err = flags.LoadCluster(); err != nil {
				return err
			}
			if err := options.ExpectedEnd.CheckIsUnambiguous(options.HistoryID); err != nil {
				return err
			}
			if err := stop.CheckStopIsUnambiguous(!options.HistoryID.IsZero()); err != nil {
				return err
			}
			options.LastOp, options.ExpectedEnd = stop.Op, cmp.Or(options.ExpectedEnd, stop)
			options.Application, err = server.FindApplication(p.Applications, options.Cluster.Application.String())
			if err != nil {
				return err
			}
			if len(arguments) > 0 {
				if options.BackupPath = arguments[0]; options.BackupPath == "" {
					return errors.New("FILE is empty; omit it to restore from the archive alone")
				}
			}
			result, err := backup.Restore(command.Context(), options)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			source := fmt.Sprint("history ", result.HistoryID)
			if options.HistoryID.IsZero() && result.Backup != nil {
				source = fmt.Sprint("cluster ", result.Backup.ClusterID)
			}
			fmt.Fprintf(output, "Restored %s up to %s as cluster %s.\nState hash: %s\n",
				source, backup.DescribePrepare(result.Head), options.Cluster.ClusterID, result.StateHash)
			if result.OmitsBackupOps {
				fmt.Fprintf(output, "That history lacks the backup's last op, %d. The backup was not used.\n",
					result.Backup.Head.Op)
			}
			if result.CheckedOp < result.Head.Op {
				fmt.Fprintf(output, "The results of ops %d to %d are unchecked: no available digest covers them.\n",
					result.CheckedOp+1, result.Head.Op)
			}
			for _, directory := range result.Directories {
				fmt.Fprintln(output, "Created", directory)
			}
			reportRecordError(output, admin.WriteRestoreRecord(options.Cluster))
			if options.Cluster.CredentialsDirectory == "" && len(options.Cluster.ReplacedClusterIDs) == 0 {
				fmt.Fprintln(output, "Running clients will refuse this cluster. Unless it is a rehearsal, put the old "+
					"cluster_id into replaced_cluster_ids of each node's cluster file.")
			}
			if result.PrunedOp > 0 {
				fmt.Fprintf(output, "The restored log lacks the prune of the ops up to %d. Once the cluster runs, "+
					"repeat it:\n  packlog archive set-first-op %d --yes\n", result.PrunedOp, result.PrunedOp+1)
			}
			if result.Report.Message != "" {
				fmt.Fprintln(output, result.Report.Message)
			}
			return nil
		},
	}
	flags.AddFlags(command)
	flags.addOverrideFlag(command)
	command.Flags().IntSliceVarP(&options.ReplicaIndexes, "index", "i", nil,
		"`indexes` of the replicas to create (default: all)")
	command.Flags().StringArrayVar(&options.ArchiveDirectories, "archive", nil,
		"archive `directory` or S3 URL of the backup's cluster; repeatable")
	command.Flags().BoolVar(&options.AllowsChangedResults, "allow-changed-results", false,
		"continue if this build replays the backup's log to other results than the acknowledged ones")
	command.Flags().BoolVar(&options.AllowsMissingEvents, "allow-missing-events", false,
		"continue if the restored event log would lack earlier events that were not pruned")
	command.Flags().StringArrayVar(&options.LostArchives, "lost-archive", nil,
		"unreadable `store` of the backup's cluster that is gone for good, as the error names it; repeatable")
	command.Flags().BoolVar(&options.SkipsArchive, "no-archive", false,
		"omit every op after the backup, even if it is archived")
	addHistoryFlag(command, &options.HistoryID)
	AddExpectedEndFlag(command, &options.ExpectedEnd)
	command.MarkFlagsMutuallyExclusive("archive", "no-archive")
	command.MarkFlagsMutuallyExclusive("history", "no-archive")
	AddStopFlag(command, &stop, "last op to restore: the `offset` of one of its changes, or an op of --history")
	command.Flags().TimeVar(&options.LastTime, "to-time", time.Time{}, []string{time.RFC3339Nano},
		"last `time` to restore, as tail shows it: 2027-01-06T09:30:00Z")
	command.MarkFlagsMutuallyExclusive("expect-through", "to-op")
	command.MarkFlagsMutuallyExclusive("expect-through", "to-time")
	RejectAmbiguousFlags(command)
	return command
}

func addHistoryFlag(command *cobra.Command, historyID *wire.HistoryID) {
	command.Flags().Func("history", "`ID` of the archived history (default: that of the backup)",
		func(text string) error { return historyID.UnmarshalText([]byte(text)) })
}

// AddStopFlag adds --to-op, which takes an op or an offset.
func AddStopFlag(command *cobra.Command, stop *backup.ExpectedEnd, usage string) {
	command.Flags().Func("to-op", usage, func(text string) (err error) {
		*stop, err = backup.ParseExpectedEnd(text)
		if err != nil || stop.Op == 0 || stop.HistoryPrefix == [4]byte{} && text[0] == '0' {
			return errors.New("expected an offset such as 5f3a9c01-1042-7, or an op of at least 1 without leading " +
				"zeros")
		}
		return nil
	})
}

// AddExpectedEndFlag adds --expect-through.
func AddExpectedEndFlag(command *cobra.Command, expectedEnd *backup.ExpectedEnd) {
	command.Flags().Func("expect-through",
		"fail unless the log reaches this `offset or time`, or op of --history: 5f3a9c01-1042-7, 2027-01-06T09:30:00Z",
		func(text string) (err error) {
			*expectedEnd, err = backup.ParseExpectedEnd(text)
			return err
		})
}

func (p *Program) newVerifyCommand() *cobra.Command {
	var options backup.ContinuityOptions
	command := &cobra.Command{
		Use:   "verify PATH...",
		Short: "Check a backup, a stopped replica's data directory or an archive",
		Long: `Read all of a backup file, of a stopped replica's data directory or of an archive
directory, and check every checksum. It needs no cluster and changes nothing.
An archive must reach --expect-through, which it requires. Given a backup too,
the command also checks that the archive continues it.

The exit status is 0 if all is intact, 2 if something is corrupt or missing, and
1 if the command failed, as when it needs --expect-through or --history.`,
		Example: `  packlog verify /mnt/backups/2027-01-06.packlog
  packlog verify /mnt/backups/2027-01-06.packlog /mnt/archive --expect-through 2027-01-06T09:45:00Z
  packlog verify packlog-data/data/replica-0`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (result error) {
			if err := options.ExpectedEnd.CheckIsUnambiguous(options.HistoryID); err != nil {
				return err
			}
			output := command.OutOrStdout()
			var failures []error
			var reports []*backup.Report
			for _, path := range paths {
				report, err := backup.VerifyPath(path)
				if err != nil {
					failures = append(failures, err)
					continue
				}
				reports = append(reports, report)
			}
			options.Applications = p.Applications
			var continuityErr error
			if len(failures) == 0 { // An unreadable path may have the expected end.
				continuityErr = backup.CheckContinuity(command.Context(), reports, options)
			}
			for _, report := range reports {
				verdict := "intact"
				if len(report.Problems) > 0 {
					verdict, result = "CORRUPT", exitCodeCorrupt
				}
				fmt.Fprintf(output, "%s: %s\n", report.Path, verdict)
				for _, line := range append(report.Contents, report.Problems...) {
					fmt.Fprintln(output, " ", line)
				}
			}
			if result = cmp.Or(errors.Join(failures...), result); result != nil && continuityErr != nil {
				command.PrintErrln(continuityErr)
			}
			return cmp.Or(result, continuityErr)
		},
	}
	addHistoryFlag(command, &options.HistoryID)
	AddExpectedEndFlag(command, &options.ExpectedEnd)
	RejectAmbiguousFlags(command)
	return command
}
