package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

const (
	// usageInterval is how often a core publishes its counts and removes stale waiters.
	usageInterval = 200 * time.Millisecond
	// Statistics.HeaviestCredentials covers the current and the previous usagePeriod.
	usagePeriod             = 2 * time.Second
	heaviestCredentialCount = 3

	// The first freeSeriesCount credentials get their own counters. Up to maxSeriesCount, others get them with a
	// refusal or with minSeriesCost in one usagePeriod, so that many kiosks cannot displace a flood.
	freeSeriesCount = 16
	maxSeriesCount  = 64
	minSeriesCost   = 100_000
	// OtherCredentialsName stands for all that lack their own counters. It is no valid name of a credential.
	OtherCredentialsName = "(other)"
)

// CredentialCounts counts the requests of one credential.
type CredentialCounts struct {
	RequestCount uint64 `json:"request_count"`
	Cost         uint64 `json:"cost"`
	RefusalCount uint64 `json:"refusal_count"`
	// WaitSeconds is the total time for which the requests have waited for a turn.
	WaitSeconds float64 `json:"wait_seconds"`
}

func addCounts(a, b CredentialCounts) CredentialCounts {
	return CredentialCounts{
		a.RequestCount + b.RequestCount, a.Cost + b.Cost, a.RefusalCount + b.RefusalCount,
		a.WaitSeconds + b.WaitSeconds,
	}
}

// CredentialLoad is a credential's part of the cost of a gateway's recent requests.
type CredentialLoad struct {
	Name         string  `json:"name"`
	CostFraction float64 `json:"cost_fraction"`
}

// credentialUsage is the state of one credential that the cores share.
type credentialUsage struct {
	id              uint32
	name            string
	rateDebtEndTime atomic.Int64
	rateRefusal     atomic.Pointer[rateRefusal]
	// borrowedDebtEndTime is rateDebtEndTime for the batches with Sender.MayBorrowRate.
	borrowedDebtEndTime atomic.Int64
}

// usageTable has the credentials that have used the process. It is safe for concurrent use.
type usageTable struct {
	mutex  sync.Mutex
	usages map[uint32]*credentialUsage
	// The keys of the other maps are names.
	series                      map[string]CredentialCounts
	currentCosts, previousCosts map[string]uint64
	period                      time.Duration
}

func (t *usageTable) getUsage(principal *credentials.Principal) *credentialUsage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := cmp.Or(principal.Name, OtherCredentialsName)
	if usage := t.usages[principal.ID]; usage == nil || principal.ID != 0 && usage.name != name {
		t.usages[principal.ID] = &credentialUsage{id: principal.ID, name: name}
	}
	return t.usages[principal.ID]
}

func (t *usageTable) advancePeriod(now time.Duration) {
	period := now / usagePeriod
	if period > t.period+1 {
		t.currentCosts = nil
	}
	if period > t.period {
		t.period, t.previousCosts, t.currentCosts = period, t.currentCosts, map[string]uint64{}
	}
}

func (t *usageTable) takeCounts(now time.Duration, shares []*share) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advancePeriod(now)
	for _, share := range shares {
		if share.counts != (CredentialCounts{}) {
			t.addUsage(share.usage.name, share.counts)
			share.counts = CredentialCounts{}
		}
	}
}

// addUsage needs t.mutex.
func (t *usageTable) addUsage(name string, counts CredentialCounts) {
	t.currentCosts[name] += counts.Cost
	seriesLimit := freeSeriesCount
	if counts.RefusalCount > 0 || t.currentCosts[name] >= minSeriesCost {
		seriesLimit = maxSeriesCount
	}
	if _, hasSeries := t.series[name]; !hasSeries && len(t.series) >= seriesLimit {
		name = OtherCredentialsName
	}
	t.series[name] = addCounts(t.series[name], counts)
}

// findHeaviest needs t.mutex.
func (t *usageTable) findHeaviest() (loads []CredentialLoad) {
	var totalCost float64
	addLoad := func(name string, cost uint64) {
		totalCost += float64(cost)
		index := len(loads)
		for index > 0 && loads[index-1].CostFraction < float64(cost) {
			index--
		}
		if cost > 0 && index < heaviestCredentialCount {
			loads = slices.Insert(loads[:min(len(loads), heaviestCredentialCount-1)], index,
				CredentialLoad{name, float64(cost)})
		}
	}
	for name, cost := range t.currentCosts {
		addLoad(name, cost+t.previousCosts[name])
	}
	for name, cost := range t.previousCosts {
		if _, isCurrent := t.currentCosts[name]; !isCurrent {
			addLoad(name, cost)
		}
	}
	for index := range loads {
		loads[index].CostFraction /= totalCost
	}
	return loads
}

func (t *usageTable) fillStatistics(now time.Duration, statistics *Statistics) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advancePeriod(now)
	statistics.Credentials, statistics.HeaviestCredentials = maps.Clone(t.series), t.findHeaviest()
}

func (g *Gateway) getShare(principal *credentials.Principal) *share {
	s := &g.scheduler
	found := s.shares[principal.ID]
	if found == nil {
		found = &share{weight: credentials.DefaultWeight, usage: g.uplink.usage.getUsage(principal)}
		s.shares[principal.ID] = found
		s.markActive(found)
	}
	return found
}

func (s *scheduler) markActive(share *share) {
	if !share.isActive {
		share.isActive, s.activeShares = true, append(s.activeShares, share)
	}
}

// publishUsage passes the counts to the usageTable, and deletes the shares that are not in use.
func (g *Gateway) publishUsage() {
	s := &g.scheduler
	s.sampleWeightedCosts()
	g.uplink.usage.takeCounts(g.now, s.activeShares)
	s.activeShares = slices.DeleteFunc(s.activeShares, func(share *share) bool {
		share.isActive = slices.ContainsFunc(share.lanes[:], func(lane lane) bool {
			return lane.inFlightCost > 0 || lane.waiterCount > 0
		})
		if !share.isActive && share.clientCount == 0 && share != &s.helloShare {
			delete(s.shares, share.usage.id)
		}
		return !share.isActive
	})
}
