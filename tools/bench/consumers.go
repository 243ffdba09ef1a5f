package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/tools/bench/consumer"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
)

// deliveryTimeout is how long the consumers may make no progress after the load before check 6 fails.
const deliveryTimeout = 30 * time.Second

// getConsumerCount is 0 for a null server, which has no change feed.
func (options *Options) getConsumerCount() int {
	if options.IsNullServer {
		return 0
	}
	return options.Workload.Consumers.Count
}

// startConsumers starts one process per consumer on this machine, and waits until all have subscribed.
func (c *coordinator) startConsumers(ctx context.Context, layout venue.Layout) error {
	consumerCount := c.options.getConsumerCount()
	if consumerCount > 0 && len(c.cluster.feedAddresses) == 0 {
		return errors.New("consumers.count needs the admin addresses of the replicas: pass the cluster file with " +
			"--config")
	}
	c.consumers = newWorkerPool(measure.RoleConsumer, consumerCount, c.samples, c.abortRun)
	shape := c.pipeline.shape
	shape.StreamCount = consumerCount
	c.consumers.sink.Store(&chunkSink{shape, c.pipeline.addConsumerChunk})
	for range consumerCount {
		err := c.consumers.startLocalWorker(worker.Options{ThreadCount: 1, CredentialPath: c.cluster.credentialPath})
		if err != nil {
			return err
		}
	}
	if err := c.consumers.waitForWorkers(ctx, commandTimeout); err != nil {
		return err
	}
	for _, handle := range c.consumers.workers {
		assignment := consumer.Assignment{
			Index: handle.index, AdminAddresses: c.cluster.feedAddresses, Layout: layout,
			IsEventLog: c.options.isEventLog(),
		}
		if err := handle.conn.Send(control.Message{Consumer: &assignment}); err != nil {
			return err
		}
	}
	return c.consumers.waitForWorkers(ctx, commandTimeout)
}

// readSnapshot reads a snapshot of the change feed at consumers.snapshot_at_s after origin, unless drained is closed
// before. A failure aborts the run.
func (c *coordinator) readSnapshot(ctx context.Context, origin time.Duration, drained <-chan struct{}) {
	delay := workload.ConvertSeconds(c.workload.Consumers.SnapshotAtS)
	if delay == 0 || c.options.IsNullServer || !sleepUntil(ctx, origin+delay, drained) {
		return
	}
	startTime := eventloop.ReadClock()
	changeCount, err := consumer.ReadSnapshot(ctx, c.cluster.feedAddresses, c.cluster.credentialPath)
	if err != nil {
		c.abortRun(fmt.Errorf("read a snapshot of the change feed: %w", err))
		return
	}
	c.printProgress("Read a snapshot of %d changes in %.1f s", changeCount,
		(eventloop.ReadClock() - startTime).Seconds())
}

// waitForInitialSales waits until every local replica has executed the sales of inventory.initial_sold_fraction, if a
// snapshot is due. The snapshot of a lagging replica would omit them. It also does so after a catalog, whose setup
// can leave a replica far behind.
func (c *coordinator) waitForInitialSales(ctx context.Context) error {
	inventory := &c.workload.Inventory
	if c.cluster.local == nil || inventory.Catalog.ShowCount == 0 &&
		(c.workload.Consumers.SnapshotAtS == 0 || inventory.InitialSoldFraction == 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	_, err := c.cluster.local.CompareStateHashes(ctx)
	return err
}

// waitForConsumers returns when they have the changes of all acknowledged writes, or after deliveryTimeout.
// No request may be in flight.
func (c *coordinator) waitForConsumers(ctx context.Context) error {
	if c.options.getConsumerCount() == 0 {
		return nil
	}
	previousCount, progressTime := 0, time.Now()
	for time.Since(progressTime) < deliveryTimeout {
		var remainingCount int
		err := c.pipeline.inspectChecker(ctx, func(checker *checker.Checker) {
			checker.ReplayPendingRequests()
			remainingCount = checker.CountUndeliveredChanges()
		})
		if err != nil || remainingCount == 0 {
			return err
		}
		if remainingCount != previousCount {
			previousCount, progressTime = remainingCount, time.Now()
		}
		time.Sleep(localFlushInterval)
	}
	return nil
}
