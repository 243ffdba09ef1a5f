package simulator

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// drawRegions puts most of the spare slots into a second region.
func (s *simulation) drawRegions() {
	for slot := s.parameters.replicaCount; slot < len(s.replicas); slot++ {
		s.regions[slot] = drawOneOf(s.random, "west", "west", "west", "west", "west", "west", "north", "")
	}
}

// loadRegions sometimes gives the replica an outdated cluster file.
func (n *replicaNode) loadRegions() {
	if n.regions != (wire.Regions{}) && n.drawChance(0.95) {
		n.core.SetRegions(n.regions)
	}
}
