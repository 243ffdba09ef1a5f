package vsr

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Repair moves the log towards the latest log of any live peer. Committed ranges come from several
// peers at once, so a replica catches up even when the load nearly fills the link from the primary.

const (
	// maxRepairRequestCount bounds the requests in flight.
	maxRepairRequestCount = 8
	// A request counts as lost once maxOvertakenCount later ones are answered. getMaxRequestedOp allows twice that
	// many requests after matchOp, so one that is lost or on a slow link stalls no other.
	maxOvertakenCount = 2 * maxRepairRequestCount
	// maxRepairOpCount bounds the ops in one request.
	maxRepairOpCount = 1024
	// repairDelayTicks is how long a peer may be ahead before its prepares count as lost. Heartbeats
	// overtake prepares, so some lead is normal.
	repairDelayTicks = 3
	// streamTimeoutTicks is the silence after which the primary's live prepares are no longer expected.
	streamTimeoutTicks = 10
	// maxRepairBackoffExponent bounds repairState.backoffExponent, which falls by one after backoffDecayFactor times
	// Limits.RepairTicks without a late response.
	maxRepairBackoffExponent = 4
	backoffDecayFactor       = 30
)

type repairState struct {
	// matchOp is the last op that is assumed to be in the later log. It lies between commit and head.
	matchOp       uint64
	buffer        map[uint64]bufferedPrepare
	bufferedBytes int
	requests      []repairRequest
	// expiredRequests have been given up since the last response.
	expiredRequests []repairRequest
	// opCount is the estimated number of ops that fill one response.
	opCount uint64
	// isActive is set from the detection of a gap until nothing is left to request.
	isActive bool
	// progressTick is when the log last grew, or no responsive peer had a later log.
	progressTick int
	// streamOp is the next live prepare, which is expected until streamDeadlineTick.
	streamOp           uint64
	streamDeadlineTick int
	spoolStart         SpoolStart
	// retryTicks holds, for each peer, the tick before which it is not asked again.
	retryTicks [wire.MaxMemberCount]int
	transfers  transferHistory
	// Each step of backoffExponent doubles the timeouts and halves the requests in flight, because a repeated request
	// only lengthens the queue of a slow link. backoffTick is when it last changed.
	backoffExponent, backoffTick int
	// hasExpiredRequest is set from the timeout of a request until a late response shows that it was not lost.
	hasExpiredRequest bool
}

type repairRequest struct {
	nonce       uint64
	source      int
	incarnation uint64
	first, last uint64
	// The timeout runs from tick, which a backoff moves beyond sendTick.
	sendTick, tick int
	overtakenCount int
	// retryCount counts the expiredRequests that this one repeats. Each doubles its timeout.
	retryCount int
}

func newRepairState(headOp uint64) repairState {
	return repairState{matchOp: headOp, buffer: map[uint64]bufferedPrepare{}, opCount: 16}
}

// getMaxRequestedOp returns the last op that is worth requesting now.
func (s *repairState) getMaxRequestedOp() uint64 { return s.matchOp + 2*maxOvertakenCount*s.opCount }

// ExpectPrepare reports that the prepares from op on are in transit from the primary, and excludes them from repair
// for streamTimeoutTicks. Under load some peer is always ahead, so repair would otherwise fetch every prepare again.
func (r *Replica) ExpectPrepare(op uint64) {
	r.repair.streamOp, r.repair.streamDeadlineTick = op, r.tick+streamTimeoutTicks<<r.repair.backoffExponent
}

// StartRepair fetches what the log lacks now, without waiting for it to arrive by itself. The
// prepares up to lostOp are no longer in transit, whatever ExpectPrepare has reported.
func (r *Replica) StartRepair(lostOp uint64) {
	r.repair.isActive, r.repair.streamOp = true, max(r.repair.streamOp, lostOp+1)
}

func (r *Replica) continueRepair() {
	if r.IsPrimary() {
		return
	}
	r.appendBufferedPrepares()
	repair := &r.repair
	latest := r.findLatestLog()
	if latest == (wire.Position{}) {
		repair.isActive, repair.progressTick, repair.transfers = false, r.tick, transferHistory{startTick: r.tick}
		if len(repair.buffer) > 0 {
			repair.discardBuffered(func(op uint64) bool { return op <= repair.matchOp })
		}
		return
	}
	if r.status != wire.StatusNormal || len(repair.buffer) > 0 || r.tick-repair.progressTick >= repairDelayTicks {
		repair.isActive = true
	}
	if !repair.isActive {
		return
	}
	if replacesRepair := r.continueStateTransfer(latest); replacesRepair {
		return
	}
	// The local log is before latest, so it cannot contain the prepare at latest.Op.
	repair.matchOp = min(repair.matchOp, latest.Op-1)
	r.requestMissingRanges(latest)
	if len(repair.requests) == 0 {
		repair.isActive = false
	}
}

// findLatestLog returns the latest log among the responsive peers that is later than the local one, or zero.
func (r *Replica) findLatestLog() wire.Position {
	var latest wire.Position
	head := r.log.getHead().GetPosition()
	for _, peer := range r.iterateResponsivePeers {
		candidate := peer.state.Head
		if head.IsBefore(candidate) && latest.IsBefore(candidate) && candidate.Op > r.commit {
			latest = candidate
		}
	}
	return latest
}

func (r *Replica) requestMissingRanges(latest wire.Position) {
	repair := &r.repair
	if r.log.getUnsyncedBytes() >= r.Limits.UnsyncedBytes {
		return
	}
	endOp := latest.Op + 1
	if r.status == wire.StatusNormal && r.tick < repair.streamDeadlineTick {
		endOp = min(endOp, repair.streamOp)
	}
	if repair.spoolStart.Op != 0 {
		endOp = min(endOp, repair.spoolStart.Op)
	}
	lastOp := repair.getMaxRequestedOp()
	if repair.bufferedBytes+r.Limits.RepairResponseBytes > r.Limits.RepairBufferBytes {
		lastOp = min(lastOp, repair.matchOp+repair.opCount)
	}
	maxRequestCount := repair.getMaxRequestCount()
	for op := repair.matchOp + 1; op <= lastOp && op < endOp && len(repair.requests) < maxRequestCount; op++ {
		index := slices.IndexFunc(repair.requests, func(request repairRequest) bool {
			return request.first <= op && op <= request.last
		})
		if index >= 0 {
			op = repair.requests[index].last
			continue
		}
		if !repair.isMissing(op) {
			continue
		}
		request := repairRequest{nonce: drawNonzero(r.Random), first: op, last: op, sendTick: r.tick, tick: r.tick}
		for request.last+1 < min(endOp, op+repair.opCount) && repair.isMissing(request.last+1) {
			request.last++
		}
		request.source = r.selectRepairSource(request, latest)
		if request.source < 0 {
			return
		}
		request.incarnation, request.retryCount = r.peers[request.source].state.Incarnation, repair.countRetries(op)
		repair.requests = append(repair.requests, request)
		message := r.NewMessage(wire.PeerRequestPrepares)
		message.Nonce, message.First, message.Last = request.nonce, request.first, request.last
		r.host.Send(request.source, message)
		op = request.last
	}
}

// isMissing reports whether op is neither buffered nor the start of a request in flight.
func (s *repairState) isMissing(op uint64) bool {
	_, isBuffered := s.buffer[op]
	return !isBuffered && !slices.ContainsFunc(s.requests, func(request repairRequest) bool {
		return request.first == op
	})
}

// canServeOp reports whether a peer retains op as the latest log has it.
func (r *Replica) canServeOp(state *wire.ReplicaState, op uint64, latest wire.Position) bool {
	return state.OldestOp <= op && (state.Commit >= op ||
		state.Head.View == latest.View && state.Head.Op >= op && r.log.getHead().GetPosition().IsBefore(state.Head))
}

// selectRepairSource returns the least loaded peer that can serve the first op of the request, or -1.
func (r *Replica) selectRepairSource(request repairRequest, latest wire.Position) int {
	source, lowestLoad := -1, 0
	for index, peer := range r.iterateResponsivePeers {
		if !r.canServeOp(&peer.state, request.first, latest) || r.tick < r.repair.retryTicks[index] {
			continue
		}
		load := 0
		if index == r.GetPrimaryIndex() {
			load++
		}
		if failuredetector.IsClearlySlower(peer.state.LatencyEstimate, r.GetLatencyEstimate()) {
			load += 2 * maxRepairRequestCount
		}
		if !r.isInOwnRegion(index) {
			load += 4 * maxRepairRequestCount
		}
		for _, other := range r.repair.requests {
			if other.source == index {
				load += 2
			}
		}
		if source < 0 || load < lowestLoad {
			source, lowestLoad = index, load
		}
	}
	return source
}

func (r *Replica) handleRepairResponse(message *wire.PeerMessage) {
	repair := &r.repair
	r.recordRepairResponse(message)
	size := 0
	for _, prepare := range message.Prepares {
		size += len(prepare.Bytes)
	}
	if size > 0 {
		// A margin keeps most responses below the limit, where they leave no hole to request again.
		estimate := uint64(len(message.Prepares) * r.Limits.RepairResponseBytes / size * 3 / 4)
		repair.opCount = min(max(estimate, 1), 2*repair.opCount, maxRepairOpCount)
	}
	r.statistics.RepairedPrepareCount += uint64(len(message.Prepares))
	previousMatchOp := repair.matchOp
	r.receivePrepares(message)
	if size == 0 || message.Prepares[0].Op == previousMatchOp+1 && repair.matchOp == previousMatchOp {
		repair.retryTicks[message.Sender] = r.tick + 1 // An immediate retry would get the same response.
	}
}

func (r *Replica) handleRequestPrepares(request *wire.PeerMessage) {
	respond := func(prepares []*wire.Prepare) {
		response := r.NewMessage(wire.PeerRepairResponse)
		response.Nonce, response.Prepares = request.Nonce, prepares
		r.host.Send(int(request.Sender), response)
	}
	first, last := request.First, min(request.Last, request.First+maxRepairOpCount-1)
	if first > 0 && first <= min(last, r.log.base.Op) {
		r.host.ReadLog(first, min(last, r.log.base.Op), r.Limits.RepairResponseBytes, respond)
		return
	}
	var prepares []*wire.Prepare
	for op, size := first, 0; op <= last; op++ {
		prepare := r.log.getPrepare(op)
		if prepare == nil || size > 0 && size+len(prepare.Bytes) > r.Limits.RepairResponseBytes {
			break
		}
		prepares = append(prepares, prepare)
		size += len(prepare.Bytes)
	}
	respond(prepares)
}
