package commands

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

// trustStateTimeout covers the checkpoint of a large state.
const trustStateTimeout = 2 * time.Minute

func newTrustStateCommand() *cobra.Command {
	var replicaIndex int
	command := newAdminCommand(&cobra.Command{
		Use:   "trust-state --index INDEX",
		Short: "Vouch for the state of a replica that no majority can confirm",
		Long: `A replica stores a checkpoint, and gives it to a peer, only once a majority has
computed the same state. A corrupt record or a full disk can make that
impossible while other replicas are down, and the cluster then waits. This
command makes one replica store its present state as if it were confirmed.

Use it only if 'packlog status' names it and the other replicas cannot be
started. If that replica's memory is damaged, its wrong state becomes the
cluster's. The command refuses unless that replica waits for a confirmation.`,
		Example: "  packlog trust-state --index 2",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		ctx, cancel := context.WithTimeout(ctx, trustStateTimeout)
		defer cancel()
		checkpoint, err := client.TrustState(ctx, replicaIndex)
		if err == nil {
			fmt.Fprintf(output, "replica-%d has stored its state at op %d, with hash %s.\n", replicaIndex,
				checkpoint.Op, checkpoint.StateHash)
		}
		return err
	})
	command.Flags().IntVarP(&replicaIndex, "index", "i", 0, "index of the replica (required)")
	cobra.CheckErr(command.MarkFlagRequired("index"))
	return command
}
