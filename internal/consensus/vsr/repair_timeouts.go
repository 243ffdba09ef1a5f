package vsr

import (
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// On a congested link the responses delay each other and the heartbeats of their source, and each repeated request
// lengthens that queue. So after a timeout only one request is repeated, and the next response shows whether the others
// were lost or are queued.

// maxRepairRetryCount bounds repairRequest.retryCount.
const maxRepairRetryCount = 2

// countRetries returns the retryCount of a request from op on.
func (s *repairState) countRetries(op uint64) (count int) {
	for _, expired := range s.expiredRequests {
		if expired.first <= op && op <= expired.last {
			count = max(count, min(expired.retryCount+1, maxRepairRetryCount))
		}
	}
	return count
}

func (s *repairState) getMaxRequestCount() int {
	if len(s.expiredRequests) > 0 {
		return 1
	}
	return max(maxRepairRequestCount>>s.backoffExponent, 1)
}

// recordRepairResponse removes the request of response, and adapts the timeouts to its delay.
func (r *Replica) recordRepairResponse(response *wire.PeerMessage) {
	repair := &r.repair
	isAnswered := func(request repairRequest) bool { return request.nonce == response.Nonce }
	isLate := !slices.ContainsFunc(repair.requests, isAnswered)
	if isLate && repair.hasExpiredRequest {
		repair.backoffExponent = min(repair.backoffExponent+1, maxRepairBackoffExponent)
		repair.backoffTick, repair.hasExpiredRequest = r.tick, false
	}
	if slices.ContainsFunc(repair.expiredRequests, isAnswered) {
		repair.requests = slices.Concat(repair.expiredRequests, repair.requests)
	}
	if index := slices.IndexFunc(repair.requests, isAnswered); index >= 0 {
		switch delayTicks := r.tick - repair.requests[index].sendTick; {
		case delayTicks >= r.Limits.RepairTicks:
			exponent := min(bits.Len(uint(delayTicks/r.Limits.RepairTicks)), maxRepairBackoffExponent)
			repair.backoffExponent, repair.backoffTick = max(repair.backoffExponent, exponent), r.tick
		case delayTicks < r.Limits.RepairTicks/maxRepairRequestCount && repair.backoffExponent > 1:
			repair.backoffExponent-- // The source had paused, and the link is fast.
		}
		repair.removeAnswered(index)
		repair.expiredRequests = nil
	}
	if repair.backoffExponent > 0 && len(response.Prepares) > 0 {
		for index := range repair.requests {
			repair.requests[index].tick = r.tick // Its response may be queued behind this one.
		}
	}
}

// removeAnswered removes the request at index, and the earlier ones that now count as lost.
func (s *repairState) removeAnswered(index int) {
	for earlier := range index {
		s.requests[earlier].overtakenCount++
	}
	s.requests = slices.DeleteFunc(slices.Delete(s.requests, index, index+1), func(request repairRequest) bool {
		return request.overtakenCount >= maxOvertakenCount
	})
}

// expireRepairRequests gives up the requests whose source has failed or not answered.
func (r *Replica) expireRepairRequests() {
	repair := &r.repair
	isCommitted := func(request repairRequest) bool { return request.last <= r.commit }
	repair.requests = slices.DeleteFunc(repair.requests, func(request repairRequest) bool {
		isOverdue := r.tick-request.tick > r.Limits.RepairTicks<<max(repair.backoffExponent, request.retryCount)
		if isOverdue {
			repair.hasExpiredRequest = true
			repair.retryTicks[request.source] = r.tick + r.Limits.RetryTicks
		}
		isExpired := isOverdue || r.hasRepairSourceFailed(request)
		if isExpired && len(repair.expiredRequests) < maxOvertakenCount {
			repair.expiredRequests = append(repair.expiredRequests, request)
		}
		return isExpired || isCommitted(request)
	})
	repair.expiredRequests = slices.DeleteFunc(repair.expiredRequests, isCommitted)
	if r.tick-repair.backoffTick > backoffDecayFactor*r.Limits.RepairTicks {
		repair.backoffExponent, repair.backoffTick = max(repair.backoffExponent-1, 0), r.tick
	}
	if r.tick%r.Limits.RepairTicks == 0 {
		repair.discardBuffered(func(op uint64) bool { return op <= r.commit })
	}
}

// hasRepairSourceFailed reports whether request is repeated before its timeout. The silence of its source counts only
// for a first request, while no response has been late.
func (r *Replica) hasRepairSourceFailed(request repairRequest) bool {
	health := r.detector.GetHealth(request.source)
	return health == failuredetector.Disconnected || r.peers[request.source].state.Incarnation != request.incarnation ||
		health != failuredetector.Responsive && r.repair.backoffExponent == 0 && request.retryCount == 0
}

// expireRequestsOfOldView keeps a lost response from delaying the first commit of a view by Limits.RepairTicks. After
// a late response the requests stay, so repeated view changes do not lengthen the queue of a slow link.
func (s *repairState) expireRequestsOfOldView() {
	if len(s.requests) > 0 && s.backoffExponent == 0 {
		s.requests, s.hasExpiredRequest = nil, true
	}
}
