package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/commands"
)

// httpFlags holds the flags of every command that reads through the HTTP API.
type httpFlags struct {
	commands.AccessFlags
	addresses []string
	timeout   time.Duration
	isJSON    bool
}

func (f *httpFlags) buildClientConfig() (client.Config, error) {
	config := client.Config{Addresses: f.addresses, RequestTimeout: f.timeout}
	if len(f.addresses) > 0 {
		clusterID, minHistoryID, err := f.LoadExpectedClusterID(true)
		config.DisableDiscovery = true // The cluster file lists the gateways.
		config.ClusterID, config.MinHistoryID, config.CredentialFile = clusterID, minHistoryID, f.CredentialPath
		return config, err
	}
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return config, err
	}
	for _, node := range slices.Concat(cluster.Gateways, cluster.GetVoters()) {
		if node.HTTPAddress != "" {
			config.Addresses = append(config.Addresses, node.HTTPAddress)
		}
	}
	config.ClusterID, config.MinHistoryID = cluster.ClusterID, cluster.GetRecoveredHistoryID()
	config.TLSConfig, config.Token = credential.NewTLSConfig(), credential.GetToken()
	return config, nil
}

func (f *httpFlags) newClient() (*client.HTTPClient, error) {
	config, err := f.buildClientConfig()
	if err != nil {
		return nil, err
	}
	return client.NewHTTPClient(config)
}

// httpAction runs a command. output has no connection.
type httpAction func(ctx context.Context, reader *client.HTTPClient, output *userSession) error

// addHTTPAction is addUserAction for a command that reads through the HTTP API.
func addHTTPAction(command *cobra.Command, action httpAction) *cobra.Command {
	var flags httpFlags
	flags.AddFlags(command)
	command.Flags().StringSliceVar(&flags.addresses, "http-addresses", nil,
		"HTTP `addresses` of nodes, instead of a cluster file")
	command.Flags().DurationVar(&flags.timeout, "timeout", 10*time.Second, "time limit of each request")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	command.Flags().SortFlags = false
	commands.RejectAmbiguousFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		reader, err := flags.newClient()
		if err != nil {
			return err
		}
		defer reader.Close()
		output := &userSession{command: command, isJSON: flags.isJSON}
		return output.reportError(action(command.Context(), reader, output))
	}
	return command
}
