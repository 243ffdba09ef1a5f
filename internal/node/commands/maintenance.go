package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const maintenanceTimeout = 15 * time.Second

// recoverTimeout bounds the recover command. A quorum that it has forced continues without it.
const recoverTimeout = 30 * time.Second

// exitCodeForkNotServing is the result of admin.ErrForkNotServing.
const exitCodeForkNotServing ExitCodeError = 3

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
	var region string
	command := newAdminCommand(&cobra.Command{
		Use:   "recover (--trust-disk | --promote-region NAME)",
		Short: "Resume with the running replicas or a standby region, without the missing ones",
		Long: `After a reboot, a replica votes only once enough peers have confirmed that its
disk is not an old copy. If those peers are gone for good, or a majority of the
disks is lost, the cluster stays unavailable. This command makes the running
replicas, which must be a majority, begin a new history with the latest log
among them. Offsets and backups from before that fork stay valid. Clients fail
their pending requests and open new sessions.

With --promote-region the replicas of a standby region do that, after the loss of
the voters' region. They become the voters, and every open sale is paused. The
requests that had not reached them are lost, and a region that is only cut off
keeps serving until it hears them. The command edits the cluster file.

Start every replica that can be started first: an acknowledged request is lost
if no running replica has it. The command begins no history while a majority
serves, so it is safe to repeat. It exits with 3 if the replicas are still
copying the log after 30 s.`,
		Example: "  packlog recover --trust-disk\n  packlog recover --promote-region west",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		if !trustsDisk && region == "" {
			return errors.New("pass --trust-disk to give up the requests that no running replica has (see 'packlog " +
				"recover --help')")
		}
		ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
		defer cancel()
		var result admin.TrustResult
		var err error
		if trustsDisk {
			result, err = client.TrustDisk(ctx, replicaIndex)
		} else {
			result, err = client.PromoteRegion(ctx, region, replicaIndex)
		}
		if errors.Is(err, admin.ErrForkNotServing) {
			fmt.Fprintf(output, "The quorum is forced, but %v. Repeat the command to wait longer.\n", err)
			return exitCodeForkNotServing
		} else if err != nil {
			return err
		}
		printTrustResult(output, result)
		if trustsDisk {
			return nil
		}
		return finishPromotion(output, client, result)
	})
	command.Flags().BoolVar(&trustsDisk, "trust-disk", false,
		"confirm that the cluster continues with what the disks of the running replicas hold")
	command.Flags().IntVarP(&replicaIndex, "index", "i", admin.AnyReplica,
		"index of a replica with the history to continue, if the running replicas have several")
	command.Flags().StringVar(&region, "promote-region", "",
		"make the standbys of the region with this `name` the voters")
	command.MarkFlagsMutuallyExclusive("trust-disk", "promote-region")
	return command
}

func finishPromotion(output io.Writer, client *admin.Client, result admin.TrustResult) error {
	cluster, primary := client.GetCluster(), result.Primary
	if primary.IsPromotion && cluster.Application.String() == wire.DefaultApplication {
		fmt.Fprintf(output, "The promotion has paused the open sales, which this lists:\n"+
			"  packlog tail --from %x-%d-0 --operation set_sale_state\n", primary.HistoryID[:4], primary.ForkOp+1)
	}
	editor := memberEditor{cluster: cluster, output: output, membership: primary.Membership}
	return editor.finishEdit(nil)
}

func printTrustResult(output io.Writer, result admin.TrustResult) {
	switch primary := result.Primary; {
	case !result.IsNew:
		fmt.Fprintf(output, "A majority serves history %s, so no history was begun.\n", primary.HistoryID)
	case primary.ParentHistoryID.IsZero():
		fmt.Fprintf(output, "History %s has begun after op %d.\n", primary.HistoryID, primary.ForkOp)
	default:
		fmt.Fprintf(output, "History %s has begun. It continues history %s after op %d, up to which offsets and "+
			"backups stay valid.\nRequests that only the missing disks had are lost. Stop any process of a missing "+
			"replica before you sell again.\n", primary.HistoryID, primary.ParentHistoryID, primary.ForkOp)
	}
}
