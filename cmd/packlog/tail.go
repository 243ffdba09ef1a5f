package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
)

func init() { registerCommand(groupUse, newTailCommand) }

const exitCodeNotRetained commands.ExitCodeError = 2

type tailFlags struct {
	commands.AccessFlags
	adminAddresses              []string
	from, after                 string
	consumerName, forgottenName string
	follows, allowsStale        bool
	timeout                     time.Duration
}

func newTailCommand() *cobra.Command {
	var flags tailFlags
	command := &cobra.Command{
		Use:   "tail",
		Short: "Print committed changes as JSON Lines",
		Long: `Print committed changes in log order, one JSON object per line: every seat that
is held, sold, released, refunded, transferred or expired, and every
administrative change. Offsets are the same on every replica, and the command
continues across a failover with no gap and no duplicate.

With --consumer the replicas track the offset under that name, also after the
command has ended, and "packlog status" and the alerts show its lag.

The exit status is 2 if the offset is no longer retained or a snapshot cannot be
finished; start again with --from snapshot, which first lists every held and
sold seat.`,
		Example: `  packlog tail
  packlog tail --from latest --follow
  packlog tail --after 5f3a9c01-1042-7 --follow --consumer billing
  packlog tail --from snapshot | jq -c 'select(.state == "sold")'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.buildConfig()
			if err == nil && command.Flags().Changed("forget") {
				return forgetConsumer(command, config, flags.forgottenName)
			}
			if err == nil {
				err = printChanges(command.Context(), config, command.OutOrStdout())
			}
			switch {
			case errors.Is(err, client.ErrOffsetNotRetained) || errors.Is(err, client.ErrSnapshotInterrupted):
				command.PrintErrln("packlog:", err)
				return exitCodeNotRetained
			case errors.Is(err, io.EOF) || flags.follows && command.Context().Err() != nil:
				return nil
			}
			return err
		},
	}
	flags.AddFlags(command)
	command.Flags().StringVar(&flags.from, "from", "oldest",
		"`start`: oldest, latest, snapshot, or the offset of the first change")
	command.Flags().StringVar(&flags.after, "after", "", "resume after the change with this `offset`")
	command.MarkFlagsMutuallyExclusive("from", "after")
	command.Flags().BoolVarP(&flags.follows, "follow", "f", false, "wait for new changes instead of exiting at the end")
	command.Flags().StringSliceVar(&flags.adminAddresses, "admin-addresses", nil,
		"admin `addresses` of all replicas, instead of a cluster file")
	command.Flags().DurationVar(&flags.timeout, "timeout", client.DefaultRequestTimeout,
		"how long to retry while no replica serves the feed")
	command.Flags().BoolVar(&flags.allowsStale, "allow-stale", false,
		"without a majority, exit at the end that the reachable replicas know")
	command.Flags().StringVar(&flags.consumerName, "consumer", "", "report the offset and the lag under this `name`")
	command.Flags().StringVar(&flags.forgottenName, "forget", "",
		"stop tracking the consumer with this `name`, and exit")
	for _, name := range []string{"from", "after", "follow", "consumer"} {
		command.MarkFlagsMutuallyExclusive("forget", name)
	}
	return command
}

func (f *tailFlags) buildConfig() (config client.SubscribeConfig, err error) {
	config = client.SubscribeConfig{
		AdminAddresses: f.adminAddresses, StopsAtEnd: !f.follows, AllowsStaleEnd: f.allowsStale,
		ConsumerName: f.consumerName, Timeout: f.timeout,
	}
	if err := config.SetStart(f.from, f.after); err != nil {
		return config, fmt.Errorf("--%w", err)
	}
	if len(f.adminAddresses) > 0 {
		config.CredentialFile = f.CredentialPath
		return config, nil
	}
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return config, err
	}
	for _, node := range cluster.Replicas {
		config.AdminAddresses = append(config.AdminAddresses, node.AdminAddress)
	}
	config.ClusterID, config.TLSConfig, config.Token = cluster.ClusterID, credential.NewTLSConfig(),
		credential.GetToken()
	return config, nil
}

func forgetConsumer(command *cobra.Command, config client.SubscribeConfig, name string) error {
	config.ConsumerName = name
	wasTracked, err := client.ForgetConsumer(command.Context(), config)
	switch {
	case err != nil:
		return err
	case !wasTracked:
		return fmt.Errorf("no replica tracks a consumer named %q", name)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "The replicas no longer track consumer %s.\n", name)
	return err
}

// printChanges returns io.EOF at the end of a subscription that stops there.
func printChanges(ctx context.Context, config client.SubscribeConfig, output io.Writer) error {
	subscription, err := client.Subscribe(ctx, config)
	if err != nil {
		return err
	}
	defer subscription.Close()
	return writeChanges(ctx, subscription, output, new(jsonapi.ChangeEncoder).AppendBatch)
}
