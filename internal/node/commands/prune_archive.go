package commands

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/node/admin"
)

func newPruneArchiveCommand() *cobra.Command {
	var flags AccessFlags
	command := &cobra.Command{
		Use:   "prune-archive BACKUP ARCHIVE_DIRECTORY",
		Short: "Delete the archive files that precede a backup",
		Long: `Verify BACKUP, the oldest one that you keep, and delete the archive files that
neither it nor a later backup needs. The running cluster first commits its new
first op; --offline is for a copy of the archive, or for a stopped cluster,
which then reports missing ops until you run 'packlog archive set-first-op'.

An earlier backup can then be restored only with --no-archive, and the change feed
starts at the checkpoint of BACKUP, which the command copies to the archive.
Check the consumers in 'packlog status' first.

In a versioned bucket it also erases the deleted files' versions, and fails if
the bucket keeps one.`,
		Example: "  packlog prune-archive /mnt/backups/2027-01-06.packlog /mnt/archive --dry-run",
		Args:    cobra.ExactArgs(2),
	}
	flags.AddFlags(command)
	isOffline := command.Flags().Bool("offline", false, "do not contact the cluster")
	allowsEarlierHistory := command.Flags().Bool("earlier-history", false,
		"accept a BACKUP from before a restore or a forced quorum, whose cluster no longer runs")
	isDryRun := command.Flags().Bool("dry-run", false, "only list the files")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := backup.PlanPrune(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		plan.AllowsEarlierHistory = *allowsEarlierHistory
		summary := "Deleted files:"
		if *isDryRun {
			summary = "Files to delete:"
			for _, file := range plan.Files {
				fmt.Fprintln(command.OutOrStdout(), file.Name)
			}
		} else if *isOffline {
			err = plan.DeleteFiles()
		} else {
			err = pruneRunningCluster(command.Context(), &flags, plan)
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), summary, len(plan.Files))
		if err != nil || *isDryRun {
			return err
		}
		if err := plan.EraseVersions(command.Context()); err != nil {
			return fmt.Errorf("%w\nthe prune is otherwise complete; repeat the command to erase those versions", err)
		}
		return nil
	}
	return command
}

func pruneRunningCluster(ctx context.Context, flags *AccessFlags, plan *backup.PrunePlan) error {
	cluster, credential, err := flags.LoadAccess()
	if err != nil {
		return fmt.Errorf("%w\n--offline prunes without the cluster", err)
	}
	client := admin.NewClient(cluster, credential)
	defer client.Close()
	return plan.CommitAndDeleteFiles(ctx, client)
}
