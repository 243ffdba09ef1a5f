package commands

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const defaultMemberTimeout = 30 * time.Second

// NewMemberCommand returns "member" with its subcommands.
func NewMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "member",
		Short: "Add, promote, demote, remove and list replicas",
		Long: `Change the replicas of a running cluster. Voters commit the log. Learners log and
execute it and serve reads, but count for no majority. A new replica begins as
a learner.

Each change also edits the cluster file. Copy that file to every node, which
loads it without a restart. A command that has failed may be repeated.`,
		Example: "  packlog member list",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newAddMemberCommand(), newPromoteMemberCommand(), newDemoteMemberCommand(),
		newRemoveMemberCommand(), newListMembersCommand())
	return command
}

func completeMemberCommand(
	command *cobra.Command, run func(ctx context.Context, editor *memberEditor, arguments []string) error,
) *cobra.Command {
	var flags AccessFlags
	flags.AddFlags(command)
	timeout := command.Flags().Duration("timeout", defaultMemberTimeout, "wait up to this long for the cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %v, expected a positive duration", *timeout)
		}
		cluster, credential, err := flags.LoadAccess()
		if err != nil {
			return err
		}
		editor := &memberEditor{
			cluster: cluster, client: admin.NewClient(cluster, credential), output: command.OutOrStdout(),
			commandTimeout: commandTimeout{command.Context(), *timeout},
		}
		ctx, cancel := editor.startTimeout()
		defer cancel()
		defer editor.client.Close()
		if editor.primary, editor.membership, err = editor.client.WaitForMembership(ctx); err != nil {
			return err
		}
		return run(ctx, editor, arguments)
	}
	return command
}

func newAddMemberCommand() *cobra.Command {
	var basePort int
	var zone, region string
	command := completeMemberCommand(&cobra.Command{
		Use:   "add [HOST]",
		Short: "Add a learner",
		Long: `Add a learner on HOST, with an index that no replica has had, and issue its
certificate. Without HOST, add the learners that are new in the cluster file.
With TLS it needs authority.key.`,
		Example: "  packlog member add 10.0.0.4",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, editor *memberEditor, hosts []string) error {
		return editor.addLearners(ctx, hosts, basePort, zone, region)
	})
	command.Flags().IntVar(&basePort, "base-port", config.DefaultBasePort,
		"first of the four ports; it is raised by 10 while another node on HOST has one of them")
	command.Flags().StringVar(&zone, "zone", "", "failure domain of the replica")
	command.Flags().StringVar(&region, "region", "", "region of the replica; in one without a voter it is a standby")
	return command
}

func newPromoteMemberCommand() *cobra.Command {
	var demotedNames []string
	command := completeMemberCommand(&cobra.Command{
		Use:   "promote REPLICA...",
		Short: "Turn learners into voters",
		Long: `Turn learners into voters, once they have caught up. A cluster has 3 to 6 voters.
With --demote they replace other voters in one step.`,
		Example: `  packlog member promote replica-3 replica-4
  packlog member promote replica-3 --demote replica-0`,
		Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, editor *memberEditor, names []string) error {
		indexes, err := parseReplicaNames(slices.Concat(names, demotedNames))
		if err != nil {
			return err
		}
		return editor.finishEdit(editor.changeVoters(ctx, indexes[:len(names)], indexes[len(names):]))
	})
	command.Flags().StringSliceVar(&demotedNames, "demote", nil, "`replicas` that become learners in the same step")
	return command
}

func newDemoteMemberCommand() *cobra.Command {
	return completeMemberCommand(&cobra.Command{
		Use:     "demote REPLICA...",
		Short:   "Turn voters into learners",
		Example: "  packlog member demote replica-3 replica-4",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, editor *memberEditor, names []string) error {
		indexes, err := parseReplicaNames(names)
		if err != nil {
			return err
		}
		return editor.finishEdit(editor.changeVoters(ctx, nil, indexes))
	})
}

func newRemoveMemberCommand() *cobra.Command {
	var allowedOps opRangeFlag
	command := completeMemberCommand(&cobra.Command{
		Use:   "remove REPLICA...",
		Short: "Remove voters or learners for good",
		Long: `Remove voters or learners for good, and revoke their certificates. A removed
replica exits, and its data directory may be deleted. The command refuses unless
the remaining replicas read an intact copy of every op. That runs at up to
256 MiB/s, and --timeout does not limit it. With TLS it needs authority.key.`,
		Example: "  packlog member remove replica-0",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, editor *memberEditor, names []string) error {
		indexes, err := parseReplicaNames(names)
		if err != nil {
			return err
		}
		return editor.removeMembers(ctx, indexes, allowedOps.OpRange)
	})
	allowedOps.addFlag(command)
	return command
}

func newListMembersCommand() *cobra.Command {
	var printsJSON bool
	command := completeMemberCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the members that the primary knows",
		Example: "  packlog member list",
		Args:    cobra.NoArgs,
	}, func(_ context.Context, editor *memberEditor, _ []string) error {
		membership := &editor.membership
		if printsJSON {
			return json.NewEncoder(editor.output).Encode(membership)
		}
		table := tabwriter.NewWriter(editor.output, 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "Epoch %d, primary %s.\n\nNODE\tROLE\tPEER ADDRESS\tZONE\tREGION\n",
			membership.Epoch, editor.primary)
		for _, index := range slices.Sorted(slices.Values(slices.Concat(membership.Voters, membership.Learners))) {
			id := config.NewReplicaID(index)
			node, _ := editor.cluster.GetNode(id) // An outdated cluster file has no address.
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
				id, admin.GetMemberRole(membership, index), node.PeerAddress, node.Zone, node.Region)
		}
		return table.Flush()
	})
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

// parseReplicaNames accepts replica-3 and 3.
func parseReplicaNames(names []string) (indexes []int, _ error) {
	for _, name := range names {
		index, err := strconv.Atoi(strings.TrimPrefix(name, "replica-"))
		switch {
		case err != nil || index < 0 || index > wire.MaxMemberID:
			return nil, fmt.Errorf("the replica is %q, expected replica-0 to replica-%d", name, wire.MaxMemberID)
		case slices.Contains(indexes, index):
			return nil, fmt.Errorf("replica-%d is named twice", index)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}
