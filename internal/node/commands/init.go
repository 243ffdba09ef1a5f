package commands

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/server"
)

func (p *Program) newInitCommand() *cobra.Command {
	var options server.InitializeOptions
	var applicationName *string
	var replicas, gateways string
	var hasNoTLS bool
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the configuration and the credentials of a new cluster",
		Long: `Write a cluster file, a certificate authority, one certificate per node, and
one client credential per role (admin, sales, consumer, monitor).

The first node on a host gets the base port for peers, +1 for clients, +2 for
the admin listener and +3 for the HTTP API. Each further node on that host gets
ports 10 higher. retention_bytes becomes half of the space that is free under
the data directory on this machine; a replica with a smaller disk keeps less.
The cluster file may be edited afterwards.`,
		Example: `  packlog init --replicas db1,db2,db3 --gateways gw1,gw2 --data-dir /var/lib/packlog \
    --set retention_bytes=400GiB
  packlog init --dir trial --replicas 5 --gateways 2    # all on this machine`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.ReplicaHosts, err = parseHosts("--replicas", replicas); err != nil {
				return err
			}
			if options.GatewayHosts, err = parseHosts("--gateways", gateways); err != nil {
				return err
			}
			options.Application, err = server.FindApplication(p.Applications, *applicationName)
			if err != nil {
				return err
			}
			options.HasTLS = !hasNoTLS
			cluster, err := server.InitializeCluster(options)
			if err != nil {
				return err
			}
			var steps strings.Builder
			printNextSteps(&steps, cluster, filepath.Join(options.Directory, config.FileName))
			fmt.Fprint(command.OutOrStdout(), p.replaceName(steps.String()))
			return nil
		},
	}
	applicationName = p.addApplicationFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", defaultClusterDirectory,
		"`directory` for the cluster file and the credentials")
	flags.StringVar(&replicas, "replicas", "3", "3 to 6 comma-separated `hosts`, or a count of replicas on loopback")
	flags.StringVar(&gateways, "gateways", "0",
		"comma-separated `hosts` of standalone gateways, or a count of them on loopback")
	flags.IntVar(&options.BasePort, "base-port", config.DefaultBasePort, "first `port` on each host")
	flags.StringVar(&options.DataDirectory, "data-dir", "data",
		"data `directory` on the replicas' machines; relative to the cluster file unless absolute")
	addPermitHostsFlag(command, &options.FurtherHosts)
	flags.BoolVar(&hasNoTLS, "no-tls", false,
		"write no credentials; nodes then need --insecure to listen beyond loopback")
	flags.StringArrayVar(&options.Overrides, "set", nil, "set a value of the cluster file, as `key=value`; repeatable")
	RejectAmbiguousFlags(command)
	return command
}

func parseHosts(flagName, value string) ([]string, error) {
	if count, err := strconv.Atoi(value); err == nil {
		if count < 0 || count > config.MaxGatewayCount {
			return nil, fmt.Errorf("%s is %d, which is out of range", flagName, count)
		}
		return slices.Repeat([]string{config.LoopbackHost}, count), nil
	}
	hosts := strings.Split(value, ",")
	for index, host := range hosts {
		host = strings.TrimSpace(host)
		if address := strings.Trim(host, "[]"); host == "["+address+"]" && net.ParseIP(address) != nil {
			host = address
		}
		hosts[index] = host
		if len(strings.Fields(host)) > 1 {
			return nil, fmt.Errorf("%s contains %q, expected hosts separated by commas", flagName, host)
		}
		if address, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil && address.Zone() != "" {
			return nil, fmt.Errorf("%s contains %q, expected an address without a zone, which other machines and "+
				"certificates cannot name", flagName, host)
		}
		if strings.Contains(host, ":") && net.ParseIP(host) == nil {
			return nil, fmt.Errorf("%s contains %q, expected a host without a port (see --base-port)", flagName, host)
		}
	}
	return hosts, nil
}

func printNextSteps(output io.Writer, cluster *config.Cluster, path string) {
	fmt.Fprintf(output, "Wrote %s: cluster %s, up to %v of log per replica.\n", path, cluster.ClusterID,
		cluster.RetentionBytes)
	if directory := cluster.CredentialsDirectory; directory != "" {
		fmt.Fprintf(output, "Wrote credentials to %s.\n", directory)
		fmt.Fprintf(output, "  Each node needs %s, and from credentials/: authority.crt, registry.toml and its own "+
			"NODE.pem.\n", config.FileName)
		fmt.Fprintf(output, "  Applications need only %s.\n",
			credentials.GetClientPath(directory, credentials.RoleSales.String()))
		fmt.Fprintln(output, "  Keep authority.key and clients/ off the nodes.")
	}
	fmt.Fprintln(output, "\nStart every node, each on its host:")
	for _, id := range cluster.GetNodeIDs() {
		node, _ := cluster.GetNode(id)
		fmt.Fprintf(output, "  packlog %s --config %s --index %d    # clients: %s\n", id.Kind, path, id.Index,
			node.ClientAddress)
	}
	fmt.Fprintf(output, "\nThen begin the cluster's history, once, and check it:\n  packlog bootstrap --config %s\n  "+
		"packlog status --config %[1]s\n", path)
}
