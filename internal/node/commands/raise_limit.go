package commands

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

func newRaiseLimitCommand() *cobra.Command {
	var table string
	var limit config.ByteSize
	command := newAdminCommand(&cobra.Command{
		Use:   "raise-limit --table TABLE --limit LIMIT",
		Short: "Raise the limit of the sessions, the reply cache or the idempotency keys",
		Long: `Raise a limit that every application has. It becomes part of the replicated state,
so the cluster file stays as it is. It can never be lowered.`,
		Example: "  packlog raise-limit --table idempotency_key_bytes --limit 1GiB",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
		defer cancel()
		raise := system.RaiseLimit{Table: table, Limit: uint64(limit)}
		_, err := client.ProposeSystemOp(ctx, system.Op{RaiseLimit: &raise})
		if err == nil {
			fmt.Fprintf(output, "The limit of %s is %d.\n", table, raise.Limit)
		}
		return err
	})
	command.Flags().StringVar(&table, "table", "", "sessions, reply_cache_bytes or idempotency_key_bytes (required)")
	command.Flags().TextVar(&limit, "limit", limit, "the new `limit`, such as 2000000 or 1GiB (required)")
	cobra.CheckErr(command.MarkFlagRequired("table"))
	cobra.CheckErr(command.MarkFlagRequired("limit"))
	return command
}
