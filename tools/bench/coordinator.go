package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/generator"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	defaultWorkerTimeout = 5 * time.Minute
	// commandTimeout bounds the wait for a worker that has its own, shorter timeouts.
	commandTimeout = 10 * time.Minute
	// agreementTimeout is how long the replicas get to reach the same checkpoint after the run.
	agreementTimeout = 90 * time.Second

	// A remote worker sends few packets, and needs time to receive a schedule before it starts.
	localFlushInterval, remoteFlushInterval = 50 * time.Millisecond, 500 * time.Millisecond
	localStartDelay, remoteStartDelay       = 150 * time.Millisecond, 1500 * time.Millisecond
	// maxLoadProcessorCount covers the two stages of the pipeline, the control connections and the samplers.
	maxLoadProcessorCount = 4
	// generatorCoalescingInterval equals the gateways' default.
	generatorCoalescingInterval = 200 * time.Microsecond
)

// coordinator is the state of one run.
type coordinator struct {
	// restoreCPUs, if not nil, gives the process all its CPUs again.
	restoreCPUs func()
	options     *Options
	workload    *workload.Workload
	report      *report.Report
	samples     *measure.Samples
	samplers    periodicTasks
	// abortRun ends the context of the run.
	abortRun context.CancelCauseFunc

	// These are nil until the step that creates them has succeeded.
	cluster            *targetCluster
	workers, consumers *workerPool
	pipeline           *pipeline
	venue              *venue.Manager

	progressMutex sync.Mutex
}

// Run executes one benchmark. It leaves no process and no temporary file behind, also when it fails
// or ctx ends. The report is nil exactly if the load did not complete; an error after that is
// also in Report.Error.
func Run(ctx context.Context, options Options) (*report.Report, error) {
	if options.WorkerListener != nil {
		defer options.WorkerListener.Close()
	}
	if err := cmp.Or(options.validateApplication(), options.validate()); err != nil {
		return nil, err
	}
	// The run adjusts its own copy of the workload.
	options.Transport = cmp.Or(options.Transport, client.TransportAuto)
	options.Workload = new(*options.Workload)
	if options.isEventLog() {
		adaptWorkloadToEventLog(options.Workload)
	}
	if options.isEventLog() || options.IsNullServer || options.SendsPacks {
		options.Workload.RemoveHTTP()
	}
	c := &coordinator{
		options: &options, workload: options.Workload, samples: measure.NewSamples(),
		report: &report.Report{Workload: options.Workload.Name, Phases: []report.Phase{},
			Criteria: []report.Criterion{}},
	}
	runContext, abortRun := context.WithCancelCause(ctx)
	defer abortRun(nil)
	c.abortRun = abortRun

	err := c.prepareRun(runContext)
	if err == nil {
		err = c.offerLoad(runContext)
	}
	if err != nil {
		err = cmp.Or(context.Cause(runContext), err)
		if c.cluster != nil {
			err = errors.Join(err, errors.Join(c.cluster.getUnexpectedExits()...))
		}
		return nil, errors.Join(err, c.releaseResources())
	}
	if err = errors.Join(c.runFinalChecks(runContext), c.releaseResources()); err != nil {
		c.report.Error = err.Error()
	}
	return c.report, err
}

func (c *coordinator) printProgress(format string, arguments ...any) {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	if c.options.Progress != nil {
		fmt.Fprintf(c.options.Progress, format+"\n", arguments...)
	}
}

func (c *coordinator) releaseResources() (err error) {
	if c.restoreCPUs != nil {
		defer c.restoreCPUs()
	}
	c.samplers.stopTasks()
	if c.workers != nil {
		c.workers.close()
	}
	if c.consumers != nil {
		c.consumers.close()
	}
	if c.venue != nil {
		if c.cluster.local == nil {
			err = c.venue.DeleteShows(context.Background())
		}
		c.venue.Close()
	}
	if c.pipeline != nil {
		err = errors.Join(err, c.pipeline.close())
	}
	if c.cluster != nil {
		err = errors.Join(err, c.saveNodeLogs(), c.cluster.close())
	}
	return err
}

// prepareRun starts the processes, creates the venue and connects the clients.
func (c *coordinator) prepareRun(ctx context.Context) error {
	options, w := c.options, c.workload
	if options.FindMaxRate {
		prepareSearchWorkload(w)
	}
	p, err := options.makePlan()
	if err != nil {
		return err
	}
	if options.HasRandomFaults {
		w.Faults, w.PassCriteria = workload.GenerateRandomFaults(w.Seed, w.ReplicaCount, p.gatewayCount,
			w.GetDuration().Seconds()), nil
	}
	if err := c.createProfileDirectory(); err != nil {
		return err
	}
	if options.hasRunningCluster() {
		c.cluster, err = describeRunningCluster(options)
	} else {
		c.printProgress("Starting a local cluster")
		c.cluster, err = startLocalCluster(ctx, options, p)
	}
	if err != nil {
		return err
	}
	if c.cluster.local == nil {
		c.cluster.unreachableIDs = c.cluster.findUnreachableReplicas(ctx, c.cluster.nodeIDs)
	}
	if (options.hasReaders() || w.Clients.CountHTTPClients() > 0) && len(c.cluster.httpAddresses) == 0 {
		return errors.New("readers and protocol http need the http_address of a gateway: pass a cluster file that " +
			"has one with --config")
	}
	if err := c.cluster.createCredentials(ctx, w.Clients.GetCredentialNames()); err != nil {
		return err
	}
	if c.hasRestoreCheck() {
		if _, err := c.saveBackup(ctx, initialBackupName); err != nil {
			return err
		}
	}
	if err := c.startWorkers(ctx, p); err != nil {
		return err
	}
	if p.sharedCPUs != nil {
		if c.restoreCPUs, err = affinity.ConfineProcess(p.sharedCPUs); err != nil {
			return err
		}
	}
	c.report.Setup = report.Setup{
		Seed: w.Seed, ReplicaCount: len(c.cluster.getReplicaIndexes()), GatewayCount: len(c.cluster.addresses),
		ClientCount: w.Clients.Count, SeatCount: w.Inventory.GetSeatCount(), WorkerCount: p.workerCount,
		ThreadCount: c.workers.getThreadCount(),
		CPUCount:    runtime.NumCPU(), IsNullServer: options.IsNullServer, HasTLS: c.cluster.credentialPath != "",
		Overrides: options.Overrides, SharesSockets: options.sharesSockets(), NodeExecutable: options.NodeExecutable,
		Transport: string(options.Transport), Replication: c.cluster.replication,
		ConsumerCount: options.getConsumerCount(), HasArchive: w.HasArchive, SendsPacks: options.SendsPacks,
	}
	if options.isEventLog() {
		c.report.Setup.IsEventLog, c.report.Setup.SeatCount = true, 0
	}
	c.printProgress("Setting up %s: %s", w.Name, c.report.Setup.Describe())
	layout := venue.NewLayout(w.Inventory, c.cluster.firstShow)
	if err := c.createVenue(ctx, layout); err != nil {
		return fmt.Errorf("set up the venue: %w", err)
	}
	c.startSampling(ctx)
	c.startSamplingResources(ctx, p)
	if err := c.connectClients(ctx, layout); err != nil {
		return err
	}
	c.report.Setup.MissingStandbyCount = int(c.workers.missingStandbyCount.Load())
	if p.sharedCPUs != nil {
		if err := c.pipeline.prefaultMemory(ctx); err != nil {
			return err
		}
	}
	c.cluster.waitForStableMemory(ctx)
	c.cluster.waitForLogReserves(ctx)
	return nil
}

func (c *coordinator) startWorkers(ctx context.Context, p plan) error {
	c.workers = newWorkerPool(measure.RoleGenerator, p.workerCount, c.samples, c.abortRun)
	if listener := c.options.WorkerListener; listener != nil {
		tlsConfig, err := control.LoadTLSConfig(c.options.WorkerSecretPath, c.cluster.credentialPath != "")
		if err != nil {
			return err
		}
		if tlsConfig != nil {
			listener = tls.NewListener(listener, tlsConfig)
		}
		c.printProgress("Waiting for %d workers at %s", p.workerCount, listener.Addr())
		c.workers.acceptRemoteWorkers(listener)
	} else {
		var clusterPath string
		if c.options.SendsPacks {
			clusterPath = c.cluster.local.ConfigPath
		}
		for index := range p.workerCount {
			err := c.workers.startLocalWorker(worker.Options{
				ThreadCount: p.threadsPerWorker, CPUs: p.workerCPUs[index], CredentialPath: c.cluster.credentialPath,
				CPUProfilePath: c.getProfilePath(fmt.Sprint("worker-", index)), ClusterPath: clusterPath,
			})
			if err != nil {
				return err
			}
		}
	}
	return c.workers.waitForWorkers(ctx, cmp.Or(c.options.WorkerTimeout, defaultWorkerTimeout))
}

func (c *coordinator) connectClients(ctx context.Context, layout venue.Layout) error {
	assignment := generator.Assignment{
		Seed: c.workload.Seed, Clients: c.workload.Clients, Layout: layout, Catalog: c.getCatalog(),
		Addresses:          c.cluster.addresses,
		HasLoopbackSources: c.cluster.local != nil, IsNullServer: c.options.IsNullServer,
		SharesSockets: c.options.sharesSockets(),
		Transport:     c.options.Transport, IsEventLog: c.options.isEventLog(),
		Readers: c.workload.Readers, HTTPAddresses: c.cluster.httpAddresses,
		FlushInterval: localFlushInterval, CoalescingInterval: generatorCoalescingInterval,
	}
	if c.options.WorkerListener != nil {
		assignment.FlushInterval = remoteFlushInterval
	}
	assignment.FloodGroupMask, assignment.FloodStreamCount = c.workers.separateFlood(c.workload)
	assignment.OrderCount, assignment.CallCount = c.options.estimateOrderCount(), c.options.estimateCallCount()
	if err := c.workers.sendAssignments(assignment); err != nil {
		return err
	}
	return c.workers.waitForWorkers(ctx, commandTimeout)
}

// getNextStartTime returns a time by which every worker can have received a schedule.
func (c *coordinator) getNextStartTime() time.Duration {
	if c.options.WorkerListener != nil {
		return eventloop.ReadClock() + remoteStartDelay
	}
	return eventloop.ReadClock() + localStartDelay
}

// offerLoad runs the workload or the search, and stores the metrics in the report.
func (c *coordinator) offerLoad(ctx context.Context) error {
	// The coordinator sends nothing during the load, and must not hold the checker's watermark back.
	var watermarks periodicTasks
	if c.venue != nil {
		watermarks.addTask(ctx, localFlushInterval, func(context.Context) {
			c.venue.EmitWatermark(eventloop.ReadClock())
		})
	}
	defer watermarks.stopTasks()
	if c.options.hasReaders() {
		stopSampling, err := c.startSamplingReads(ctx)
		if err != nil {
			return err
		}
		defer stopSampling()
	}
	if c.options.WorkerListener == nil {
		// The garbage collector would otherwise wake a thread on every core of the measured machine.
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxLoadProcessorCount))
		defer runtime.SetDefaultGOMAXPROCS()
	}
	if c.options.FindMaxRate {
		return c.searchMaxRate(ctx)
	}
	return c.runWorkload(ctx)
}

// runSchedule returns when the workers have drained and the aggregator has their whole history.
func (c *coordinator) runSchedule(ctx context.Context, start time.Duration, phases []workload.Phase) error {
	// The drain outlasts the queue timeout, so that each request is sent or dropped by the workload's rule.
	const drainMargin = 10 * time.Second
	schedule := generator.Schedule{
		Start: start, Phases: phases,
		DrainTimeout: c.workload.Clients.GetMaxQueueTime() + drainMargin,
	}
	if err := c.workers.broadcastMessage(control.Message{Schedule: &schedule}); err != nil {
		return err
	}
	duration := (&workload.Workload{Phases: phases}).GetDuration()
	if err := c.workers.waitForWorkers(ctx, duration+schedule.DrainTimeout+commandTimeout); err != nil {
		return err
	}
	if c.pipeline.countsExecutions {
		if err := c.pipeline.inspectChecker(ctx, (*checker.Checker).ReplayPendingRequests); err != nil {
			return err
		}
	}
	return errors.Join(c.pipeline.waitForMetrics(ctx), c.waitForConsumers(ctx))
}

// runFinalChecks ends the history with a read of every seat and compares the replicas.
func (c *coordinator) runFinalChecks(ctx context.Context) error {
	c.samplers.stopTasks()
	if c.restoreCPUs != nil {
		c.restoreCPUs()
		c.restoreCPUs = nil
	}
	c.report.Setup.FallbackCount = c.pipeline.aggregator.GetFallbackCount()
	c.report.Setup.ClockErrorMs = float64(c.pipeline.maxClockError.Load()) / float64(time.Millisecond)
	result, skipReasons := &checker.Result{}, map[checker.Check]string{}
	defer func() {
		for _, exit := range c.cluster.getUnexpectedExits() {
			result.AddViolation(checker.CheckReplicas, "%v", exit)
		}
		c.report.SetChecks(result, skipReasons)
	}()
	skipChecks := func(reason string, first, last checker.Check) {
		for check := first; check <= last; check++ {
			skipReasons[check] = reason
		}
	}

	err := c.finishHistory(ctx)
	c.consumers.close()
	waitErr := c.pipeline.waitForChecks(ctx)
	err = cmp.Or(err, waitErr)
	if waitErr == nil && c.pipeline.checker != nil {
		// Every source of chunks has ended, so the check stage is idle.
		if err == nil {
			c.pipeline.checker.FinishFeedCheck()
		}
		result = c.pipeline.checker.GetResult()
	}
	var lastOp uint64
	switch {
	case err != nil:
		skipChecks("the final read did not complete", checker.CheckResults, checker.CheckRestore)
	case c.options.IsNullServer:
		skipChecks("a null server has no state", checker.CheckResults, checker.CheckRestore)
	case c.cluster.admin == nil:
		skipChecks("it needs the cluster file", checker.CheckReplicas, checker.CheckReplicas)
	default:
		agreementContext, cancel := context.WithTimeout(ctx, agreementTimeout)
		defer cancel()
		indexes, omittedIDs := c.cluster.selectComparedReplicas(agreementContext)
		if len(omittedIDs) > 0 {
			skipReasons[checker.CheckReplicas] = fmt.Sprintf("%v: no answer before and after the load", omittedIDs)
		}
		c.printProgress("Comparing the state hashes of replicas %v, for up to %v", indexes, agreementTimeout)
		checkpoint, err := c.cluster.admin.CompareStateHashes(agreementContext, indexes)
		if lastOp = checkpoint.Op; ctx.Err() != nil {
			skipChecks("the run was interrupted", checker.CheckReplicas, checker.CheckReplicas)
			skipReasons[checker.CheckRestore] = "the run was interrupted"
			return context.Cause(ctx)
		} else if err != nil {
			result.AddViolation(checker.CheckReplicas, "%v", err)
		}
	}
	if c.cluster.local == nil {
		skipReasons[checker.CheckRestore] = "it needs a local cluster"
	} else if c.options.SkipsRestoreCheck {
		skipReasons[checker.CheckRestore] = "--no-restore-check is set"
	}
	if err == nil && c.hasLocalArchive() {
		if c.checkArchive(ctx, lastOp, result); ctx.Err() != nil {
			skipReasons[checker.CheckRestore] = "the run was interrupted"
			return context.Cause(ctx)
		}
	}
	if err == nil && result.UnexplainedEventCount > 0 {
		skipReasons[checker.CheckAtMostOnce] = "only the archive of a local cluster shows whether the gaps are lookups"
	}
	return err
}

func (c *coordinator) finishHistory(ctx context.Context) error {
	if err := c.workers.broadcastMessage(control.Message{Finish: true}); err != nil {
		return err
	}
	if err := c.workers.waitForWorkers(ctx, commandTimeout); err != nil {
		return err
	}
	c.workers.close()
	if c.venue == nil {
		c.printProgress("Comparing the replicas")
		return errors.Join(c.cluster.undoFaults(), c.waitForConsumers(ctx))
	}
	defer c.venue.EmitWatermark(history.EndOfStream)
	if c.options.IsNullServer {
		return nil
	}
	c.printProgress("Reading every seat and comparing the replicas")
	if err := c.cluster.undoFaults(); err != nil {
		return err
	}
	if err := c.venue.ReadAllSeats(ctx); err != nil {
		return fmt.Errorf("read the final state: %w", err)
	}
	var uncertainSeats []uint32
	err := c.pipeline.inspectChecker(ctx, func(checker *checker.Checker) {
		uncertainSeats = checker.GetUncertainSeats()
	})
	if err != nil {
		return err
	}
	if err := c.venue.ReadSeats(ctx, slices.Values(uncertainSeats)); err != nil {
		return fmt.Errorf("read the final state: %w", err)
	}
	if err := c.checkCatalog(ctx); err != nil {
		return err
	}
	return c.waitForConsumers(ctx)
}
