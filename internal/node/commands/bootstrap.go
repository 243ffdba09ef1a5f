package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

func newBootstrapCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := newAdminCommand(&cobra.Command{
		Use:   "bootstrap",
		Short: "Begin the history of a new cluster",
		Long: `Replicas whose data directories are all empty do not serve, because their
volumes may only be unmounted. This command says that the cluster is new. It
waits for every replica, begins an empty history, and returns when that serves.

It is safe to repeat, and changes nothing if any replica has a history. An
upgraded or restored cluster does not need it. It refuses empty replicas if it
finds a trace of an earlier history. Run it once, by hand: without such a trace,
a start script that ran it would turn missing volumes into an empty cluster.`,
		Example: "  packlog bootstrap --config /etc/packlog/cluster.toml",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		if waitTimeout <= 0 {
			return fmt.Errorf("--wait is %v, expected a positive duration", waitTimeout)
		}
		ctx, cancel := context.WithTimeoutCause(ctx, waitTimeout, fmt.Errorf("--wait of %v has passed", waitTimeout))
		defer cancel()
		result, err := client.Bootstrap(ctx)
		switch {
		case errors.Is(err, admin.ErrRestored):
			fmt.Fprintln(output, "The cluster has restored data and needs no bootstrap. Nothing was changed.")
			return nil
		case err != nil:
			return err
		case result.IsNew:
			fmt.Fprintf(output, "The cluster has begun history %s and serves requests.\n", result.HistoryID)
		default:
			fmt.Fprintf(output, "The cluster already has history %s. Nothing was changed.\n", result.HistoryID)
		}
		reportRecordError(output, client.WriteBootstrapRecord(result.HistoryID))
		return nil
	})
	command.Flags().DurationVar(&waitTimeout, "wait", 2*time.Minute, "wait up to this long for the replicas")
	return command
}

func reportRecordError(output io.Writer, err error) {
	if err != nil {
		fmt.Fprintf(output, "The record that prevents a second bootstrap was not written: %v\n", err)
	}
}
