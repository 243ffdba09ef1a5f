package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

const feedStatusTimeout = 3 * time.Second

// errForkUnavailable can end by itself, as after a view change.
var errForkUnavailable = errors.New("no replica serves a history that packlog recover has begun; see packlog status")

// replacedHistory describes the replicas that have not followed a forced quorum.
type replacedHistory struct {
	// start follows the fork. currentStart is the same position in the present history.
	start, currentStart         logclient.Offset
	addresses, currentAddresses []string
	silentIndexes               []int
	// hasMajority says that addresses include a majority of its voters, and so every acknowledged op.
	hasMajority, isServing bool
	// readableOp is the end of its feed, and headOp that of its voters' logs.
	readableOp, headOp uint64
}

// trackedWriter records whether anything was written.
type trackedWriter struct {
	io.Writer
	hasWritten bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.Writer.Write(data)
}

// printLostChanges prints the changes of a replaced history that the present one lacks. A replica restarts when it
// hears of the fork, so a failure before the first line is retried until the timeout.
func (f *tailFlags) printLostChanges(command *cobra.Command, subscription logclient.SubscribeConfig) error {
	if err := f.checkFormatFlags(subscription.Application); err != nil {
		return err
	}
	waitCtx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	output := &trackedWriter{Writer: command.OutOrStdout()}
	var history replacedHistory
	var err error
	_ = admin.RetryUntilSuccess(waitCtx, func() error { // err has the last failure.
		if history, err = f.waitForReplacedHistory(command.Context(), waitCtx); err != nil {
			return nil //nolint:nilerr // The enclosing function returns err.
		}
		err = f.printReplacedChanges(command, &history, subscription, output)
		if output.hasWritten || errors.Is(err, logclient.ErrOffsetNotRetained) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	if !history.hasMajority {
		command.PrintErrln("warning: no majority of the earlier voters has their history, so the list lacks " +
			"what only a lost or emptied disk had")
	}
	return history.checkIsComplete()
}

func (f *tailFlags) printReplacedChanges(
	command *cobra.Command, history *replacedHistory, subscription logclient.SubscribeConfig, output io.Writer,
) (err error) {
	if len(history.addresses) == 0 || history.readableOp < history.start.Op {
		return nil
	}
	subscription.AllowsStaleEnd = true
	current := subscription
	current.AdminAddresses, current.From = history.currentAddresses, history.currentStart
	// A replica that has restarted since its status reports an earlier end until it has replayed its log.
	subscription.AdminAddresses, subscription.From = history.addresses, history.start
	subscription.MinEndOp = history.readableOp
	subscription.From, err = skipInheritedChanges(command.Context(), subscription, current)
	if errors.Is(err, logclient.ErrOffsetNotRetained) {
		command.PrintErrln("warning: the first changes may not be lost, because they cannot be compared:", err)
		err = nil
	}
	if err == nil {
		err = f.printChanges(command.Context(), subscription, output)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (h *replacedHistory) checkIsComplete() error {
	switch {
	case h.isServing:
		return errors.New("the list is incomplete: the earlier history still serves; let its replicas reach the " +
			"present ones, and repeat the command")
	case h.hasMajority && h.readableOp < h.headOp:
		return fmt.Errorf("the list is incomplete: the earlier history is readable up to op %d of %d; start all of "+
			"its voters, and repeat the command", h.readableOp, h.headOp)
	case !h.hasMajority && len(h.silentIndexes) > 0:
		return fmt.Errorf("the list may be incomplete: replicas %v do not answer", h.silentIndexes)
	case !h.hasMajority && h.readableOp < h.headOp:
		return fmt.Errorf("the ops from %d to %d are not listed, because only a minority has them; they were never "+
			"acknowledged, unless a voter of the earlier history has lost its data", max(h.readableOp+1, h.start.Op),
			h.headOp)
	}
	return nil
}

// waitForReplacedHistory waits until waitCtx ends for its replicas to answer and to execute their logs.
func (f *tailFlags) waitForReplacedHistory(ctx, waitCtx context.Context) (history replacedHistory, err error) {
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return history, err
	}
	client := admin.NewClient(cluster, credential)
	defer client.Close()
	_ = admin.RetryUntilSuccess(waitCtx, func() error { // The caller repeats checkIsComplete.
		history, err = findReplacedHistory(cluster, fetchFeedStatuses(ctx, cluster, client))
		if errors.Is(err, errForkUnavailable) {
			return err
		}
		if err != nil || !history.hasMajority && len(history.silentIndexes) == 0 {
			return nil //nolint:nilerr // The enclosing function returns err.
		}
		return history.checkIsComplete()
	})
	return history, err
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

// findReplacedHistory selects the latest ancestor of the present history that some replica still has.
func findReplacedHistory(cluster *config.Cluster, statuses []changestream.Status) (h replacedHistory, _ error) {
	var current changestream.Status
	for _, status := range statuses {
		if len(status.Forks) > 0 && !status.IsRecovering && !status.IsIsolated &&
			status.GetHistoryID().GetForkNumber() > current.GetHistoryID().GetForkNumber() {
			current = status
		}
	}
	if len(current.Forks) == 0 {
		for index := range cluster.IterateReplicas {
			if len(statuses[index].Forks) > 0 || statuses[index].GetHistoryID().IsZero() {
				return h, errForkUnavailable
			}
		}
		return h, errors.New("no replica has a history that packlog recover has begun")
	}
	fork := current.Forks[max(0, slices.IndexFunc(current.Forks, func(fork changestream.EarlierHistory) bool {
		return slices.ContainsFunc(statuses, func(s changestream.Status) bool { return s.GetHistoryID() == fork.ID })
	}))]
	getStart := func(id wire.HistoryID) logclient.Offset {
		return logclient.Offset{Cluster: [4]byte(id[:]), Op: fork.LastOp + 1}
	}
	h.start, h.currentStart = getStart(fork.ID), getStart(current.GetHistoryID())
	voterCount := 0
	for index, node := range cluster.IterateReplicas {
		switch status := &statuses[index]; status.GetHistoryID() {
		case wire.HistoryID{}:
			h.silentIndexes = append(h.silentIndexes, index)
		case current.GetHistoryID():
			h.currentAddresses = append(h.currentAddresses, node.AdminAddress)
		case fork.ID:
			h.addresses, h.readableOp = append(h.addresses, node.AdminAddress), max(h.readableOp, status.Op)
			h.isServing = h.isServing || !status.IsRecovering && !status.IsIsolated
			if !status.IsLearner {
				voterCount++
				h.headOp, h.hasMajority = max(h.headOp, status.HeadOp), voterCount > status.GetVoterCount()/2
			}
		}
	}
	return h, nil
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
