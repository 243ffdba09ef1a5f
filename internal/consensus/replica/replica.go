// Package replica joins the replication protocol, storage and execution. Like the protocol, it has
// no I/O, clock, goroutine or global randomness: the server and the simulator give it an Environment.
package replica

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// gatewayHeartbeatTicks is the longest time without a status message to each gateway.
const gatewayHeartbeatTicks = 5

// expectedBytesPerSession is what a client logs in half a minute of an on-sale.
const expectedBytesPerSession = 64 << 10

var (
	// ErrReopen marks a failure that a new Replica on the same storage repairs from its peers.
	ErrReopen = errors.New("the replica's own data is damaged")
	// ErrDiverged means that the state differs from that of the other replicas at the same op.
	ErrDiverged = errors.New("the state has diverged")
)

// Replica is one replica of the reservation log. One thread calls its methods and the callbacks of
// Environment.Submit, and calls ProcessPendingWork after each series of those calls.
type Replica struct {
	Config
	environment Environment
	protocol    *vsr.Replica
	tick        int
	failure     error

	gateways   gatewayTable
	forwarding forwardingState
	queue      packQueue
	// fanOutMasks holds the wire.PackMessage.FanOutMask of each pack of the prepare that is being sent.
	fanOutMasks      []uint8
	stateReads       []*stateRead
	runningReadCount int
	// laggingMask has a bit for each backup that is far behind and that no commit needs.
	laggingMask uint8
	copies      copyCache
	outlines    []*pendingPrepare
	spool       spoolState

	// primaryTransferView is the last view that this replica has decided to end as its primary.
	primaryTransferView uint64
	// loggedView is the last view that logViewChange has reported.
	loggedView uint64
	// announcedCommit is the last commit that announceCommit has handled.
	announcedCommit uint64
	// loggedConflictMask has bit i set if logCommitConflicts has named replica i.
	loggedConflictMask uint8

	disk        diskState
	execution   executionState
	checkpoints checkpointState
	// transfer is nil unless the replica is fetching a checkpoint.
	transfer          *stateTransfer
	transferRetryTick int
	// leases holds, for each peer, the checkpoint that it is fetching.
	leases [wire.MaxReplicaCount]checkpointLease

	// status holds the counters; GetStatus adds the rest.
	status Status
}

// HandlePeerMessage takes a message from a peer, and keeps its slices.
func (r *Replica) HandlePeerMessage(message *wire.PeerMessage) {
	isAccepted := r.deliverMessage(message)
	r.reportLostVerification()
	if !isAccepted {
		return
	}
	if err := r.checkPeerRules(message); err != nil {
		r.fail(err)
		return
	}
	switch message.Type {
	case wire.PeerCompactPrepare:
		r.handleCompactPrepare(message)
	case wire.PeerRequestPacks:
		r.handleRequestPacks(message)
	case wire.PeerPacks:
		r.handlePacks(message)
	case wire.PeerRequestManifest:
		r.handleRequestManifest(message)
	case wire.PeerManifest:
		r.handleManifest(message)
	case wire.PeerRequestChunks:
		r.handleRequestChunks(message)
	case wire.PeerChunks:
		r.handleChunks(message)
	case wire.PeerForwardedPack, wire.PeerForwardedResult:
		r.handleForwardedMessage(message)
	case wire.PeerHeartbeat:
		r.handleDeliveryProgress(message)
	default:
	}
	r.assembleCompactPrepares()
}

// GetIncarnation returns the wire.ReplicaState.Incarnation of this replica.
func (r *Replica) GetIncarnation() uint64 { return r.protocol.GetIncarnation() }

// GetPeerIncarnation returns that of the last message that a peer sent, or 0, and whether the peer is live.
func (r *Replica) GetPeerIncarnation(index int) (incarnation uint64, isLive bool) {
	state, isLive := r.protocol.GetPeerState(index)
	return state.Incarnation, isLive
}

// HandlePeerConnect reports that messages to a peer can now arrive.
func (r *Replica) HandlePeerConnect(index int) { r.protocol.HandleConnect(index) }

// HandlePeerDisconnect reports that a peer has closed a link.
func (r *Replica) HandlePeerDisconnect(index int) { r.protocol.HandleDisconnect(index) }

// Tick is called every vsr.TickInterval.
func (r *Replica) Tick() {
	r.tick++
	r.protocol.Tick()
	r.updateLaggingMask()
	r.updateForwarding()
	if r.tick%gatewayHeartbeatTicks == 0 {
		r.broadcastGatewayStatus()
	}
	r.retryWriteOnFullDisk()
	r.expireLeases()
	r.releaseLog()
	r.Storage.Log.SetExpectedBytes(int64(r.execution.statistics.SessionCount) * expectedBytesPerSession)
	r.Storage.Log.MarkCommitted(r.protocol.GetCommittedHeader().GetPosition())
	r.checkpointForSpace()
	r.expireTransferRequests()
	r.compareStateHashes()
	r.logHistoryWait()
	r.logCommitConflicts()
}

// ProcessPendingWork acts on everything that happened since its last call.
func (r *Replica) ProcessPendingWork() {
	if r.failure != nil {
		return
	}
	if r.disk.spaceError != nil {
		r.protocol.StepDown()
	}
	r.assembleCompactPrepares()
	r.continueSpool()
	r.publishCommitted()
	r.continuePrimaryTransfer()
	r.preparePacks()
	r.protocol.ProcessPendingWork()
	r.logViewChange()
	r.announceCommit()
	r.announceRole()
	r.executePrepares()
	r.checkpoints.isExecutionBehind.Store(r.execution.workerCount > 1)
	r.advanceStateReads()
	r.reloadState()
	r.rewriteDamagedChunks()
}

// TrustDisk records that the operator vouches for this replica's disk.
func (r *Replica) TrustDisk() { r.protocol.TrustDisk() }

// CorrectTime sets calendar time to the wall clocks of a majority. It reports false, and has no effect, on a backup.
func (r *Replica) CorrectTime() bool {
	r.protocol.CorrectCalendarTime()
	return r.protocol.IsServing()
}

// GetCommittedRange returns the ops that the log on disk holds and will never replace.
func (r *Replica) GetCommittedRange() (firstOp, lastOp uint64) {
	return max(r.Storage.Log.GetOldestOp(), r.disk.unreadableOp+1),
		min(r.protocol.GetCommit(), r.protocol.GetDurableOp())
}

// GetFailure returns the error that has stopped the replica, which must then be discarded, or nil.
func (r *Replica) GetFailure() error { return r.failure }

func (r *Replica) fail(err error) {
	if r.failure == nil {
		r.failure = err
	}
}

// submit is Environment.Submit, except that a failed replica ignores completions.
func (r *Replica) submit(done func(), stages ...Stage) {
	r.environment.Submit(func() {
		if r.failure == nil {
			done()
		}
	}, stages...)
}

func (r *Replica) getMonotonicTime() time.Duration {
	monotonic, _ := r.environment.GetTime()
	return monotonic
}
