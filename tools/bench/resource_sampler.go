package bench

import (
	"context"
	"os"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
	"github.com/palomar-seats/packlog/internal/platform/resourceusage"
	"github.com/palomar-seats/packlog/tools/bench/measure"
)

// resourceInterval is long because a sample reads a file for each thread.
const resourceInterval = time.Second

func getNodeRole(id config.NodeID) measure.Role {
	if id.Kind == config.KindReplica {
		return measure.RoleReplica
	}
	return measure.RoleGateway
}

// newLocalSampler returns the function that samples a process on this machine. Empty cpus selects allCPUs.
func newLocalSampler(cpus, allCPUs []int, getProcessID func() int) func() resourceusage.Counters {
	sampler := &resourceusage.Sampler{CPUs: cpus}
	if len(cpus) == 0 {
		sampler.CPUs = allCPUs
	}
	return func() resourceusage.Counters { return sampler.TakeSample(getProcessID()) }
}

// startSamplingResources samples every process but the remote workers, which send their own samples.
func (c *coordinator) startSamplingResources(ctx context.Context, p plan) {
	allCPUs, _ := affinity.ListCPUs() // Without a placement this process is not confined.
	addLocalProcess := func(role measure.Role, index int, cpus []int, processID int) {
		takeSample := newLocalSampler(cpus, allCPUs, func() int { return processID })
		c.samplers.addTask(ctx, resourceInterval, func(context.Context) {
			sample := measure.ResourceSample{Counters: takeSample(), Time: eventloop.ReadClock()}
			c.samples.AddResources(role, index, sample)
		})
	}
	addLocalProcess(measure.RoleCoordinator, 0, p.sharedCPUs, os.Getpid())
	for index, child := range c.workers.children {
		addLocalProcess(measure.RoleGenerator, index, p.workerCPUs[index], child.GetProcessID())
	}
	for index, child := range c.consumers.children {
		addLocalProcess(measure.RoleConsumer, index, p.sharedCPUs, child.GetProcessID())
	}
	for _, id := range c.cluster.nodeIDs {
		getProcessID := func() int { return c.cluster.local.GetProcessID(id) }
		takeLocalSample := newLocalSampler(p.nodeCPUs[id], allCPUs, getProcessID)
		c.samplers.addTask(ctx, resourceInterval, func(ctx context.Context) { c.sampleNode(ctx, id, takeLocalSample) })
	}
}

func (c *coordinator) sampleNode(ctx context.Context, id config.NodeID, takeLocalSample func() resourceusage.Counters) {
	var sample measure.ResourceSample
	if id.Kind == config.KindGateway {
		status, err := c.cluster.admin.GetStatus(ctx, id)
		if err != nil {
			return
		}
		for index := range status.Gateway.Stages.Latencies {
			sample.Latencies.Add(&status.Gateway.Stages.Latencies[index])
		}
	}
	var err error
	if c.cluster.local != nil {
		sample.Counters = takeLocalSample()
	} else if sample.Counters, err = c.cluster.admin.GetUsage(ctx, id); err != nil {
		return
	}
	sample.Time = eventloop.ReadClock()
	c.samples.AddResources(getNodeRole(id), id.Index, sample)
}

// describeProcesses omits the network of a local cluster, whose traffic stays on the loopback interface.
func (c *coordinator) describeProcesses(interval measure.Interval) []measure.Process {
	processes := c.samples.DescribeProcesses(interval)
	for _, process := range processes {
		if c.cluster.local != nil {
			delete(process.Metrics, measure.MetricReceivedMBPerS)
			delete(process.Metrics, measure.MetricSentMBPerS)
		}
	}
	return processes
}
