package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
)

const allReplicas = -1

func (w *workload) getSubscribeConfig(replicaIndex int, from client.Offset, start client.Start) client.SubscribeConfig {
	target := w.endpoints.Load()
	addresses := target.adminAddresses
	if replicaIndex != allReplicas {
		addresses = addresses[replicaIndex : replicaIndex+1]
	}
	return client.SubscribeConfig{AdminAddresses: addresses, CredentialFile: target.credentialFile, From: from,
		Start: start, Timeout: 5 * time.Second}
}

// receiveBatches passes the seat changes of the run's show to handleBatch until that returns false.
// handleBatch must copy the changes that it keeps.
func (w *workload) receiveBatches(
	ctx context.Context, config client.SubscribeConfig, handleBatch func(client.ChangeBatch) bool,
) error {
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
			return change.Event.Show != w.show || change.State == 0
		})
		if !handleBatch(batch) {
			return nil
		}
		subscription.Release(batch)
	}
}

func (w *workload) startConsumers(ctx context.Context, from client.Offset) {
	ctx, w.stopConsumers = context.WithCancel(ctx)
	w.consumers.Go(func() { w.followFeed(ctx, from) })
	w.consumers.Go(func() { w.takeSnapshots(ctx) })
	for replicaIndex := range w.endpoints.Load().adminAddresses {
		w.consumers.Go(func() { w.followReplica(ctx, replicaIndex) })
	}
}

// followFeed records the whole feed, and resumes from its offset after any error.
func (w *workload) followFeed(ctx context.Context, from client.Offset) {
	for hasLogged := false; sleepFor(ctx, 50*time.Millisecond); {
		err := w.receiveBatches(ctx, w.getSubscribeConfig(allReplicas, from, client.StartOldest),
			func(batch client.ChangeBatch) bool {
				from, hasLogged = batch.NextOffset, false
				w.updateRecord(func(history *record) {
					history.Feed, history.FeedEnd = append(history.Feed, batch.Changes...), from
				})
				return true
			})
		if ctx.Err() == nil && !hasLogged {
			log.Printf("the subscription ended at %s and is resumed: %v", from, err)
			hasLogged = true
		}
	}
}

// followReplica records digests of what one replica serves, skipping what it does not retain.
func (w *workload) followReplica(ctx context.Context, replicaIndex int) {
	var from client.Offset
	for sleepFor(ctx, 200*time.Millisecond) {
		err := w.receiveBatches(ctx, w.getSubscribeConfig(replicaIndex, from, client.StartLatest),
			func(batch client.ChangeBatch) bool {
				served := feedRange{Replica: replicaIndex, From: from, Next: batch.NextOffset, End: w.getTime()}
				for index := range batch.Changes {
					served.Digest = updateDigest(served.Digest, &batch.Changes[index])
				}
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

// takeSnapshots reads from all replicas or from a random one, which may be a primary.
func (w *workload) takeSnapshots(ctx context.Context) {
	for pause := 200 * time.Millisecond; sleepFor(ctx, pause); pause = min(2*pause, w.options.snapshotInterval) {
		replicaIndex := allReplicas + rand.IntN(1+len(w.endpoints.Load().adminAddresses))
		var taken snapshot
		err := w.receiveBatches(ctx, w.getSubscribeConfig(replicaIndex, client.Offset{}, client.StartSnapshot),
			func(batch client.ChangeBatch) bool {
				taken.Seats, taken.Next, taken.End = append(taken.Seats, batch.Changes...), batch.NextOffset,
					w.getTime()
				return taken.Next.IsInSnapshot()
			})
		if err == nil {
			w.updateRecord(func(history *record) { history.Snapshots = append(history.Snapshots, taken) })
		}
	}
}
