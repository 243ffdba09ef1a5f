package commands

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// defaultListingTimeout lets each replica list a large archive.
const defaultListingTimeout = 2 * time.Minute

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive",
		Short: "Show or change which ops and archives the cluster expects",
		Long: `The cluster's log records its first op, the identity of each archive and the
losses that you have accepted. Any other absence is an error: 'packlog status'
reports it, and reads of those ops fail. None of these commands deletes a file.`,
		Example: "  packlog archive status",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newArchiveStatusCommand(), newArchiveRemoveCommand(), newAcceptLossCommand(),
		newSetFirstOpCommand(), newArchiveImportCommand())
	return command
}

// catalogSession is the connection of one command, and the catalog at its start.
type catalogSession struct {
	catalog.Catalog
	client *admin.Client
	output io.Writer
	commandTimeout
}

func newCatalogCommand(
	command *cobra.Command, argumentCount int, run func(context.Context, *catalogSession, []string) error,
) *cobra.Command {
	timeout := command.Flags().Duration("timeout", defaultListingTimeout, "wait up to this long for the replicas")
	newAdminCommand(command, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %v, expected a positive duration", *timeout)
		}
		session := &catalogSession{client: client, output: output, commandTimeout: commandTimeout{ctx, *timeout}}
		ctx, cancel := session.startTimeout()
		defer cancel()
		if err := session.commitOp(ctx, system.Op{Barrier: &system.Barrier{}}); err != nil {
			return err
		}
		return run(ctx, session, command.Flags().Args())
	})
	command.Args = cobra.ExactArgs(argumentCount)
	return command
}

// commitEdit replaces s.Catalog.
func (s *catalogSession) commitEdit(ctx context.Context, edit catalog.Edit) error {
	return s.commitOp(ctx, system.Op{EditCatalog: &edit})
}

func (s *catalogSession) commitOp(ctx context.Context, op system.Op) error {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	state, err := s.client.ProposeSystemOp(ctx, op)
	if err == nil {
		s.Catalog = state.Catalog
	}
	return err
}

func newArchiveStatusCommand() *cobra.Command {
	var printsJSON bool
	command := newCatalogCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the first op, the archives, accepted losses and missing ops",
		Long: `Show the first op, the archives, earlier histories, accepted losses and missing
ops. The exit status is 2 if ops are missing, or if a replica does not answer.`,
		Example: "  packlog archive status --json",
	}, 0, func(ctx context.Context, s *catalogSession, _ []string) error {
		missing, err := s.client.ListMissingRanges(ctx, &s.Catalog)
		report := archiveReport{Catalog: s.Catalog, MissingRanges: missing}
		report.FirstOp = s.GetFirstOp()
		if err != nil {
			report.Error = err.Error()
		}
		if !printsJSON {
			report.printText(s.output)
		} else if err := json.NewEncoder(s.output).Encode(report); err != nil {
			return err
		}
		if err != nil || len(missing) > 0 {
			return ExitCodeError(2)
		}
		return nil
	})
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

type archiveReport struct {
	catalog.Catalog
	MissingRanges []catalog.OpRange `json:"missing_ranges,omitempty"`
	// Error says why MissingRanges is unknown.
	Error string `json:"error,omitempty"`
}

func (r *archiveReport) printText(output io.Writer) {
	fmt.Fprintln(output, "First op:", r.FirstOp)
	for _, store := range r.Stores {
		use := "current"
		if !store.IsCurrent() {
			use = fmt.Sprint("left before op ", store.LastOp)
		}
		if store.IsCurrent() && r.IsStoreShared(store.ID, store.ReplicaIndex) {
			use += ", shared"
			if upload := r.FindUpload(store.ID); upload.LastOp > 0 && upload.ReplicaIndex == store.ReplicaIndex {
				use += fmt.Sprint(", has uploaded op ", upload.LastOp)
			}
		}
		fmt.Fprintf(output, "Archive of replica-%d: %s (%s)\n", store.ReplicaIndex, store.URL, use)
	}
	for _, history := range r.Histories {
		fmt.Fprintf(output, "Earlier history: %s up to op %d\n", history.ID, history.LastOp)
	}
	for _, gap := range r.Gaps {
		fmt.Fprintf(output, "Accepted loss: %d-%d\n", gap.FirstOp, gap.LastOp)
	}
	for _, missing := range r.MissingRanges {
		fmt.Fprintf(output, "Missing ops: %d-%d\n", missing.FirstOp, missing.LastOp)
	}
	if r.Error != "" {
		fmt.Fprintln(output, "Missing ops: unknown:", r.Error)
	} else if len(r.MissingRanges) == 0 {
		fmt.Fprintln(output, "Missing ops: none")
	}
}

func newArchiveRemoveCommand() *cobra.Command {
	var allowedOps opRangeFlag
	var keepsSubdirectories bool
	command := newCatalogCommand(&cobra.Command{
		Use:   "remove PATH",
		Short: "Forget an archive that is gone for good",
		Long: `Forget the archive at PATH, which is an archive_directory or one replica-N in it,
as 'packlog archive status' shows it. A replica that still has that path then
archives to whatever is there, so mount the new volume first. The command
refuses an archive that a replica still writes. If each machine has its own
archive at PATH, it removes the lost ones and keeps the others.

The command refuses unless the replicas read an intact copy of every op from the
remaining logs and archives. That runs at up to 256 MiB/s, and --timeout does
not limit it. Those of --allow-missing-ops are then reported as missing. A log
that may recycle its ops instead starts at its oldest remaining op once its last
archive is removed.`,
		Example: "  packlog archive remove /mnt/archive/replica-2",
	}, 1, func(ctx context.Context, s *catalogSession, arguments []string) error {
		path, err := storeurl.Normalize(arguments[0])
		stores := slices.DeleteFunc(slices.Clone(s.Stores), func(store catalog.Store) bool {
			replicaPath := filepath.Join(path, config.NewReplicaID(store.ReplicaIndex).String())
			return store.URL != path && (store.URL != replicaPath || keepsSubdirectories)
		})
		if err != nil || arguments[0] == "" || len(stores) == 0 {
			return cmp.Or(err,
				fmt.Errorf("the cluster has no archive at %q; see 'packlog archive status'", arguments[0]))
		}
		err = s.removeStores(ctx, admin.Removal{Stores: stores, AllowedOps: allowedOps.OpRange})
		if slices.ContainsFunc(stores, func(store catalog.Store) bool { return store.URL != stores[0].URL }) &&
			slices.ContainsFunc(stores, func(store catalog.Store) bool { return store.URL == path }) && err != nil {
			return fmt.Errorf("%w\nto keep the archives in its replica-N, pass --keep-subdirectories, and then delete "+
				"only the files directly in %s", err, path)
		}
		return err
	})
	allowedOps.addFlag(command)
	command.Flags().BoolVar(&keepsSubdirectories, "keep-subdirectories", false,
		"remove only the store at PATH itself, and none in its replica-N")
	return command
}

// removeStores keeps the entries that are in use. Without them, the catalog would take the first store that is added
// again, which may be an empty one, for the start of the archive.
func (s *catalogSession) removeStores(ctx context.Context, removal admin.Removal) error {
	_, membership, err := s.client.WaitForMembership(ctx)
	if err == nil {
		err = checkClusterHasMembers(s.client.GetCluster(), slices.Concat(membership.Voters, membership.Learners))
	}
	if err != nil {
		return err
	}
	usedStores, err := s.client.CheckRemoval(ctx, &s.Catalog, removal)
	if err != nil {
		return err
	}
	isUsed := func(store catalog.Store) bool { return slices.Contains(usedStores, store) }
	edit := catalog.RemoveStores{Stores: slices.DeleteFunc(slices.Clone(removal.Stores), isUsed)}
	keptStores := slices.DeleteFunc(slices.Clone(removal.Stores), func(store catalog.Store) bool {
		return !isUsed(store)
	})
	if err := checkKeptStores(keptStores, edit.Stores, s.client); err != nil {
		return err
	}
	counted, verified := s.Catalog, admin.Removal{Stores: edit.Stores, AllowedOps: removal.AllowedOps}
	ctx, cancel, err := s.verifyCopies(s.client, &counted, verified)
	defer cancel()
	if err != nil {
		return err
	}
	err = commitRemoval(func() error { return s.commitEdit(ctx, catalog.Edit{RemoveStores: &edit}) }, func() error {
		_, present, err := s.client.WaitForMembership(ctx)
		if err == nil && present.Epoch != membership.Epoch {
			err = fmt.Errorf("the members have changed from epoch %d to %d", membership.Epoch, present.Epoch)
		}
		return cmp.Or(err, s.client.CheckCountedStores(ctx, &counted, verified))
	})
	if err != nil {
		return err
	}
	for _, store := range removal.Stores {
		if isUsed(store) {
			fmt.Fprintf(s.output, "Kept the archive %s of replica-%d, which still writes it.\n", store.URL,
				store.ReplicaIndex)
		} else {
			fmt.Fprintf(s.output, "Removed the archive %s of replica-%d.\n", store.URL, store.ReplicaIndex)
		}
	}
	return nil
}

// checkKeptStores fails unless keptStores is empty, or removedStores are lost stores of other machines. The kept
// stores have counted as remaining copies, so no success may suggest that they can be deleted.
func checkKeptStores(keptStores, removedStores []catalog.Store, client *admin.Client) error {
	isMove := slices.ContainsFunc(removedStores, func(removed catalog.Store) bool {
		return !removed.IsCurrent() && slices.Contains(client.GetReplicaIndexes(), removed.ReplicaIndex)
	})
	isRefused, reasons := len(removedStores) == 0 || isMove, ""
	for _, kept := range keptStores {
		hasSameID := func(removed catalog.Store) bool { return removed.ID == kept.ID }
		isConfigured := slices.Contains(client.GetCluster().GetArchiveStores(kept.ReplicaIndex), kept.URL)
		isRefused = isRefused || !isConfigured || slices.ContainsFunc(removedStores, hasSameID)
		reasons += fmt.Sprintf("\nreplica-%d still writes the archive %s", kept.ReplicaIndex, kept.URL)
	}
	if len(keptStores) == 0 || !isRefused {
		return nil
	}
	if len(removedStores) > 0 && !isMove && slices.ContainsFunc(keptStores, func(kept catalog.Store) bool {
		return kept.ID == removedStores[0].ID
	}) {
		reasons += fmt.Sprintf("\nreplica-%d does not find that store. If it is shared, mount it there. If that "+
			"machine had a copy of its own, copy a peer's file store-id to %s, which the replica then fills",
			removedStores[0].ReplicaIndex, removedStores[0].URL)
	}
	return fmt.Errorf("nothing is removed; first restart these replicas with a cluster file that does not name the "+
		"archive:%s", reasons)
}

// opRangeFlag is the value of --allow-missing-ops.
type opRangeFlag struct{ catalog.OpRange }

func (f *opRangeFlag) addFlag(command *cobra.Command) {
	command.Flags().Func("allow-missing-ops", "proceed although the ops `FIRST_OP-LAST_OP` may have no copy afterwards",
		func(text string) (err error) {
			f.OpRange, err = parseOpRange(text)
			return err
		})
}

func newAcceptLossCommand() *cobra.Command {
	var isForced bool
	command := newCatalogCommand(&cobra.Command{
		Use:   "accept-loss FIRST_OP-LAST_OP",
		Short: "Accept that missing ops are gone for good",
		Long: `Accept the loss of ops that 'packlog archive status' shows as missing. They are no
longer a problem, and no replica waits for them. If they are the first ops, a read
from the oldest change starts after them. Otherwise a read still stops at them.`,
		Example: "  packlog archive accept-loss 1-52000",
	}, 1, func(ctx context.Context, s *catalogSession, arguments []string) error {
		gap, err := parseOpRange(arguments[0])
		if err == nil && !isForced {
			err = s.checkIsMissing(ctx, gap)
		}
		if err == nil {
			err = s.commitEdit(ctx, catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: gap}})
		}
		if err == nil {
			fmt.Fprintf(s.output, "Accepted the loss of %s.\n", gap)
		}
		return err
	})
	command.Flags().BoolVar(&isForced, "force", false, "accept ops that a replica has, or may have")
	return command
}

func parseOpRange(text string) (catalog.OpRange, error) {
	firstText, lastText, _ := strings.Cut(text, "-")
	firstOp, firstErr := strconv.ParseUint(firstText, 10, 63)
	lastOp, lastErr := strconv.ParseUint(lastText, 10, 63)
	if firstErr != nil || lastErr != nil || firstOp == 0 || lastOp < firstOp {
		return catalog.OpRange{}, fmt.Errorf("FIRST_OP-LAST_OP is %q, expected a range such as 1-52000", text)
	}
	return catalog.OpRange{FirstOp: firstOp, LastOp: lastOp}, nil
}

func (s *catalogSession) checkIsMissing(ctx context.Context, gap catalog.OpRange) error {
	missing, err := s.client.ListMissingRanges(ctx, &s.Catalog)
	if err != nil {
		return fmt.Errorf("%w; it may have those ops, so see 'packlog status' or pass --force", err)
	}
	// The required ops of gap that are not missing exist.
	existing := s.FindMissingRanges(append(missing, catalog.OpRange{FirstOp: 1, LastOp: gap.FirstOp - 1}), gap.LastOp)
	if len(existing) > 0 {
		return fmt.Errorf("%s are not missing; see 'packlog archive status', or pass --force", existing[0])
	}
	return nil
}

func newSetFirstOpCommand() *cobra.Command {
	var isConfirmed bool
	command := newCatalogCommand(&cobra.Command{
		Use:   "set-first-op OP",
		Short: "Give up all ops before OP",
		Long: `Make OP the start of each read from the oldest change, and stop expecting earlier
ops. This cannot be undone. Use it to pass a gap, or a record that is corrupt on
every replica. Give it the op after a missing range of 'packlog archive status'.`,
		Example: "  packlog archive set-first-op 52001 --yes",
	}, 1, func(ctx context.Context, s *catalogSession, arguments []string) error {
		firstOp, err := strconv.ParseUint(arguments[0], 10, 63)
		switch {
		case err != nil || firstOp < s.GetFirstOp():
			return fmt.Errorf("OP is %q, expected at least the present first op, %d", arguments[0], s.GetFirstOp())
		case !isConfirmed:
			return fmt.Errorf("this gives up the ops before op %d for good; pass --yes", firstOp)
		}
		if err := s.commitEdit(ctx, catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: firstOp}}); err != nil {
			return err
		}
		fmt.Fprintln(s.output, "First op:", s.GetFirstOp())
		return nil
	})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that the earlier ops are given up")
	return command
}
