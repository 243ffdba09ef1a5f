package commands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/storage/backup"
)

func newPruneArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune-archive BACKUP ARCHIVE_DIRECTORY",
		Short: "Delete the archive files that precede a backup",
		Long: `Verify BACKUP, the oldest one that you keep, and delete the archive files that
neither it nor a later backup needs. The cluster may be running.

An earlier backup can then be restored only with --no-archive, and the change feed
starts at the checkpoint of BACKUP, which the command copies to the archive.
Check the consumers in 'packlog status' first.`,
		Example: "  packlog prune-archive /mnt/backups/2027-01-06.packlog /mnt/archive --dry-run",
		Args:    cobra.ExactArgs(2),
	}
	isDryRun := command.Flags().Bool("dry-run", false, "only list the files")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := backup.PlanPrune(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		summary := "Deleted files:"
		if *isDryRun {
			summary = "Files to delete:"
			for _, file := range plan.Files {
				fmt.Fprintln(command.OutOrStdout(), file.Name)
			}
		} else if err := plan.DeleteFiles(); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), summary, len(plan.Files))
		return err
	}
	return command
}
