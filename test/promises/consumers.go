package main

import (
	"context"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
)

const allReplicas = -1

// feedBatch has the changes of the run's shows. An event log also sets sequences, one per change, and entryCount,
// which includes the entries of other load.
type feedBatch struct {
	client.ChangeBatch
	sequences  []entrySequence
	entryCount uint64
}

func (w *workload) getSubscribeConfig(replicaIndex int, from client.Offset, start client.Start) client.SubscribeConfig {
	target := w.endpoints.Load()
	addresses := target.adminAddresses
	if replicaIndex != allReplicas {
		addresses = []string{target.Replicas[replicaIndex].Admin}
	}
	return client.SubscribeConfig{AdminAddresses: addresses, CredentialFile: target.credentialFile, From: from,
		Start: start, Timeout: 5 * time.Second}
}

// receiveBatches passes the seat changes of the run's shows to handleBatch until that returns false.
// handleBatch must copy the changes that it keeps.
func (w *workload) receiveBatches(
	ctx context.Context, config client.SubscribeConfig, handleBatch func(feedBatch) bool,
) error {
	if w.isEventLog {
		return w.receiveEntries(ctx, config, handleBatch)
	}
	subscription, err := client.Subscribe(ctx, config)
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(ctx)
		if err != nil {
			return err
		}
		batch.Changes = slices.DeleteFunc(batch.Changes, func(change client.Change) bool {
			return change.Event.Show != w.show && change.Event.Show != w.getVenueShow() || change.State == 0
		})
		if !handleBatch(feedBatch{ChangeBatch: batch}) {
			return nil
		}
		subscription.Release(batch)
	}
}

func (w *workload) startConsumers(ctx context.Context, from client.Offset) {
	ctx, w.stopConsumers = context.WithCancel(ctx)
	w.consumerContext, w.history.FeedEnd = ctx, from
	w.consumers.Go(func() { w.followFeed(ctx, from) })
	endReaders := []endReader{w.receiveToEnd}
	if !w.isEventLog {
		w.consumers.Go(func() { w.takeSnapshots(ctx) })
	} else if len(w.endpoints.Load().httpURLs) > 0 {
		caller := w.newHTTPCaller(w.newGenerator())
		context.AfterFunc(ctx, caller.transport.CloseIdleConnections)
		endReaders = append(endReaders, caller.fetchEntries)
	}
	w.pendingEndReaderCount.Store(int64(len(endReaders)))
	for _, readToEnd := range endReaders {
		w.consumers.Go(func() { w.readToEndRepeatedly(ctx, readToEnd) })
	}
	for _, replicaIndex := range w.endpoints.Load().memberIndexes {
		w.consumers.Go(func() { w.followReplica(ctx, replicaIndex) })
	}
}

// followFeed records the whole feed, and resumes from its offset after any error or a change of the addresses.
func (w *workload) followFeed(ctx context.Context, from client.Offset) {
	var receivedCount uint64
	for hasLogged := false; sleepFor(ctx, 50*time.Millisecond); {
		target := w.endpoints.Load()
		err := w.receiveBatches(ctx, w.getSubscribeConfig(allReplicas, from, client.StartOldest),
			func(batch feedBatch) bool {
				previous := from
				from, hasLogged = batch.NextOffset, false
				w.updateRecord(func(history *record) {
					history.Feed, history.FeedEnd = append(history.Feed, batch.Changes...), from
					for _, entry := range batch.sequences {
						entry.ReceivedCount += receivedCount
						history.Sequences = append(history.Sequences, entry)
					}
				})
				receivedCount += batch.entryCount
				w.relabelInheritedChanges(ctx, previous.Cluster, from.Cluster)
				return w.endpoints.Load() == target
			})
		previous := from
		w.rewindFeed(err, &from, &receivedCount)
		w.relabelInheritedChanges(ctx, previous.Cluster, from.Cluster)
		if err != nil && ctx.Err() == nil && !hasLogged {
			log.Printf("the subscription ended at %s and is resumed: %v", from, err)
			hasLogged = true
		}
	}
}

// followReplica records digests of what one replica serves, skipping what it does not retain.
func (w *workload) followReplica(ctx context.Context, replicaIndex int) {
	var from client.Offset
	for sleepFor(ctx, 200*time.Millisecond) {
		start := client.StartLatest
		if from != (client.Offset{}) {
			start = client.StartOldest // The only Start that Subscribe accepts with From.
		}
		err := w.receiveBatches(ctx, w.getSubscribeConfig(replicaIndex, from, start),
			func(batch feedBatch) bool {
				served := feedRange{Replica: replicaIndex, From: from}
				served.addBatch(batch, w.getTime())
				if from != (client.Offset{}) {
					w.updateRecord(func(history *record) { history.Ranges = append(history.Ranges, served) })
				}
				from = batch.NextOffset
				return true
			})
		if errors.Is(err, client.ErrOffsetNotRetained) {
			from = client.Offset{}
		}
	}
}

// endReader reads the feed from an offset, and returns io.EOF at its end.
type endReader func(ctx context.Context, from client.Offset, handleBatch func(feedBatch) bool) error

func (w *workload) receiveToEnd(ctx context.Context, from client.Offset, handleBatch func(feedBatch) bool) error {
	config := w.getSubscribeConfig(allReplicas, from, client.StartOldest)
	config.StopsAtEnd = true
	return w.receiveBatches(ctx, config, handleBatch)
}

func (w *workload) getFeedEnd() (end client.Offset) {
	w.updateRecord(func(history *record) { end = history.FeedEnd })
	return end
}

// recordRead reads from an offset, or from the oldest change if that is zero, to the end of the feed.
func (w *workload) recordRead(ctx context.Context, from client.Offset) (feedRange, error) {
	served := feedRange{Replica: allReplicas, From: from, Next: from, Start: w.getTime(), End: w.getTime()}
	config := w.getSubscribeConfig(allReplicas, from, client.StartOldest)
	config.StopsAtEnd, config.Timeout = true, recoveryTimeout
	err := w.receiveBatches(ctx, config, func(batch feedBatch) bool {
		if served.From == (client.Offset{}) && len(batch.Changes) > 0 {
			served.From = batch.Changes[0].Offset
		}
		served.addBatch(batch, w.getTime())
		return true
	})
	if served.IsComplete = err == io.EOF; served.IsComplete { //nolint:errorlint // See readToEndRepeatedly.
		err = nil
	}
	if served.From != (client.Offset{}) {
		w.updateRecord(func(history *record) { history.Ranges = append(history.Ranges, served) })
	}
	return served, err
}

// readToEndRepeatedly records reads from a recent offset to the end of the feed.
func (w *workload) readToEndRepeatedly(ctx context.Context, readToEnd endReader) {
	for hasCompleted := false; sleepFor(ctx, 200*time.Millisecond); {
		served := feedRange{Replica: allReplicas}
		w.updateRecord(func(history *record) { served.From, served.Next = history.FeedEnd, history.FeedEnd })
		sleepFor(ctx, 20*time.Millisecond)
		served.Start, served.End = w.getTime(), w.getTime()
		readContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := readToEnd(readContext, served.From, func(batch feedBatch) bool {
			served.addBatch(batch, w.getTime())
			return true
		})
		cancel()
		served.IsComplete = err == io.EOF //nolint:errorlint // The error of a broken connection may wrap io.EOF.
		w.updateRecord(func(history *record) { history.Ranges = append(history.Ranges, served) })
		if served.IsComplete && !hasCompleted {
			hasCompleted = true
			w.pendingEndReaderCount.Add(-1)
		}
	}
}

// takeSnapshots reads from all replicas or from a random one, which may be a primary.
func (w *workload) takeSnapshots(ctx context.Context) {
	for pause := 200 * time.Millisecond; sleepFor(ctx, pause); pause = min(2*pause, w.options.snapshotInterval) {
		sources := append([]int{allReplicas}, w.endpoints.Load().memberIndexes...)
		replicaIndex := sources[rand.IntN(len(sources))]
		var taken snapshot
		err := w.receiveBatches(ctx, w.getSubscribeConfig(replicaIndex, client.Offset{}, client.StartSnapshot),
			func(batch feedBatch) bool {
				taken.Seats, taken.Next, taken.End = append(taken.Seats, batch.Changes...), batch.NextOffset,
					w.getTime()
				return taken.Next.IsInSnapshot()
			})
		if err == nil {
			w.updateRecord(func(history *record) { history.Snapshots = append(history.Snapshots, taken) })
		}
	}
}
