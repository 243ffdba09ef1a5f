package commands

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

var healthExitCodes = map[admin.Health]ExitCodeError{
	admin.HealthUnknown: 1, admin.HealthDegraded: 2, admin.HealthUnavailable: 3,
}

// newAdminCommand makes command call run with a client of the admin listeners.
func newAdminCommand(
	command *cobra.Command, run func(ctx context.Context, output io.Writer, client *admin.Client) error,
) *cobra.Command {
	var flags AccessFlags
	flags.AddFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, credential, err := flags.LoadAccess()
		if err != nil {
			return err
		}
		client := admin.NewClient(cluster, credential)
		defer client.Close()
		return run(command.Context(), command.OutOrStdout(), client)
	}
	return command
}

func (p *Program) newStatusCommand() *cobra.Command {
	var printsJSON bool
	var waitTimeout time.Duration
	command := newAdminCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the state of every node, and what to do about problems",
		Long: `Show the state of every node, and what to do about problems.

Each node sends a test write without effect through its gateway. The exit status
is 0 if the cluster is healthy, 2 if it commits but has a problem, 3 if no
gateway receives results, and 1 if the command failed or the replicas do not
accept the credential.`,
		Example: `  packlog status
  packlog status --wait 60s    # before restarting the next node
  packlog status --json | jq -r .primary`,
	}, func(ctx context.Context, output io.Writer, client *admin.Client) (err error) {
		status := client.WaitUntilHealthy(ctx, waitTimeout)
		for index, problem := range status.Problems {
			status.Problems[index] = p.replaceName(problem)
		}
		if printsJSON {
			encoder := json.NewEncoder(output)
			encoder.SetIndent("", "  ")
			err = encoder.Encode(status)
		} else {
			err = printClusterStatus(output, status)
		}
		if err != nil || status.Health == admin.HealthOK {
			return err
		}
		return healthExitCodes[status.Health]
	})
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait up to this long for the cluster to become healthy")
	return command
}

func printClusterStatus(output io.Writer, status *admin.ClusterStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster %s is %s.\n", status.ClusterID, status.Health)
	if status.Primary != nil {
		fmt.Fprintf(table, "Primary %s, view %d, commit op %d, %d sessions; %d of %d replicas vote, %d are needed.\n",
			status.Primary, status.View, status.CommitOp, status.SessionCount, status.VoterCount,
			len(status.Membership.Voters), status.QuorumSize)
	}
	fmt.Fprintln(table, "\nNODE\tADMIN ADDRESS\tROLE\tCLIENTS\tVIEW\tAPPLIED OP\tLAG\tCHECKPOINT OP\tDISK\tUSED\tFREE")
	for _, reports := range [][]admin.NodeReport{status.Replicas, status.Gateways} {
		for _, report := range reports {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", report.Node, report.AdminAddress, report.Role,
				formatNodeColumns(report))
		}
	}
	printVersions(table, status)
	printTables(table, status)
	printConsumers(table, status)
	lines := slices.Concat(status.Problems, status.Notices)
	if len(lines) > 0 {
		fmt.Fprintln(table)
	}
	for _, line := range lines {
		fmt.Fprintln(table, "*", line)
	}
	return table.Flush()
}

// printTables lists the replicated tables that are at least 1% full.
func printTables(output io.Writer, status *admin.ClusterStatus) {
	header := "\nTABLE\tUSED\tLIMIT\tFULL\n"
	for _, table := range status.Tables {
		if percent := admin.GetUsedPercent(table); percent > 0 {
			fmt.Fprintf(output, "%s%s\t%d\t%d\t%d%%\n", header, table.Name, table.Used, table.Limit, percent)
			header = ""
		}
	}
}

func printConsumers(output io.Writer, status *admin.ClusterStatus) {
	if len(status.Consumers) > 0 {
		fmt.Fprintln(output, "\nCONSUMER\tNEXT OP\tLAG\tLAG TIME\tRETENTION USED")
	}
	for _, consumer := range status.Consumers {
		fmt.Fprintf(output, "%s\t%d\t%d\t%d s\t%d%%\n",
			consumer.Name, consumer.NextOp, consumer.LagOpCount, consumer.LagSeconds, consumer.RetentionUsedPercent)
	}
}

func formatNodeColumns(report admin.NodeReport) string {
	const noReplicaColumns = "-\t-\t-\t-\t-\t-\t-"
	status := report.Status
	switch {
	case status == nil:
		return "-\t" + noReplicaColumns
	case status.Replica == nil:
		return fmt.Sprintf("%d\t%s", status.Gateway.ConnectionCount, noReplicaColumns)
	}
	return fmt.Sprintf("%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s", status.Gateway.ConnectionCount, status.Replica.View,
		status.Replica.AppliedOp, report.Lag,
		status.Replica.CheckpointOp, report.DiskState, formatDiskSize(status.Disk.UsedBytes),
		formatDiskSize(status.Disk.AvailableBytes))
}

func formatDiskSize(size int64) string {
	if size < 1<<30 {
		return fmt.Sprintf("%d MiB", size>>20)
	}
	return fmt.Sprintf("%.1f GiB", float64(size)/(1<<30))
}
