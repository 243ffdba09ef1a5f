package commands

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

const maintenanceTimeout = 15 * time.Second

func newTransferPrimaryCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "transfer-primary",
		Short: "Make another replica the primary",
		Long: "Make the primary hand over its role to another replica. No request fails. SIGTERM does the same " +
			"before a primary exits.",
		Example: "  packlog transfer-primary",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
		defer cancel()
		oldIndex, newIndex, err := client.TransferPrimary(ctx)
		if err == nil {
			fmt.Fprintf(output, "The primary moved from replica-%d to replica-%d.\n", oldIndex, newIndex)
		}
		return err
	})
}
