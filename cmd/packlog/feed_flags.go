package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/logclient"
)

// feedFlags are those of every command that subscribes to the change feed.
type feedFlags struct {
	commands.AccessFlags
	adminAddresses []string
	timeout        time.Duration
}

func (f *feedFlags) addFeedFlags(command *cobra.Command) {
	f.AddFlags(command)
	command.Flags().StringSliceVar(&f.adminAddresses, "admin-addresses", nil,
		"admin `addresses` of all replicas, instead of a cluster file")
	command.Flags().DurationVar(&f.timeout, "timeout", logclient.DefaultRequestTimeout,
		"how long to retry while no replica serves the feed")
}

// setAccess sets the addresses, credential and timeout of config, and with a cluster file also its Application and
// its MinHistoryID.
func (f *feedFlags) setAccess(ctx context.Context, config *logclient.SubscribeConfig) error {
	config.Timeout = f.timeout
	if len(f.adminAddresses) > 0 {
		config.AdminAddresses, config.CredentialFile = f.adminAddresses, f.CredentialPath
		clusterID, minHistoryID, err := f.LoadExpectedClusterID(true)
		config.ClusterID, config.MinHistoryID = clusterID, minHistoryID
		return err
	}
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return err
	}
	for _, node := range cluster.IterateReplicas {
		config.AdminAddresses = append(config.AdminAddresses, node.AdminAddress)
	}
	config.Application, config.ClusterID = cluster.Application.String(), cluster.ClusterID
	config.TLSConfig, config.Token = credential.NewTLSConfig(), credential.GetToken()
	config.MinHistoryID = findMinHistoryID(ctx, cluster, credential, f.timeout/2)
	return nil
}
