package commands

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

func newArchiveImportCommand() *cobra.Command {
	var flags configFlags
	command := &cobra.Command{
		Use:   "import DIRECTORY...",
		Short: "Copy archives of any version into the cluster's archive_stores",
		Long: `Give each of the cluster file's archive_stores one compressed copy of every op and
checkpoint in the directories, which may be archives of any version. The command
verifies what it copies, changes no DIRECTORY, needs no running cluster and may
be repeated.

It prints the ops of each history, with each gap and fork. It copies the ops
around a gap, but nothing of a history whose files contradict each other, or of
another cluster's that this one does not continue. The exit status is then 2.`,
		Example: "  packlog archive import /mnt/old-archive",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) (result error) {
			cluster, err := flags.LoadCluster()
			if err != nil {
				return err
			}
			if len(cluster.ArchiveStores) == 0 {
				return errors.New("the cluster file has no archive_stores to import into")
			}
			for _, directory := range directories {
				if histories, err := archive.ListHistories([]string{directory}); len(histories) == 0 {
					return cmp.Or(err, fmt.Errorf("%s has no archive file", directory))
				}
			}
			for _, url := range cluster.ArchiveStores {
				isComplete, err := importArchives(command, directories, url, cluster.ClusterID)
				if err != nil {
					return fmt.Errorf("import into %s: %w", url, err)
				} else if !isComplete {
					result = exitCodeCorrupt
				}
			}
			command.PrintErrln("Earlier and later ops are unchecked; 'packlog archive status' shows the missing ones.")
			return result
		},
	}
	flags.AddFlags(command)
	flags.addOverrideFlag(command)
	return command
}

func importArchives(
	command *cobra.Command, directories []string, url string, clusterID wire.ClusterID,
) (isComplete bool, _ error) {
	if id, err := storage.ReadStoreID(objectstore.Open(url)); id.IsZero() {
		return false, cmp.Or(err, fmt.Errorf("it has no %s; %s, or first start a replica with this store",
			storage.StoreIDFileName, storeurl.GetAccessHint(url)))
	}
	histories, err := archive.ListHistories(append([]string{url}, directories...))
	if err != nil {
		return false, err
	}
	foreign := backup.FindForeignHistories(command.Context(), histories, clusterID)
	isComplete = true
	for _, history := range histories {
		if err := history.Listing.GetReadError(); err != nil {
			return false, err
		} else if slices.Contains(foreign, history) {
			if len(history.SelectStore(objectstore.Open(url).String()).Files) < len(history.Files) {
				fmt.Fprintf(command.OutOrStdout(), "%s: history %s: FOREIGN, not imported: another cluster has "+
					"written it, and this one does not continue it\n", url, history.ID)
				isComplete = false
			}
			continue
		}
		result, err := history.Import(command.Context(), objectstore.Open(url))
		if err != nil {
			return false, err
		}
		lines := []string{fmt.Sprintf("%s: history %s, %s: %d new objects", url, history.ID, result.Ops,
			result.ObjectCount)}
		if result.ForkErr != nil {
			lines = append(lines, fmt.Sprint("FORK, not imported: ", result.ForkErr))
		}
		for _, gap := range result.Gaps {
			lines = append(lines, fmt.Sprintf("GAP: %s have no intact copy", gap))
		}
		for _, err := range result.CheckpointErrs {
			lines = append(lines, fmt.Sprint("CORRUPT: ", err))
		}
		isComplete = isComplete && len(lines) == 1
		for _, pruned := range result.PrunedRanges {
			lines = append(lines, fmt.Sprintf("%s are pruned", pruned))
		}
		fmt.Fprintln(command.OutOrStdout(), strings.Join(lines, "\n  "))
	}
	return isComplete, nil
}
