package commands

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

func newCorrectTimeCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "correct-time",
		Short: "Set the cluster's time to the wall clocks of its replicas",
		Long: `A running cluster does not follow a step of the wall clocks. Once those of a
majority of the replicas are right, this command moves the cluster's time to
them, forward or back. That changes the expiry times that later results show and
the times of later changes. Every deadline, session and idempotency key keeps
its remaining duration.

The command also settles the length of a long outage of all replicas.
Deadlines that the application has suspended then expire by these clocks.`,
		Example: "  packlog correct-time",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
		defer cancel()
		correction, err := client.CorrectTime(ctx)
		switch {
		case err != nil:
			return err
		case correction == admin.TimeCorrection{}:
			fmt.Fprintln(output, "The cluster's time agrees with the wall clocks of the replicas. Nothing has changed.")
		case correction.Step > 0:
			fmt.Fprintf(output, "The cluster's time moved forward by %s.\n", correction.Step)
		case correction.Step < 0:
			fmt.Fprintf(output, "The cluster's time moved back by %s.\n", -correction.Step)
		}
		if correction.HasSettledGap {
			fmt.Fprintln(output, "Deadlines from before the outage now follow the wall clocks. None is suspended.")
		}
		return nil
	})
}
