package clientcore

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	noGateway int32 = -1
	// maxLearnedCount bounds the addresses that a Group learns in its lifetime.
	maxLearnedCount = 2048
)

// gatewayEntry is a configured or a learned gateway.
type gatewayEntry struct {
	wire.ClientGateway
	// isCurrent is false for a learned gateway that the cluster no longer lists.
	isCurrent bool
	// isVerified is false for a learned gateway until it has sent a welcome. This host may not reach it.
	isVerified bool
	// isUnlisted marks a configured gateway that the cluster does not list, as in a standby region.
	isUnlisted bool
	// additionNumber is the directory's additionCount when the gateway last became current.
	additionNumber int32
}

// directory holds the gateways of a Group. An index never changes its meaning, and the configured
// gateways come first.
type directory struct {
	entries []gatewayEntry
	// additionCount is the number of times that a gateway has become current.
	additionCount int32
	// listed is the last list that a gateway has sent.
	listed []wire.ClientGateway
	// isProxied says that the dialed address is neither the sender's nor in listed: a load balancer, a proxy or NAT
	// is in between.
	isProxied bool
	// hasSeveralZones describes listed.
	hasSeveralZones bool
	// clusterID is that of the last welcome, or from Session.checkRestore. Every later connection must match it.
	clusterID      [16]byte
	hasSeenWelcome bool
	// roots has wire.HistoryID.GetRootPrefix of each history in which a session was open.
	roots [][4]byte
}

func newDirectory(config *Config) directory {
	entries := slices.Repeat([]gatewayEntry{{isCurrent: true, isVerified: true}}, config.GatewayCount)
	for index, address := range config.Addresses {
		entries[index].Address = address
	}
	for index := range entries {
		entries[index].additionNumber = int32(index)
	}
	return directory{entries: entries, additionCount: int32(len(entries))}
}

// GetAddress returns the address of a gateway index.
func (g *Group) GetAddress(gatewayIndex int) string { return g.directory.entries[gatewayIndex].Address }

func (g *Group) isLearned(gatewayIndex int32) bool { return int(gatewayIndex) >= g.config.GatewayCount }

func (d *directory) recordWelcome(gatewayIndex int32, clusterID [16]byte, historyID wire.HistoryID) {
	d.entries[gatewayIndex].isVerified, d.clusterID, d.hasSeenWelcome = true, clusterID, true
	if root := historyID.GetRootPrefix(); !historyID.IsZero() && !slices.Contains(d.roots, root) {
		d.roots = append(d.roots, root)
	}
}

// mayBeBalanced reports whether two connections to one address may reach different gateways.
func (d *directory) mayBeBalanced() bool { return d.isProxied && len(d.listed) > 1 }

// countChoices returns the number of gateways that a dial may reach.
func (d *directory) countChoices() (count int) {
	for _, entry := range d.entries {
		if entry.isCurrent {
			count++
		}
	}
	if d.mayBeBalanced() {
		return max(count, maxRoundSize) // A load balancer may select the same gateway several times.
	}
	return count
}

// learnGateways adopts the list that gatewayIndex has sent, unless the client is behind a proxy: the listed
// addresses may then be unreachable or name other hosts. The list omits its sender if that is a learner or leaves.
func (g *Group) learnGateways(topology *wire.ClientTopology, gatewayIndex int32) {
	d, listed := &g.directory, topology.Gateways
	isDialed := func(gateway wire.ClientGateway) bool { return gateway.Address == d.entries[gatewayIndex].Address }
	isProxied := !slices.ContainsFunc(listed, isDialed) && (len(listed) == 0 || !isDialed(topology.Sender))
	if isProxied == d.isProxied && slices.Equal(listed, d.listed) {
		return
	}
	d.listed, d.isProxied = listed, isProxied
	d.hasSeveralZones = slices.ContainsFunc(listed, func(gateway wire.ClientGateway) bool {
		return gateway.Zone != listed[0].Zone
	})
	d.markUnlisted(g.config.GatewayCount)
	if isProxied {
		return
	}
	wasCurrent := make([]bool, len(d.entries))
	for index := range d.entries {
		wasCurrent[index], d.entries[index].isCurrent = d.entries[index].isCurrent, index < g.config.GatewayCount
	}
	for _, gateway := range listed {
		index := slices.IndexFunc(d.entries, func(entry gatewayEntry) bool { return entry.Address == gateway.Address })
		if index < 0 {
			if !g.config.LearnsGateways || len(d.entries) >= g.config.GatewayCount+maxLearnedCount {
				continue
			}
			index, d.entries, wasCurrent = len(d.entries), append(d.entries, gatewayEntry{}), append(wasCurrent, false)
		}
		entry := &d.entries[index]
		if entry.ClientGateway, entry.isCurrent = gateway, true; !wasCurrent[index] {
			entry.additionNumber = d.additionCount
			d.additionCount++
		}
	}
}

// markUnlisted marks none of the configured gateways unless the cluster lists one of them.
func (d *directory) markUnlisted(configuredCount int) {
	configured := d.entries[:configuredCount]
	hasListed := slices.ContainsFunc(configured, d.isListed)
	for index, entry := range configured {
		configured[index].isUnlisted = hasListed && !d.isListed(entry)
	}
}

func (d *directory) getListingPenalty(gatewayIndex int32) penalty {
	if d.entries[gatewayIndex].isUnlisted {
		return penaltyUnlisted
	}
	return 0
}

// penalty is a bit set of reasons to avoid a gateway. It is compared as an integer, so a higher bit dominates.
type penalty uint8

const (
	penaltyNotPreferred penalty = 1 << iota
	penaltyUnverified
	penaltySameZone
	penaltyUnlisted
	penaltyRecentFailure
	penaltyConnected
	penaltyRestoreChecked
	penaltyExcluded
)

// drawGateway returns a random one of the current gateways with the lowest penalty, or noGateway if all are excluded.
func (g *Group) drawGateway(getPenalty func(gatewayIndex int32) penalty) int32 {
	selected, lowest, tieCount := noGateway, penaltyExcluded-1, 0
	for index := range int32(len(g.directory.entries)) {
		current := getPenalty(index)
		if !g.directory.entries[index].isCurrent || current > lowest {
			continue
		}
		if current < lowest {
			lowest, tieCount = current, 0
		}
		tieCount++
		if g.drawOneIn(tieCount) {
			selected = index
		}
	}
	return selected
}

// isListed reports whether the last list of the cluster has the address of entry.
func (d *directory) isListed(entry gatewayEntry) bool {
	return slices.ContainsFunc(d.listed, func(other wire.ClientGateway) bool { return other.Address == entry.Address })
}
