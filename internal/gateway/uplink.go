package gateway

import (
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Uplink is the side of a gateway that faces the replicas. It merges the batch groups of all cores of a process
// into one stream of packs, so the message rate at the replicas does not depend on the number of cores.
//
// One thread calls its methods. The cores may run on other threads.
type Uplink struct {
	options    Options
	now        time.Duration
	statistics Statistics
	frame      []byte // scratch buffer for outgoing frames
	cores      []*Gateway

	packer  packer
	pacer   packPacer
	decoder multibatch.ResultDecoder
	// primaryTiming belongs to the next result.
	primaryTiming wire.PackTiming
	peakLatency   peakLatency

	// replicas and primaryIndex use the wire.GetSlot of each replica.
	replicas     [wire.MaxMemberCount]replicaState
	primaryIndex int
	forwarding   forwardingState
	// historyID is that of the first route to a primary, or nil. The cores read it too.
	historyID atomic.Pointer[wire.HistoryID]

	nextMaintenanceTime time.Duration

	// The cores use only the following fields.
	inbox    groupChannel
	hasRoute atomic.Bool
	// primaryContactTime is when a primary was last heard while packs were reaching it.
	primaryContactTime atomic.Int64
	// loggedTime is the last positive wire.GatewayStatus.LoggedTime on the route, or 0.
	loggedTime atomic.Int64
	// isExclusive is the last wire.GatewayStatus.IsExclusive on the route.
	isExclusive atomic.Bool
	// weightHint is the last wire.GatewayStatus.WeightHint on the route.
	weightHint    atomic.Uint64
	predictedHint predictedHint
	// isLogFull is the last wire.GatewayStatus.IsLogFull on the route.
	isLogFull atomic.Bool
	// tcpStandbyCount counts the standby connections of all cores that hold a descriptor.
	tcpStandbyCount atomic.Int64
	// recentLatency covers the recent and the unanswered packs, so that an idle core knows of a slow cluster too.
	recentLatency atomic.Int64
	usage         usageTable
	handlers      handlerLoad
	// nextSlowRequestTime is the earliest time of the next Options.ReportSlowRequest.
	nextSlowRequestTime atomic.Int64
}

// NewUplink returns an uplink without cores or links. A core calls wake, from its own thread, to request a
// PollWithUplink.
func NewUplink(options Options, now time.Duration, wake func()) (*Uplink, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	u := &Uplink{options: options, now: now, primaryIndex: noPrimary}
	u.inbox.wake = wake
	u.usage = usageTable{
		usages: map[uint32]*credentialUsage{}, series: map[string]CredentialCounts{}, currentCosts: map[string]uint64{},
	}
	u.primaryContactTime.Store(int64(now))
	u.packer.builder = multibatch.NewPackBuilder(options.MaxPackSize)
	u.packer.nextSequence = 1
	return u, nil
}

// poll sends the packs that are due and enforces the timeouts. It returns the time at which it must be called again.
func (u *Uplink) poll(now time.Duration) (deadline time.Duration) {
	u.now = now
	if now >= u.nextMaintenanceTime {
		u.nextMaintenanceTime = now + u.options.MaintenanceInterval
		u.checkReplicas()
	}
	for _, group := range u.inbox.receiveGroups() {
		u.packGroup(group)
	}
	u.publishRecentLatency()
	// Groups that arrive before the next pack is due need no wake-up.
	deadline = u.sendPacks()
	if deadline == noDeadline {
		deadline = u.inbox.requestWake(now)
	}
	return min(deadline, u.nextMaintenanceTime)
}

func (u *Uplink) publishRecentLatency() {
	latency := u.peakLatency.getLatency(u.now)
	if packs := u.packer.packs.GetItems(); len(packs) > 0 {
		latency = max(latency, u.now-packs[0].groups[0].openTime)
	}
	u.recentLatency.Store(int64(latency))
}

func (u *Uplink) setPrimaryIndex(index int) {
	u.primaryIndex = index
	u.hasRoute.Store(index != noPrimary)
}

// HasPrimary reports whether a primary is reachable. It is safe to call from any thread.
func (u *Uplink) HasPrimary(now time.Duration) bool { return u.getPrimaryOutage(now) == 0 }

// getPrimaryOutage returns the time since the last contact with a primary, or 0 if one is reachable. It is safe to
// call from any thread.
func (u *Uplink) getPrimaryOutage(now time.Duration) time.Duration {
	silence := now - time.Duration(u.primaryContactTime.Load())
	if u.hasRoute.Load() && silence < u.options.ReplicaSilenceTimeout {
		return 0
	}
	return max(silence, 1)
}
