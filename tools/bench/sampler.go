package bench

import (
	"context"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/tools/bench/measure"
)

const (
	// statusInterval is the precision of catch_up_s and of the times of view changes and checkpoints.
	statusInterval      = 100 * time.Millisecond
	localUsageInterval  = 250 * time.Millisecond
	remoteUsageInterval = time.Second
)

// periodicTasks runs functions at fixed intervals, each on its own goroutine.
type periodicTasks struct {
	cancels    []context.CancelFunc
	goroutines sync.WaitGroup
}

// addTask calls task at once and then every interval, until stopTasks or the end of ctx.
func (tasks *periodicTasks) addTask(ctx context.Context, interval time.Duration, task func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	tasks.cancels = append(tasks.cancels, cancel)
	tasks.goroutines.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for ctx.Err() == nil {
			task(ctx)
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	})
}

// stopTasks returns when no task is running.
func (tasks *periodicTasks) stopTasks() {
	for _, cancel := range tasks.cancels {
		cancel()
	}
	tasks.goroutines.Wait()
}

// startSampling samples the coordinator and every node. A node that does not answer delays only
// its own samples.
func (c *coordinator) startSampling(ctx context.Context) {
	c.samplers.addTask(ctx, localUsageInterval, func(context.Context) {
		sample := measure.SampleOwnUsage()
		sample.Time = eventloop.ReadClock()
		sample.StealTime, _ = measure.ReadStealTime() // It stays 0 without /proc/stat.
		c.samples.AddUsage(measure.RoleCoordinator, 0, sample)
	})
	usageInterval := remoteUsageInterval
	if c.cluster.local != nil {
		usageInterval = localUsageInterval
	}
	for _, id := range c.cluster.nodeIDs {
		if id.Kind == config.KindReplica {
			c.samplers.addTask(ctx, statusInterval, func(ctx context.Context) { c.sampleStatus(ctx, id) })
		}
		// A remote node's CPU time starts at zero again when it restarts.
		var lastCPUTime, earlierCPUTime time.Duration
		c.samplers.addTask(ctx, usageInterval, func(ctx context.Context) {
			sample, err := c.cluster.sampleUsage(ctx, id)
			if err != nil {
				return
			}
			if c.cluster.local == nil && sample.CPUTime < lastCPUTime {
				earlierCPUTime += lastCPUTime
			}
			lastCPUTime = sample.CPUTime
			sample.Time, sample.CPUTime = eventloop.ReadClock(), sample.CPUTime+earlierCPUTime
			c.samples.AddUsage(getNodeRole(id), id.Index, sample)
		})
	}
}

func (c *coordinator) sampleStatus(ctx context.Context, id config.NodeID) {
	status, err := c.cluster.admin.GetStatus(ctx, id)
	if err != nil || status.Replica == nil {
		return
	}
	replica := status.Replica
	c.samples.AddStatus(id.Index, measure.StatusSample{
		Time: eventloop.ReadClock(), ProcessStart: status.StartTime,
		View: replica.View, CommitOp: replica.CommitOp, AppliedOp: replica.AppliedOp,
		CheckpointCount: replica.CheckpointCount, PrepareCount: replica.PrepareCount,
		RequestCount: replica.RequestCount, HasArchive: c.cluster.hasArchive, ArchivedOp: replica.ArchivedOp,
		ViewChangeCount: replica.ViewChangeCount, ReceivedMessageCount: replica.ReceivedMessageCount,
	})
}

// waitForSamples lets every process be sampled once more, so that the samples cover the end of the load.
func (c *coordinator) waitForSamples() {
	if c.cluster.local == nil && c.cluster.admin != nil {
		time.Sleep(remoteUsageInterval)
	}
	time.Sleep(localUsageInterval)
}
