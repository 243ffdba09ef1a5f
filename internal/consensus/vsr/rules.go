package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// selectRulesVersion returns the rules of the primary's next prepare. New rules start only while every
// member is live and announces them, so a rolling upgrade can be reverted until its last replica.
// A restored log has no upgrade to revert, so the live replicas decide.
// The version never decreases along a log.
func (r *Replica) selectRulesVersion() wire.RulesVersion {
	current := r.log.getHead().RulesVersion.SelectHigherParts(r.Limits.RulesVersions.Min)
	common := r.Limits.RulesVersions.Max
	if common <= current {
		return current
	}
	hasSilentPeer := false
	for index, peer := range r.iteratePeers {
		if r.detector.IsLive(index) {
			common = common.SelectLowerParts(peer.state.MaxRulesVersion)
		} else {
			hasSilentPeer = true
		}
	}
	if hasSilentPeer && !isRestoredHead(r.log.getHead().GetPosition()) {
		common = common.SelectLowerParts(r.GetHistoryID().GetBootstrapRules()) // The silent peer has announced those.
	}
	return current.SelectHigherParts(common)
}

// IsRulesChangeDue reports whether the primary's next prepare would start new rules.
func (r *Replica) IsRulesChangeDue() bool {
	return r.selectRulesVersion() > r.log.getHead().RulesVersion
}
