package simulator

import (
	"cmp"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// upgradeBuild runs at each start. A later build has one more rules version, which equals the latest.
func (n *replicaNode) upgradeBuild() {
	if probability := n.parameters.upgradeProbability; probability > 0 && n.drawChance(probability) {
		n.maxRulesVersion = wire.LatestRulesVersion + 1
	}
}

func (n *replicaNode) getMaxRulesVersion() wire.RulesVersion {
	return cmp.Or(n.maxRulesVersion, n.parameters.replica.Protocol.RulesVersions.Max)
}

// checkRulesVersion requires of a new prepare that its rules do not go back, and that every replica has them.
func (o *oracle) checkRulesVersion(prepare *wire.Prepare) {
	if parent := o.prepares[prepare.Parent]; parent != nil && prepare.RulesVersion < parent.RulesVersion {
		failf("op %d has rules version %d after version %d", prepare.Op, prepare.RulesVersion, parent.RulesVersion)
	}
	for _, node := range o.replicas {
		if prepare.RulesVersion > node.getMaxRulesVersion() {
			failf("op %d has rules version %d, which %s cannot execute", prepare.Op, prepare.RulesVersion, node.name)
		}
	}
}
