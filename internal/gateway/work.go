package gateway

import (
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog"
)

// Requests of equal size can differ a thousandfold in their execution time. Options.Admission estimates that as their
// weight. The cost of a request, which the scheduler counts, is its weight plus the work outside the state machine.
const (
	// maxRequestWeight keeps the sums of weights from overflowing.
	maxRequestWeight = 1 << 20
	// requestBaseCost applies to a request of a Client, and submissionBaseCost to one that has arrived over HTTP.
	requestBaseCost    = 32
	submissionBaseCost = 256

	// A connection is light while its requests cost at most one unit per lightCostInterval, beyond a burst of
	// lightBurstCost. That is about 300 typical requests per second.
	lightCostInterval = 32 * time.Microsecond
	lightBurstCost    = 2048
	// maxFlowDebt is the longest time after which an idle connection is light again.
	maxFlowDebt = 500 * time.Millisecond
	// bulkTimeout is for how long a request in laneBulk makes its connection count as busy in a wire.TrafficMix.
	bulkTimeout = 5 * time.Second
	// maxLightPipelineCost bounds the unanswered requests of a light connection that has more than one.
	maxLightPipelineCost = 512
)

// Flow tracks the recent cost of one connection's submissions. Its zero value is ready for concurrent use.
type Flow struct{ debtEndTime atomic.Int64 }

// chargeFlow adds cost to a leaky bucket that is empty at debtEndTime. latency extends its burst.
func chargeFlow(debtEndTime, now, latency time.Duration, cost int32) (newDebtEndTime time.Duration, isLight bool) {
	debt := max(debtEndTime-now, 0) + time.Duration(cost)*lightCostInterval
	return now + min(debt, maxFlowDebt), debt <= min(lightBurstCost*lightCostInterval+latency, maxFlowDebt)
}

// addCost takes a nil Flow for a new connection.
func (f *Flow) addCost(now time.Duration, cost int32) (isLight bool) {
	if f == nil {
		return cost <= lightBurstCost
	}
	debtEndTime, isLight := chargeFlow(time.Duration(f.debtEndTime.Load()), now, 0, cost)
	f.debtEndTime.Store(int64(debtEndTime))
	return isLight
}

// predictionTimeout leaves the primary time to execute a request and to report its hint, even after a view change.
const predictionTimeout = 15 * time.Second

// predictedHint has the recent results of packlog.Admission.PredictHint. It is safe for concurrent use.
type predictedHint struct{ current atomic.Pointer[prediction] }

type prediction struct {
	bits    uint64
	endTime time.Duration
}

func (p *prediction) getBits(now time.Duration) uint64 {
	if p == nil || now >= p.endTime {
		return 0
	}
	return p.bits
}

func (h *predictedHint) getBits(now time.Duration) uint64 { return h.current.Load().getBits(now) }

func (h *predictedHint) addBits(now time.Duration, bits uint64) {
	for isStored := bits == 0; !isStored; {
		previous := h.current.Load()
		next := &prediction{previous.getBits(now) | bits, now + predictionTimeout}
		isStored = h.current.CompareAndSwap(previous, next)
	}
}

// computeRequestWeight is called once per request, because a packlog.HintWeigher has state.
func (g *Gateway) computeRequestWeight(events []byte, isPrivileged bool) int32 {
	admission := &g.options.Admission
	weight := int32(len(events) / packlog.EventSize)
	if admission.ComputeWeight != nil {
		weight = admission.ComputeWeight(events)
	}
	if admission.ComputeScanWeight != nil {
		weight = max(weight, admission.ComputeScanWeight(events))
	}
	if isPrivileged && admission.PredictHint != nil {
		g.uplink.predictedHint.addBits(g.now, admission.PredictHint(events))
	}
	hint := g.uplink.weightHint.Load() | g.uplink.predictedHint.getBits(g.now)
	if hint != 0 && g.weighWithHint != nil {
		weight = max(weight, g.weighWithHint(g.now, hint, events))
	}
	return min(max(weight, 0), maxRequestWeight)
}

func (g *Gateway) isUrgent(events []byte) bool {
	return g.options.Admission.IsUrgent != nil && len(events) > 0 && g.options.Admission.IsUrgent(events)
}
