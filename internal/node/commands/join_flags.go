package commands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
)

// joinFlags are those of a gateway that registers itself.
type joinFlags struct {
	server.JoinOptions
	host, listenHost, zone, region string
	basePort                       int
}

func (f *joinFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.AdminAddresses, "join", nil,
		"register with the cluster of these admin `addresses` of some replicas, instead of reading a cluster file")
	flags.StringVar(&f.host, "host", "", "with --join: the `name` or IP address at which clients reach this gateway")
	flags.StringVar(&f.CredentialsDirectory, "credentials-dir", "",
		"with --join: the `directory` with gateway-shared.pem, authority.crt and registry.toml")
	flags.IntVar(&f.basePort, "base-port", config.DefaultBasePort,
		"with --join: the client, admin and HTTP ports follow this `port`")
	flags.StringVar(&f.listenHost, "listen-host", "", "with --join: the `host` to bind instead of --host")
	flags.StringVar(&f.zone, "zone", "", "with --join: the `name` of this gateway's failure domain")
	flags.StringVar(&f.region, "region", "", "with --join: the `name` of this gateway's region")
	command.MarkFlagsOneRequired("index", "join")
	command.MarkFlagsRequiredTogether("join", "host")
	command.MarkFlagsMutuallyExclusive("join", "config")
	for _, name := range []string{"join", "credentials-dir", "base-port", "listen-host", "zone", "region"} {
		command.MarkFlagsMutuallyExclusive("index", name)
	}
}

func (f *joinFlags) joinCluster(command *cobra.Command, options *server.ProcessOptions, overrides []string) error {
	var layout config.Cluster
	layout.AddNodes(nil, []string{f.host}, f.basePort)
	f.Gateway, f.Overrides = layout.Gateways[0], overrides
	f.Gateway.ListenHost, f.Gateway.Zone, f.Gateway.Region = f.listenHost, f.zone, f.region
	if err := options.JoinCluster(command.Context(), f.JoinOptions); err != nil {
		return fmt.Errorf("--join: %w", err)
	}
	return nil
}
