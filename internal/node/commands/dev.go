package commands

import (
	"errors"
	"fmt"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

const devHealthTimeout = 5 * time.Second

func (p *Program) newDevCommand() *cobra.Command {
	var options localcluster.Options
	var applicationName *string
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster until interrupted",
		Long: `Run a local cluster, one process per node, until interrupted. A new ticketing
cluster gets a sample venue.

The data stays in the directory, and the next run continues with it. The other
commands find the default directory without a flag. Without --tls, the nodes
accept connections only from the user that runs this command.`,
		Example: "  packlog dev\n  packlog dev --replicas 5 --gateways 2 --tls --data-dir /tmp/trial",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			existing, err := config.Load(filepath.Join(options.Directory, config.FileName))
			if err == nil && !command.Flags().Changed("application") {
				applicationName = new(existing.Application.String())
			}
			options.Application, err = server.FindApplication(p.Applications, *applicationName)
			if err != nil {
				return err
			}
			options.Overrides = append([]string{"owner_only=true"}, options.Overrides...)
			cluster, err := localcluster.Start(command.Context(), options)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, cluster.Close()) }()
			state, suggestions := "The cluster is ready.", []string(nil)
			if p.PrepareDevCluster != nil {
				state, suggestions, err = p.PrepareDevCluster(command.Context(), cluster)
				if err != nil {
					return err
				}
			}
			// A lasting problem, such as little disk space, must not prevent the start.
			cluster.Admin.WaitUntilHealthy(command.Context(), devHealthTimeout)
			if err := printDevCluster(command, cluster, state, suggestions); err != nil {
				return err
			}
			reportExits(command, cluster)
			// Close kills the nodes, which would leave the last ops out of an archive.
			return cluster.Terminate(cluster.GetNodeIDs()...)
		},
	}
	applicationName = p.addApplicationFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.ReplicaCount, "replicas", 0,
		"number of replicas, 3 to 6 (default 3, or that of the existing cluster)")
	flags.IntVar(&options.GatewayCount, "gateways", 0, "number of standalone gateways")
	flags.StringVar(&options.Directory, "data-dir", defaultClusterDirectory,
		"`directory` for the cluster file, the data and the logs")
	flags.IntVar(&options.BasePort, "base-port", config.DefaultBasePort,
		"first `port` of a new cluster; ports in use are replaced with free ones")
	flags.BoolVar(&options.HasTLS, "tls", false, "use TLS and credentials")
	flags.StringArrayVar(&options.Overrides, "set", nil, "set a value of the cluster file, as `key=value`; repeatable")
	return command
}

func printDevCluster(command *cobra.Command, cluster *localcluster.Cluster, state string, suggestions []string) error {
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster %s is running.\n\nNODE\tPID\tCLIENTS\tHTTP API\tLOG\n", cluster.Config.ClusterID)
	for _, id := range cluster.GetNodeIDs() {
		node, _ := cluster.Config.GetNode(id)
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", id, cluster.GetProcessID(id), node.ClientAddress, node.HTTPAddress,
			cluster.GetLogPath(id))
	}
	pageURL, _ := cluster.Admin.GetURL(config.NewReplicaID(0), "/")
	fmt.Fprintf(table, "\nStatus page: %s\n", pageURL)
	if cluster.Credential != nil {
		fmt.Fprintf(table, "  Its password is the token in %s\n",
			credentials.GetClientPath(cluster.Config.CredentialsDirectory, credentials.RoleMonitor.String()))
	}
	fmt.Fprintf(table, "\n%s In another terminal, in this directory, try:\n", state)
	if command.Flags().Changed("data-dir") {
		fmt.Fprintf(table, "  export PACKLOG_CONFIG=%s\n", cluster.ConfigPath)
	}
	for _, suggestion := range append(suggestions, "status") {
		fmt.Fprintln(table, " ", command.Root().Name(), suggestion)
	}
	fmt.Fprintln(table, "\nPress Ctrl-C to stop.")
	return table.Flush()
}

// reportExits announces each node that exits, until the command is interrupted.
func reportExits(command *cobra.Command, cluster *localcluster.Cluster) {
	ticks := time.Tick(200 * time.Millisecond)
	hasExited := map[config.NodeID]bool{}
	for {
		select {
		case <-command.Context().Done():
			return
		case <-ticks:
		}
		for _, id := range cluster.GetNodeIDs() {
			if !hasExited[id] && cluster.GetProcessID(id) == 0 {
				hasExited[id] = true
				command.PrintErrf("%s exited (see %s). Start it again with:\n  %s %s --config %s --index %d\n",
					id, cluster.GetLogPath(id), command.Root().Name(), id.Kind, cluster.ConfigPath, id.Index)
			}
		}
	}
}
