package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/admin"
)

const maintenanceTimeout = 15 * time.Second

// gatewayRestartTimeout bounds the wait of the recover command for the gateways of a new history.
const gatewayRestartTimeout = 5 * time.Second

// exitCodeTrustPending says that recover --trust-disk has verified nothing and must be repeated.
const exitCodeTrustPending ExitCodeError = 3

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

func newRecoverCommand() *cobra.Command {
	var trustsDisk bool
	var replicaIndex int
	command := newAdminCommand(&cobra.Command{
		Use:   "recover --trust-disk --index INDEX",
		Short: "Vouch for the disk of a replica that its peers cannot verify",
		Long: `After a reboot, a replica votes only once enough peers have confirmed that its
disk is not an old copy. If those peers are gone for good, the cluster stays
unavailable. This command makes one running replica trust its own disk. Repeat
it for one replica after another until 'packlog status' no longer says
unavailable, which can take a majority of them. If it reports that the trust
has no effect yet, it exits with 3: repeat it for that replica after the others.

Use it only if that disk was never restored from a snapshot, replaced or erased,
the replica has not run on another machine since it last used that disk, and the
missing replicas cannot be started. Trusting an old disk loses acknowledged
requests. The command refuses while the cluster has a majority.`,
		Example: "  packlog recover --trust-disk --index 2",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		if !trustsDisk {
			return errors.New("pass --trust-disk to confirm that the replica's disk is not an old copy (see 'packlog " +
				"recover --help')")
		}
		ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
		defer cancel()
		result, err := client.TrustDisk(ctx, replicaIndex)
		if err != nil {
			return err
		}
		if result.IsPending {
			fmt.Fprintf(output, "replica-%d: %s.\n", replicaIndex, vsr.PendingTrustReason)
		} else {
			fmt.Fprintf(output, "replica-%d now trusts its disk. If 'packlog status' still says unavailable, repeat "+
				"this for another replica.\n", replicaIndex)
		}
		if result.BeginsHistory {
			fmt.Fprintln(output, "A majority of the disks is lost or absent. Unless they return first, "+
				"a new history begins and the gateways restart. "+
				"Then take a backup, and restart the consumers without their saved offsets.")
		}
		if result.IsPending {
			return exitCodeTrustPending
		}
		if result.BeginsHistory {
			client.WaitUntilHealthy(ctx, gatewayRestartTimeout)
		}
		return nil
	})
	command.Flags().BoolVar(&trustsDisk, "trust-disk", false,
		"confirm that the disk holds everything that this replica ever synced")
	command.Flags().IntVarP(&replicaIndex, "index", "i", 0, "index of the replica (required)")
	cobra.CheckErr(command.MarkFlagRequired("index"))
	return command
}
