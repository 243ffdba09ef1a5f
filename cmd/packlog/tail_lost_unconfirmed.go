package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// A minority cannot tell whether its last ops were committed, so its feed does not serve them. They may be the only
// copy of acknowledged requests. The command therefore executes them itself.

// downloadChunkSize is the part of a log that must arrive within the timeout.
const downloadChunkSize = 1 << 20

// unconfirmedLister prints the changes of those ops.
type unconfirmedLister struct {
	*tailFlags
	command      *cobra.Command
	cluster      *config.Cluster
	client       *admin.Client
	survey       *historySurvey
	subscription logclient.SubscribeConfig
	// isListed holds the checksums of the printed ops, which several replicas may have.
	isListed map[wire.Checksum]bool
}

// printUnconfirmedChanges prints those of each history of survey that only a minority has.
func (f *tailFlags) printUnconfirmedChanges(
	command *cobra.Command, survey *historySurvey, subscription logclient.SubscribeConfig,
) (failure error) {
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return err
	}
	subscription.AllowsStaleEnd = true
	lister := &unconfirmedLister{f, command, cluster, admin.NewClient(cluster, credential), survey, subscription,
		map[wire.Checksum]bool{}}
	defer lister.client.Close()
	for _, history := range survey.replaced {
		if history.hasMajority || history.isServing {
			continue
		}
		var historyErr error
		for index, id := range history.indexes {
			if history.headOps[index] > max(history.readableOp, history.startOp-1) {
				historyErr = errors.Join(historyErr, lister.printReplicaLog(history, id, history.headOps[index]))
			}
		}
		history.hasListedUnconfirmedOps, failure = historyErr == nil, errors.Join(failure, historyErr)
	}
	return failure
}

func (l *unconfirmedLister) printReplicaLog(history *surveyedHistory, index int, headOp uint64) error {
	application, err := server.FindApplication(newApplications(), l.cluster.Application.String())
	if err != nil || application.Name != wire.DefaultApplication && application.Name != eventlog.ApplicationName {
		return fmt.Errorf("this program cannot execute the log of application %q", l.cluster.Application)
	}
	// A replica restarts when it hears of the fork. isListed keeps a repetition from printing an op twice.
	ctx, cancel := context.WithTimeout(l.command.Context(), l.timeout)
	defer cancel()
	return admin.RetryUntilSuccess(ctx, func() error {
		return l.tryPrintReplicaLog(application, history, index, headOp)
	})
}

func (l *unconfirmedLister) tryPrintReplicaLog(
	application *packlog.Application, history *surveyedHistory, index int, headOp uint64,
) error {
	file, err := os.CreateTemp("", "packlog-unconfirmed-*")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(os.Remove(file.Name()), l.downloadLog(index, file)); err != nil {
		return fmt.Errorf("read the log of replica %d: %w", index, err)
	}
	state, err := replay.NewState(application, l.cluster.Limits)
	if err != nil {
		return err
	}
	defer state.Close()
	ctx, firstOp := l.command.Context(), max(history.readableOp+1, history.startOp)
	current := changeReader{config: l.survey.current.selectChanges(l.subscription, logclient.Offset{Op: firstOp})}
	defer current.closeSubscription()
	appendOp, mayBeInherited := l.selectOpFormat(application.Name, func() *replay.State { return state }), true
	printOp := func(header *wire.PrepareHeader, changes executor.Changes) (err error) {
		if mayBeInherited {
			if mayBeInherited, err = hasSameChanges(ctx, &current, header, changes); mayBeInherited || err != nil {
				return err
			}
		}
		offset := history.selectChanges(l.subscription, logclient.Offset{Op: header.Op}).From
		lines := appendOp(nil, offset, header.GetCalendarTime(), changes)
		if len(lines) == 0 || l.isListed[header.Checksum] {
			return nil
		} else if len(l.isListed) == 0 {
			l.command.PrintErrf("warning: the changes from offset %s on are unconfirmed: only a minority has them, "+
				"so they may never have been acknowledged\n", offset)
		}
		_, err = l.command.OutOrStdout().Write(lines)
		l.isListed[header.Checksum] = err == nil
		return err
	}
	summary, err := backup.ReadBackupChanges(ctx, file, state, firstOp, printOp)
	if err == nil && (summary.HistoryID != history.id || summary.Head.Op < headOp) {
		err = errors.New("the replica has changed its log meanwhile")
	}
	if err != nil {
		return fmt.Errorf("execute the log of replica %d: %w", index, err)
	}
	return nil
}

func (l *unconfirmedLister) downloadLog(index int, output io.Writer) error {
	ctx, cancel := context.WithCancel(l.command.Context())
	defer cancel()
	watchdog := time.AfterFunc(l.timeout, cancel)
	defer watchdog.Stop()
	body, err := l.client.OpenStream(ctx, config.NewReplicaID(index), http.MethodGet, backup.UnconfirmedPath)
	if err != nil {
		return err
	}
	defer body.Close()
	for ; err == nil; watchdog.Reset(l.timeout) {
		_, err = io.CopyN(output, body, downloadChunkSize)
	}
	return ignoreEOF(err)
}

// hasSameChanges reports whether the next changes of current are those of the op with header.
func hasSameChanges(
	ctx context.Context, current *changeReader, header *wire.PrepareHeader, changes executor.Changes,
) (bool, error) {
	for record := range slices.Chunk(changes.Records, len(logclient.Record{})) {
		change, err := current.readChange(ctx)
		if err != nil || change.Offset.Op != header.Op || change.Timestamp != header.GetCalendarTime() ||
			change.Record != logclient.Record(record) {
			return false, ignoreEOF(err)
		}
	}
	return true, nil
}
