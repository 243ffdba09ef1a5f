package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

var clusterID = wire.ClusterID{1}

// parameters are the limits, the workload and the fault rates of one run.
type parameters struct {
	replicaCount, gatewayCount, clientCount int
	// The last spareGatewayCount of the gateways are not in the cluster file.
	spareGatewayCount int
	// spareSlotCount is the number of slots that new members can take, besides those of the first replicas.
	spareSlotCount int

	replica   replica.Limits
	storage   storage.Options
	blockSize int
	chunkSize int
	session   session.Limits
	gateway   gateway.Options
	client    clientcore.Config

	workload            Workload
	application         *packlog.Application
	meanRequestInterval time.Duration
	maxBurstCount       int
	deadlineProbability float64
	// isOverloaded is Options.Overloads.
	isOverloaded bool
	// standbyProbability is that of a session keeping a standby connection.
	standbyProbability float64
	// hasExpiringSessions says that the idle timeout is shorter than the run.
	hasExpiringSessions bool

	network                   networkConditions
	hasUnreliableGatewayLinks bool
	meanWorkerDelays          [replica.WorkerCount]time.Duration
	workerStallProbability    float64
	lateFlushProbability      float64
	// hasInstantThreadWakes removes the delay between the cores of a gateway.
	hasInstantThreadWakes bool

	// advanceWallClock is Options.AdvanceWallClock.
	advanceWallClock func(time.Duration)
	// redrawWorkload is nil without Options.LosesOps. It returns a new Workload that equals workload before its Start.
	redrawWorkload func() Workload
	// wrapDisk, if set, returns the file system through which the storage of a replica uses its disk.
	wrapDisk func(node *replicaNode) vfs.FileSystem
	// archive, if set, is a store that all replicas share.
	archive          vfs.FileSystem
	archiveRetention time.Duration
	// getArchives and openStore, if set, replace it with several archives.
	getArchives func(node *replicaNode) []vfs.FileSystem
	openStore   func(node *replicaNode, url string) vfs.FileSystem
	// upgradeProbability is that of a later build at each start of a replica.
	upgradeProbability float64

	// injectionDuration is the time for which faults are injected.
	injectionDuration time.Duration
	meanFaultInterval time.Duration
	meanFaultDuration time.Duration
}

func drawParameters(random *rand.Rand, drawWorkload func(*rand.Rand) Workload) parameters {
	const microsecond, millisecond = time.Microsecond, time.Millisecond
	p := parameters{
		replicaCount: drawOneOf(random, 3, 3, 3, 4, 5, 5, 6),
		gatewayCount: 1 + random.IntN(3),
		clientCount:  1 + random.IntN(6),

		blockSize: drawOneOf(random, 128, 512),
		chunkSize: drawOneOf(random, 256, 1024, 4096),
		storage: storage.Options{SegmentSize: drawOneOf(random, 1, 4, 16) << 10,
			RetentionBytes: drawOneOf[int64](random, 0, 8, 32, 1024) << 10},

		workload:            drawWorkload(random),
		maxBurstCount:       drawOneOf(random, 2, 8, 8, 70),
		deadlineProbability: drawOneOf(random, 0, 0.02, 0.3),
		hasExpiringSessions: random.IntN(3) == 0,

		network: networkConditions{
			meanDelay:            drawOneOf(random, 50*microsecond, 500*microsecond, 3*millisecond),
			meanBulkDelay:        drawOneOf(random, 0, millisecond, 5*millisecond),
			lossProbability:      drawOneOf(random, 0, 0, 0.01, 0.05, 0.2),
			duplicateProbability: drawOneOf(random, 0, 0.02, 0.2),
			longDelayProbability: drawOneOf(random, 0, 0.01, 0.1),
		},
		hasUnreliableGatewayLinks: random.IntN(3) == 0,
		workerStallProbability:    drawOneOf(random, 0, 0.002, 0.02),
		lateFlushProbability:      drawOneOf(random, 0, 0.1, 0.5),

		injectionDuration: time.Duration(1+random.IntN(4)) * time.Second,
		meanFaultInterval: drawOneOf(random, 30*millisecond, 100*millisecond, 250*millisecond),
	}
	p.application = p.workload.GetApplication()
	p.meanFaultDuration = p.meanFaultInterval * drawOneOf[time.Duration](random, 1, 2, 4, 8) / 2
	p.meanRequestInterval = p.injectionDuration * time.Duration(p.clientCount) / drawOneOf[time.Duration](random, 40,
		120, 250)
	for worker := range replica.WorkerSpool {
		p.meanWorkerDelays[worker] = drawOneOf(random, 10*microsecond, 300*microsecond, 3*millisecond)
	}
	p.meanWorkerDelays[replica.WorkerSpool] = p.meanWorkerDelays[replica.WorkerRead]
	p.session = session.Limits{
		MaxSessionCount: 48, IdleTimeout: time.Hour, ReplyCacheBytes: drawOneOf[int64](random, 0, 3, 64) << 10,
		KeyWindow: 2 * wrongClockOffset, KeyTableBytes: drawOneOf[int64](random, 0, 1, 8) << 10,
		// The oracle expects that wire.RulesVersion1 evicts no key.
		OverflowSessionCount: 16, OverflowKeyBytes: 1 << 20, CriticalKeyBytes: 16 << 10,
	}
	if p.hasExpiringSessions {
		p.session.MaxSessionCount = p.clientCount + random.IntN(3)
		p.session.IdleTimeout = drawOneOf(random, 500*millisecond, 1500*millisecond)
	}
	if random.IntN(5) == 0 {
		p.archive = vfs.NewMemoryFileSystem(32, 0)
	}
	p.drawGatewayAndClientOptions(random)
	p.drawReplicaLimits(random)
	return p
}

func (p *parameters) losesOps() bool { return p.redrawWorkload != nil }

// adaptToLossyForks lets more ops commit between the faults, and gives half of the runs an archive.
func (p *parameters) adaptToLossyForks(random *rand.Rand) {
	p.meanFaultInterval *= drawOneOf[time.Duration](random, 1, 2, 4, 8)
	p.injectionDuration += time.Second
	if random.IntN(5) < 2 {
		p.archive = vfs.NewMemoryFileSystem(32, 0)
	}
}

func (p *parameters) drawGatewayAndClientOptions(random *rand.Rand) {
	const millisecond = time.Millisecond
	maxPackSize := drawOneOf(random, 1200, 2<<10, 8<<10)
	p.gateway = gateway.Options{
		Application:            wire.ApplicationName(p.application.Name),
		Admission:              p.application.Admission,
		ClusterID:              clusterID,
		SessionIdleTimeout:     p.session.IdleTimeout,
		MaxPackSize:            maxPackSize,
		MaxPackBatchCount:      drawOneOf(random, 0, 0, 1, 3),
		PipelineDepth:          drawOneOf(random, 1, 2, 8),
		DisableCompression:     random.IntN(4) == 0,
		MaxQueueSize:           maxPackSize * drawOneOf(random, 1, 4, 64),
		MaxWindowSize:          maxPackSize * drawOneOf(random, 1, 4, 64),
		FairShareSize:          drawOneOf(random, 256, 16<<10),
		MaxClientInFlightCount: drawOneOf(random, 2, 16, 128),
		ResendTimeout:          drawOneOf(random, 20*millisecond, 100*millisecond),
		LinkTimeout:            drawOneOf(random, 200*millisecond, 600*millisecond),
	}
	p.standbyProbability = drawOneOf(random, 0, 0.5, 1, 1)
	p.client = clientcore.Config{
		Application: p.gateway.Application,
		// The clients learn the other gateways.
		GatewayCount:         drawOneOf(random, p.gatewayCount, p.gatewayCount, 1+random.IntN(p.gatewayCount)),
		CheckInterval:        drawOneOf(random, 60*millisecond, 600*millisecond),
		ConnectTimeout:       drawOneOf(random, 100*millisecond, 400*millisecond),
		ReconnectDelay:       10 * millisecond,
		MaxReconnectDelay:    100 * millisecond,
		PingDelay:            drawOneOf(random, 50*millisecond, 200*millisecond),
		PongTimeout:          drawOneOf(random, 600*millisecond, 1500*millisecond),
		PrimaryOutageTimeout: drawOneOf(random, 50*millisecond, 300*millisecond),
		RetryTimeout:         drawOneOf(random, 100*millisecond, 500*millisecond),
	}
}

func (p *parameters) drawReplicaLimits(random *rand.Rand) {
	rulesVersions := wire.GetApplicationRulesVersions(p.application.RulesVersion)
	retryTicks := drawOneOf(random, 2, 4)
	failureTicks := retryTicks * drawOneOf(random, 3, 7)
	prepareBytes := wire.PrepareHeaderSize + p.gateway.MaxPackSize*drawOneOf(random, 1, 2, 4)
	repairResponseBytes := prepareBytes * drawOneOf(random, 1, 4)
	p.replica = replica.Limits{
		Protocol: vsr.Limits{
			HeartbeatTicks:          drawOneOf(random, 1, 2, retryTicks),
			RetryTicks:              retryTicks,
			MinFailureTicks:         drawOneOf(random, 3, 5, 5, failureTicks),
			FailureTicks:            failureTicks,
			ViewChangeTicks:         failureTicks * drawOneOf(random, 1, 2),
			StallTicks:              drawOneOf(random, 30, 100),
			RepairTicks:             drawOneOf(random, 5, 20),
			MinPrepareBytes:         512,
			CheckpointIntervalBytes: drawOneOf[uint64](random, 4, 16, 16, 64) << 10,
			CacheBytes:              drawOneOf[uint64](random, 0, 4, 256) << 10,
			UnsyncedBytes:           drawOneOf[uint64](random, 4, 32, 1024) << 10,
			WriteBytes:              drawOneOf[uint64](random, 1, 4, 256) << 10,
			MaxPrimaryLagBytes:      drawOneOf[uint64](random, 4, 256) << 10,
			RulesVersions:           rulesVersions,
			KeepsDataInLog:          p.application.KeepsDataInLog,
			RepairResponseBytes:     repairResponseBytes,
			RepairBufferBytes:       repairResponseBytes * drawOneOf(random, 1, 4, 64),
		},
		PrepareBytes:          prepareBytes,
		PipelineDepth:         drawOneOf(random, 1, 4, 16),
		PipelineInterval:      drawOneOf(random, 500*time.Microsecond, time.Second),
		BusyPrepareBytes:      prepareBytes / 4,
		PipelineBytes:         drawOneOf[uint64](random, 2, 16, 1024) << 10,
		WindowBytes:           drawOneOf(random, 4, 64) << 10,
		UncommittedBytes:      8 * prepareBytes,
		MinWindowBytes:        1 << 10,
		ReplayTime:            drawOneOf(random, time.Millisecond, 50*time.Millisecond, time.Hour, time.Hour),
		MinCheckpointInterval: time.Second,
		StagedExecutionBytes:  drawOneOf[uint64](random, 0, 2, 1024) << 10,
		FanOut:                random.IntN(2) == 0,
		PackCacheBytes:        drawOneOf(random, 4, 256) << 10,
		FanOutDelay:           drawOneOf(random, 100*time.Microsecond, 3*time.Millisecond),
		SpoolBytes:            int64(4 * repairResponseBytes),
		TransferTicks:         drawOneOf(random, 8, 40),
		TransferChunkCount:    drawOneOf(random, 1, 4, 16),
		SpeculativeExecution:  random.IntN(4) != 0,
	}
}
