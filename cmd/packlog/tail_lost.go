package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/logclient"
)

const feedStatusTimeout = 3 * time.Second

// trackedWriter records whether anything was written.
type trackedWriter struct {
	io.Writer
	hasWritten bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.Writer.Write(data)
}

// printLostChanges prints the changes of the replaced histories that the present one lacks. A replica restarts when it
// hears of the fork, so a failure before the first line is retried until the timeout.
func (f *tailFlags) printLostChanges(command *cobra.Command, subscription logclient.SubscribeConfig) error {
	if err := f.checkFormatFlags(subscription.Application); err != nil {
		return err
	}
	subscription.MinHistoryID = [16]byte{}
	waitCtx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	output := &trackedWriter{Writer: command.OutOrStdout()}
	var survey historySurvey
	var err error
	_ = admin.RetryUntilSuccess(waitCtx, func() error { // err has the last failure.
		if survey, err = f.waitForSurvey(command.Context(), waitCtx); err != nil {
			return nil //nolint:nilerr // The enclosing function returns err.
		}
		for index := 0; index < len(survey.replaced) && err == nil; index++ {
			err = f.printReplacedChanges(command, &survey, index, subscription, output)
		}
		if output.hasWritten || errors.Is(err, logclient.ErrOffsetNotRetained) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	err = f.printUnconfirmedChanges(command, &survey, subscription)
	return errors.Join(survey.checkIsComplete(), err)
}

// printReplacedChanges prints those of survey.replaced[index] that neither the present history nor an earlier element
// has.
func (f *tailFlags) printReplacedChanges(
	command *cobra.Command, survey *historySurvey, index int, subscription logclient.SubscribeConfig, output io.Writer,
) (err error) {
	history := survey.replaced[index]
	if len(history.addresses) == 0 || history.readableOp < history.startOp {
		return nil
	}
	subscription.AllowsStaleEnd = true
	replaced := history.selectChanges(subscription, logclient.Offset{Op: history.startOp})
	for _, other := range append([]*surveyedHistory{survey.current}, survey.replaced[:index]...) {
		if other != survey.current && (len(other.addresses) == 0 || other.readableOp < replaced.From.Op) {
			continue
		}
		replaced.From, err = skipInheritedChanges(command.Context(), replaced,
			other.selectChanges(subscription, replaced.From))
		if errors.Is(err, logclient.ErrOffsetNotRetained) {
			command.PrintErrln("warning: the first changes may not be lost, because they cannot be compared:", err)
		} else if err != nil {
			return ignoreEOF(err)
		}
	}
	f.nextOffset = logclient.Offset{}
	err = f.printChanges(command.Context(), replaced, output)
	// A replica that replays its log has served more than it reported. No such op is listed again as unconfirmed.
	if next := f.nextOffset; next.Index > 0 {
		history.readableOp = max(history.readableOp, next.Op)
	} else if next.Op > 0 {
		history.readableOp = max(history.readableOp, next.Op-1)
	}
	return ignoreEOF(err)
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// waitForSurvey waits until waitCtx ends for the replicas to answer and to execute their logs.
func (f *tailFlags) waitForSurvey(ctx, waitCtx context.Context) (survey historySurvey, err error) {
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return survey, err
	}
	var record admin.RecoveryRecord
	if err := cluster.ReadRecoveryRecord(&record); err != nil {
		return survey, err
	}
	options := surveyOptions{
		abandonedIDs: record.AbandonedIDs, excludesOldDisks: f.excludesOldDisks,
		excludesUnrecordedPromotions: f.excludesUnrecordedPromotions,
	}
	client := admin.NewClient(cluster, credential)
	defer client.Close()
	_ = admin.RetryUntilSuccess(waitCtx, func() error { // The caller repeats checkIsComplete.
		survey, err = surveyHistories(cluster, fetchFeedStatuses(ctx, cluster, client), options)
		if errors.Is(err, errForkUnavailable) {
			return err
		}
		if err == nil && f.firstLostHistory != "" {
			err = survey.omitHistoriesBefore(f.firstLostHistory)
		}
		if err != nil {
			return nil //nolint:nilerr // The enclosing function returns err.
		}
		if slices.ContainsFunc(survey.replaced, func(h *surveyedHistory) bool { return h.isReplaying }) {
			return errors.New("a replica is replaying committed ops, which would be listed as unconfirmed")
		}
		return survey.checkIsSettled()
	})
	return survey, err
}

// fetchFeedStatuses returns the statuses by replica index. That of a replica without an answer is zero.
func fetchFeedStatuses(ctx context.Context, cluster *config.Cluster, client *admin.Client) []changestream.Status {
	ctx, cancel := context.WithTimeout(ctx, feedStatusTimeout)
	defer cancel()
	statuses := make([]changestream.Status, len(cluster.Replicas))
	var calls sync.WaitGroup
	for index := range cluster.IterateReplicas {
		calls.Go(func() {
			path := changestream.StatusPath + "?" + changestream.LineageParameter + "=true"
			if client.Call(ctx, config.NewReplicaID(index), http.MethodGet, path, &statuses[index]) != nil {
				statuses[index] = changestream.Status{}
			}
		})
	}
	calls.Wait()
	return statuses
}

// skipInheritedChanges returns the first offset of replaced whose change current lacks, or io.EOF. A fork also inherits
// the ops whose commit was unknown to it.
func skipInheritedChanges(ctx context.Context, replaced, current logclient.SubscribeConfig) (logclient.Offset, error) {
	replacedReader, currentReader := changeReader{config: replaced}, changeReader{config: current}
	defer replacedReader.closeSubscription()
	defer currentReader.closeSubscription()
	offset, err := findFirstDifference(ctx, replacedReader.readChange, currentReader.readChange)
	return cmp.Or(offset, replaced.From), err
}

func findFirstDifference(
	ctx context.Context, readReplaced, readCurrent func(context.Context) (logclient.Change, error),
) (logclient.Offset, error) {
	for {
		change, err := readReplaced(ctx)
		if err != nil {
			return logclient.Offset{}, err
		}
		inherited, err := readCurrent(ctx)
		if err != nil && !errors.Is(err, io.EOF) {
			return change.Offset, err
		}
		if inherited.Offset.Cluster = change.Offset.Cluster; inherited != change {
			return change.Offset, nil
		}
	}
}

// changeReader reads the unfiltered changes of config one by one.
type changeReader struct {
	config       logclient.SubscribeConfig
	subscription *logclient.Subscription[logclient.Change]
	changes      []logclient.Change
}

func (r *changeReader) readChange(ctx context.Context) (change logclient.Change, err error) {
	if r.config.Filter = nil; r.subscription == nil {
		r.subscription, err = logclient.Subscribe(ctx, r.config)
	}
	for err == nil && len(r.changes) == 0 {
		var batch logclient.ChangeBatch[logclient.Change]
		batch, err = r.subscription.Receive(ctx)
		r.changes = batch.Changes
	}
	if err == nil {
		change, r.changes = r.changes[0], r.changes[1:]
	}
	return change, err
}

func (r *changeReader) closeSubscription() {
	if r.subscription != nil {
		r.subscription.Close()
	}
}
