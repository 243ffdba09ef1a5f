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

// recoverTimeout bounds the wait of the recover command for service. A quorum that it has forced continues without it.
const recoverTimeout = 30 * time.Second

// repeatedForkTimeout replaces it for admin.Recovery.RepeatsFork, because each further repetition would fork again.
const repeatedForkTimeout = 10 * time.Minute

var errRepetitionRequired = errors.New("the replicas have resumed without a new history; repeat the command")

// exitCodeForkNotServing says that the requested history has no primary after recoverTimeout.
const exitCodeForkNotServing ExitCodeError = 3

func newRecoverCommand() *cobra.Command {
	var trustsDisk bool
	var options admin.RecoveryOptions
	var region string
	command := newAdminCommand(&cobra.Command{
		Use:   "recover (--trust-disk | --promote-region NAME)",
		Short: "Resume with the running replicas or a standby region, without the missing ones",
		Long: `After a reboot, a replica votes only once enough peers have confirmed that its
disk is not an old copy. If those peers are gone for good, or a majority of the
disks is lost, the cluster stays unavailable. This command makes the running
replicas, which must be a majority, begin a new history with the latest log
among them. Offsets and backups from before that fork stay valid. Clients fail
their pending requests and open new sessions. Every open sale is paused, because
a disk that is an old copy lacks acknowledged requests, and looks intact.

With --promote-region the replicas of a standby region do that, after the loss of
the voters' region. They become the voters, and every open sale is paused. The
requests that had not reached them are lost, and a region that is only cut off
keeps serving until it hears them. The command edits the cluster file.

Start every replica that can be started first: an acknowledged request is lost
if no running replica has it. The command waits 30 s for replicas that are
starting, and then refuses. It is safe to repeat: a repetition keeps the log that
the first run has selected, or refuses. Repeat it beside the same cluster file,
where it keeps its record: elsewhere a promotion forks and pauses the sales again.
While another region does not answer, and so may have been promoted since, the
repetition of an unfinished run does that too, and that of a finished one refuses.
It exits with 3 if the replicas are still copying the log after 30 s.`,
		Example: "  packlog recover --trust-disk\n  packlog recover --promote-region west",
	}, func(ctx context.Context, output io.Writer, client *admin.Client) error {
		if !trustsDisk && region == "" {
			return errors.New("pass --trust-disk to give up the requests that no running replica has (see 'packlog " +
				"recover --help')")
		}
		unlock, err := lockRecoveryRecord(client.GetCluster())
		if err != nil {
			return err
		}
		defer unlock()
		err = runRecovery(ctx, output, client, region, options)
		if errors.Is(err, errRepetitionRequired) {
			err = runRecovery(ctx, output, client, region, options)
		}
		return err
	})
	command.Flags().BoolVar(&trustsDisk, "trust-disk", false,
		"confirm that the cluster continues with what the disks of the running replicas hold")
	command.Flags().IntVarP(&options.ReplicaIndex, "index", "i", admin.AnyReplica,
		"index of a replica with the history to continue, if the running replicas have several")
	command.Flags().StringVar(&region, "promote-region", "",
		"make the standbys of the region with this `name` the voters")
	command.Flags().BoolVar(&options.AbandonsInheritedLog, "abandon-inherited-log", false,
		"give up the log that an earlier run has selected or begun, because its disks are gone for good")
	command.Flags().BoolVar(&options.ExcludesOldDisks, "no-old-disk", false,
		"confirm that no disk is an old copy or has lost a synced write, so that a lossless fork pauses no sale")
	command.MarkFlagsMutuallyExclusive("trust-disk", "promote-region")
	command.MarkFlagsMutuallyExclusive("no-old-disk", "promote-region")
	return command
}

// runRecovery promotes region, or trusts the disks if that is "".
func runRecovery(
	ctx context.Context, output io.Writer, client *admin.Client, region string, options admin.RecoveryOptions,
) (err error) {
	if options.Record, err = readRecoveryRecord(client.GetCluster()); err != nil {
		return err
	}
	client.GetCluster().IgnorePendingFork()
	options.SaveRecord = func(record admin.RecoveryRecord) { saveRecoveryRecord(output, client.GetCluster(), record) }
	options.ReportWithdrawal = func() {
		fmt.Fprintln(output, "The fork of an interrupted run has never begun, and is removed from the record. Restart "+
			"the processes that have started beside the record since.")
	}
	var recovery *admin.Recovery
	if region == "" {
		recovery, err = client.TrustDisk(ctx, options)
	} else {
		recovery, err = client.PromoteRegion(ctx, region, options)
	}
	if err != nil {
		return err
	}
	return finishRecovery(ctx, output, client, recovery, region != "")
}

func finishRecovery(
	ctx context.Context, output io.Writer, client *admin.Client, recovery *admin.Recovery, isPromotion bool,
) error {
	timeout := recoverTimeout
	if recovery.RepeatsFork {
		timeout = repeatedForkTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if absent := recovery.DescribeAbsentReplicas(); recovery.IsForced && absent != "" {
		fmt.Fprintf(output, "The new history omits the logs of these replicas:\n%sIf one of them has a fork that "+
			"neither the record nor a running node knows, its return stops the cluster (runbook 'Different "+
			"histories').\n", absent)
	}
	var saveErr error
	if isPromotion {
		// The roles in the file tell a repetition that this promotion is the latest, so they precede the long wait.
		membership, err := recovery.WaitForPromotedMembership(ctx)
		if err != nil {
			return reportNotServing(output, recovery, err)
		}
		editor := memberEditor{cluster: client.GetCluster(), output: output, membership: membership}
		saveErr = editor.finishEdit(nil)
	}
	result, err := recovery.WaitUntilServing(ctx)
	if err != nil {
		return reportNotServing(output, recovery, errors.Join(err, saveErr))
	} else if result.RequiresRepetition {
		return errRepetitionRequired
	}
	// A repetition would take other roles in the file for those of a later promotion.
	if !isPromotion && recovery.DiffersFromListedVoters(result.Primary) {
		editor := memberEditor{cluster: client.GetCluster(), output: output, membership: result.Primary.Membership}
		saveErr = editor.finishEdit(nil)
	}
	printTrustResult(output, result)
	record, historyID := recovery.GetRecord(), result.Primary.HistoryID
	if pauseOp := record.FindFirstPauseOp(result.Primary); pauseOp > 0 &&
		client.GetCluster().Application.String() == wire.DefaultApplication {
		fmt.Fprintf(output, "Acknowledged requests may be lost, so that history began with a pause of the open sales, "+
			"which this lists:\n  packlog tail --from %x-%d-0 --operation set_sale_state\n", historyID[:4], pauseOp)
	}
	saveRecoveryRecord(output, client.GetCluster(),
		admin.RecoveryRecord{HistoryID: historyID, AbandonedIDs: record.AbandonedIDs, KnownIDs: record.KnownIDs})
	stoppedIDs, err := recovery.StopReplacedReplicas(context.WithoutCancel(ctx), result.Primary)
	if len(stoppedIDs) > 0 {
		fmt.Fprintf(output, "The replicas %v have an earlier history and do not reach this one. They and their peers "+
			"now stop voting.\n", stoppedIDs)
	}
	if err != nil {
		fmt.Fprintf(output, "Stop these replicas, which may still serve an earlier history: %v\n", err)
	}
	return errors.Join(saveErr, recovery.CheckUnknownForks(result.Primary))
}

func reportNotServing(output io.Writer, recovery *admin.Recovery, cause error) error {
	state := "No history was begun, because a majority resumes by itself"
	if recovery.IsForced {
		state = "The quorum is forced"
	}
	fmt.Fprintf(output, "%s, but the replicas do not serve yet: %v. Start any that has stopped, and repeat the "+
		"command to wait longer.\n", state, cause)
	return exitCodeForkNotServing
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
