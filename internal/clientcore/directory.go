package clientcore

import (
	"bytes"
	"slices"

	"github.com/palomar-seats/packlog/internal/wire"
)

// maxLearnedCount bounds the addresses that a Group learns in its lifetime.
const maxLearnedCount = 2048

// gatewayEntry is a configured or a learned gateway.
type gatewayEntry struct {
	address string
	// isCurrent is false for a learned gateway that the cluster no longer lists.
	isCurrent bool
	// isReachable is false for a learned gateway until it has sent a welcome. Only standby connections
	// try such a gateway, so an address that this host cannot reach delays no request.
	isReachable bool
}

// directory holds the gateways of a Group. An index never changes its meaning, and the configured
// gateways come first.
type directory struct {
	entries []gatewayEntry
	// lastFrame is the gateways frame that entries reflects.
	lastFrame []byte
	// clusterID is that of the last welcome. Learned gateways and standby connections must match it.
	clusterID [16]byte
}

func newDirectory(config *Config) directory {
	entries := slices.Repeat([]gatewayEntry{{isCurrent: true, isReachable: true}}, config.GatewayCount)
	for index, address := range config.Addresses {
		entries[index].address = address
	}
	return directory{entries: entries}
}

// GetAddress returns the address of a gateway index that a Driver has received.
func (g *Group) GetAddress(gatewayIndex int) string { return g.directory.entries[gatewayIndex].address }

func (g *Group) isLearned(gatewayIndex int32) bool { return int(gatewayIndex) >= g.config.GatewayCount }

// learnGateways adopts the list that gatewayIndex has sent, if that list has the address at which the
// client reached it. Otherwise the client is behind a load balancer, a proxy or NAT, and the listed
// addresses may be unreachable or name other hosts.
func (g *Group) learnGateways(frame wire.ClientFrame, gatewayIndex int32) error {
	d := &g.directory
	if !g.config.LearnsGateways || bytes.Equal(frame, d.lastFrame) {
		return nil
	}
	addresses, err := wire.ParseClientGateways(frame)
	if err != nil || !slices.Contains(addresses, d.entries[gatewayIndex].address) {
		return err
	}
	d.lastFrame = slices.Clone(frame)
	for index := range d.entries[g.config.GatewayCount:] {
		d.entries[g.config.GatewayCount+index].isCurrent = false
	}
	for _, address := range addresses {
		index := slices.IndexFunc(d.entries, func(entry gatewayEntry) bool { return entry.address == address })
		if index >= 0 {
			d.entries[index].isCurrent = true
		} else if len(d.entries) < g.config.GatewayCount+maxLearnedCount {
			d.entries = append(d.entries, gatewayEntry{address: address, isCurrent: true})
		}
	}
	return nil
}

// drawGateway returns a random gateway for which isEligible is true, or noGateway.
func (g *Group) drawGateway(isEligible func(index int32, entry gatewayEntry) bool) int32 {
	selected, eligibleCount := noGateway, 0
	for index, entry := range g.directory.entries {
		if !entry.isCurrent || !isEligible(int32(index), entry) {
			continue
		}
		eligibleCount++
		if g.random.IntN(eligibleCount) == 0 {
			selected = int32(index)
		}
	}
	return selected
}

// getNextGateway returns the reachable gateway that follows gatewayIndex in cyclic order.
func (d *directory) getNextGateway(gatewayIndex int32) int32 {
	for {
		gatewayIndex = (gatewayIndex + 1) % int32(len(d.entries))
		if entry := d.entries[gatewayIndex]; entry.isCurrent && entry.isReachable {
			return gatewayIndex
		}
	}
}

// updatePreferredGateway gives each gateway that is new to the session an equal share of the sessions.
func (s *Session) updatePreferredGateway() {
	entries, standby := s.group.directory.entries, &s.standby
	if !entries[standby.preferredIndex].isCurrent {
		standby.preferredIndex = s.group.drawGateway(func(int32, gatewayEntry) bool { return true })
	}
	if int(standby.knownGatewayCount) == len(entries) {
		return
	}
	drawn := s.group.drawGateway(func(int32, gatewayEntry) bool { return true })
	if drawn >= standby.knownGatewayCount {
		standby.preferredIndex, standby.departureCount = drawn, 0
	}
	standby.knownGatewayCount = int32(len(entries))
}
