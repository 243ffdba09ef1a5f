package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// Open loads the checkpoint and the end of the log that config.Storage has found. It blocks on
// that storage. The replica executes the log after the checkpoint once it runs.
func Open(config Config, environment Environment) (*Replica, error) {
	r := &Replica{Config: config}
	r.coreContext = &coreContext{
		index: r.Index, limits: &r.Limits,
		logger: r.Logger, buffers: r.Buffers, environment: environment,
	}
	if err := r.checkRecoveredRules(&r.Storage.Recovered); err != nil {
		return nil, err
	}
	if err := r.loadRecoveredCheckpoint(); err != nil {
		return nil, fmt.Errorf("load the checkpoint: %w", err)
	}
	recovered := &r.Storage.Recovered
	if damage := recovered.Damage; damage != nil {
		r.Logger.Error("the data directory is damaged; recovering from the peers", "reason", damage.Reason, "lost_op",
			damage.Op)
	}
	disk, err := r.readDiskState(recovered)
	if err != nil {
		return nil, err
	}
	disk.Metadata.Membership = r.Storage.GetRecoveredMembership()
	watermark, hasWatermark := r.Watermark.Load()
	isSealed := recovered.Metadata.Seal != wire.StopSeal{}
	disk.HasSeal = isSealed && reachesPosition(recovered, recovered.Metadata.Seal.Durable)
	if disk.HasSeal && r.LastHistoryID.IsSuccessorOf(recovered.Metadata.HistoryID) {
		disk.HasSeal = false
		r.Logger.Warn("ignoring the seal, because the data directory is a copy from before a forced quorum",
			"history_id", recovered.Metadata.HistoryID, "last_history_id", r.LastHistoryID)
	}
	disk.HasWatermark = hasWatermark && !isSealed && reachesWatermark(recovered, watermark, r.Index)
	if hasWatermark {
		disk.WatermarkView = watermark.View
	}
	timeEstimate := r.Watermark.LoadTimeEstimate()
	if !isSealed {
		disk.StoredSeal = findStoredSeal(r.Watermark, recovered, r.Index)
	}
	if !disk.HasWatermark && disk.StoredSeal.WitnessMask == 0 {
		r.Watermark.Delete()
	}
	recovered.Headers = nil
	r.Limits.Protocol.MarksEventChanges = r.Executor.MayGainChangeRecorder()
	r.Limits.Protocol.HasArchive = r.Storage.Log.HasArchive()
	r.protocol = vsr.NewReplica(vsr.Config{
		Index:             r.Index,
		InitialMembership: r.InitialMembership,
		Limits:            r.Limits.Protocol,
		Buffers:           r.Buffers,
		Random:            r.Random,
		BootID:            r.BootID,
	}, disk, protocolHost{r})
	r.membership = r.protocol.GetMembership()
	r.protocol.ImportTimeEstimate(timeEstimate)
	r.storeTimeEstimate()
	r.connectComponents()
	if r.transfer.uncompared.headOps, err = r.Storage.FindUncomparedLogs(); err != nil {
		return nil, err
	}
	r.standbyLag.currentTime = r.getMonotonicTime()
	r.checkpoints.setLatest(recovered.Checkpoint)
	r.execution.adoptLoadedState(recovered.Checkpoint)
	r.followMembership()
	r.followHistory()
	r.publishCatalog()
	return r, nil
}

// loadRecoveredCheckpoint discards a corrupt checkpoint, which replaces the Log and the Checkpoints of r.Storage.
func (r *Replica) loadRecoveredCheckpoint() error {
	err := loadState(r.Storage.Checkpoints, r.Storage.Recovered.Checkpoint, r.Store, r.Executor)
	if !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	if err := r.Storage.DiscardCheckpoint(); err != nil {
		return err
	}
	return loadState(r.Storage.Checkpoints, r.Storage.Recovered.Checkpoint, r.Store, r.Executor)
}

// connectComponents gives each component its dependencies. None of them refers to the Replica.
func (r *Replica) connectComponents() {
	core, protocol := r.coreContext, r.protocol
	r.comparison = stateComparison{coreContext: core, getPeerState: protocol.GetPeerState}
	r.monitor = protocolMonitor{coreContext: core, protocol: protocol}
	r.writer = diskWriter{coreContext: core, log: r.Storage.Log, tryStartWrite: r.TryStartWrite}
	r.reader = diskReader{coreContext: core, protocol: protocol, log: r.Storage.Log}
	r.checkpoints = checkpointManager{coreContext: core, files: r.Storage.Checkpoints, changeRecorder: r.ChangeRecorder}
	r.gateways = gatewayTable{environment: r.environment, receivedPackCounts: map[uint64]uint64{}}
	r.systemOps = systemOpQueue{protocol: protocol, observeState: r.ObserveSystemState}
	r.coordinator = checkpointCoordinator{
		coreContext: core, protocol: protocol, systemOps: &r.systemOps,
		progress: &r.execution.executionProgress, checkpoints: &r.checkpoints, comparison: &r.comparison,
	}
	r.builder = prepareBuilder{
		coreContext: core, protocol: protocol, publisher: &r.publisher,
		logsResults: r.Executor.CanResultsDiffer(), logsAllResults: r.Executor.NeedsReplayCheck(),
		progress: &r.execution.executionProgress, coordinator: &r.coordinator, timingReporter: r.TimingReporter,
		systemOps: &r.systemOps, executionJobCount: &r.execution.jobCount,
	}
	r.forwarder = packForwarder{
		coreContext: core, protocol: protocol, queuePack: r.builder.queuePack, routes: map[uint64]gatewayRoute{},
	}
	r.sender = prepareSender{coreContext: core, protocol: protocol}
	r.spool = prepareSpool{coreContext: core, protocol: protocol, file: r.SpoolFile}
	r.assembler = prepareAssembler{coreContext: core, protocol: protocol, spool: &r.spool}
	logged := r.findUnrecordedDigest()
	r.execution = executionPipeline{
		coreContext: core, protocol: protocol, checkpoints: &r.checkpoints, reader: &r.reader,
		executor: r.Executor, store: r.Store, changeRecorder: r.ChangeRecorder, observeExecution: r.ObserveExecution,
		earlierResults: r.EarlierResults, publisher: &r.publisher, systemOps: &r.systemOps,
		loggedDigest:      logged,
		minCheckpointOp:   max(min(r.EarlierResults.Op, protocol.GetHead().Op), logged.op),
		requestCheckpoint: r.builder.requestCheckpoint,
	}
	r.publisher = resultPublisher{
		coreContext: core, protocol: protocol, comparison: &r.comparison,
		changeRecorder: r.ChangeRecorder, recordResults: r.RecordResults, observeResults: r.ObserveResults,
		recorded: r.EarlierResults, replayCheckOp: r.execution.minCheckpointOp, minRecordOp: r.getMinRecordOp(),
		awaitsLoggedDigest: r.builder.logsAllResults,
		sendResult: func(result executor.ResultPack, readyTime time.Duration) {
			r.builder.finishPack(result.ID, readyTime)
			r.forwarder.sendResult(result.ID.Gateway, result.Bytes, 0)
		},
	}
	r.stateReader = stateReader{
		coreContext: core, protocol: protocol, execution: &r.execution, comparison: &r.comparison,
	}
	r.transfer = stateTransfer{
		coreContext: core, protocol: protocol, execution: &r.execution, reader: &r.reader,
		checkpoints: &r.checkpoints, random: r.Random, requestReload: r.execution.suspendExecution,
		uncompared: uncomparedLogs{directory: r.Storage},
	}
	r.transferSource = stateTransferSource{
		coreContext: core, protocol: protocol, checkpoints: &r.checkpoints, reader: &r.reader,
	}
}

// readDiskState reads the prepares that are not known to be committed.
func (r *Replica) readDiskState(recovered *storage.Recovered) (vsr.DiskState, error) {
	disk := vsr.DiskState{Metadata: recovered.Metadata}
	if recovered.Checkpoint != nil {
		disk.Committed = recovered.Checkpoint.Head
	}
	if len(recovered.Headers) == 0 {
		return disk, nil
	}
	firstOp, headOp := recovered.Headers[0].Op, recovered.Headers[len(recovered.Headers)-1].Op
	commit := disk.Committed.Op
	for _, header := range recovered.Headers {
		commit = max(commit, header.Commit)
	}
	if commit >= firstOp {
		disk.Committed = recovered.Headers[commit-firstOp]
	}
	for op := commit + 1; op <= headOp; {
		prepares, err := r.Storage.Log.Read(op, headOp, replayReadBytes)
		if err != nil {
			return disk, wrapReadError(op, err)
		}
		disk.Suffix = append(disk.Suffix, prepares...)
		op += uint64(len(prepares))
	}
	return disk, nil
}

// wrapReadError describes the failure to read an op that the replica needs from its own log.
func wrapReadError(op uint64, err error) error {
	if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrNotRetained) {
		return fmt.Errorf("%w: read op %d: %w", ErrReopen, op, err)
	}
	return fmt.Errorf("read op %d: %w", op, err)
}

// reachesWatermark reports whether the disk holds all that the replica has announced in the
// generation of the watermark. The view and the log are compared separately: an old disk can have a
// higher view and a shorter log. A disk of a later generation may be an old copy from another machine.
func reachesWatermark(recovered *storage.Recovered, watermark storage.Watermark, replicaIndex int) bool {
	metadata := recovered.Metadata
	if metadata.View < watermark.View || storage.GetForkID(metadata.HistoryID) != watermark.ForkID {
		return false
	}
	if metadata.Generations[replicaIndex] != watermark.Generations[replicaIndex] ||
		!metadata.Generations.Covers(&watermark.Generations) {
		return false
	}
	return reachesPosition(recovered,
		wire.Position{View: watermark.LogView, Op: watermark.Op, Checksum: watermark.Checksum})
}

// reachesPosition reports whether the disk is undamaged, and holds the prepare at position or a checkpoint after it.
func reachesPosition(recovered *storage.Recovered, position wire.Position) bool {
	if !recovered.Metadata.WasVerified || recovered.Metadata.LostOp != 0 {
		return false
	}
	var checkpointOp uint64
	if recovered.Checkpoint != nil {
		checkpointOp = recovered.Checkpoint.Head.Op
	}
	if position.Op <= checkpointOp {
		return true
	}
	index := position.Op - checkpointOp - 1
	return index < uint64(len(recovered.Headers)) && recovered.Headers[index].Checksum == position.Checksum
}

// storeTimeEstimate lets the next process on this machine measure its outage with the monotonic clock.
func (r *Replica) storeTimeEstimate() { r.Watermark.StoreTimeEstimate(r.protocol.ExportTimeEstimate()) }
