package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// selectRulesVersion returns the rules of the primary's next prepare. New rules start only while every
// member is live and announces them, so a rolling upgrade can be reverted until its last replica.
// Version 0.5 does not announce whether it has a packlog.ChangeRecorder, so beside it a primary starts no earlier
// version of the application than its own.
// A restored log has no upgrade to revert, so the live replicas decide: its first op must record the outage, which
// wire.RulesVersion1 cannot.
// A fork needs wire.RulesVersion4 to end its sessions, and only a build with those rules can be its founder.
// The version never decreases along a log.
func (r *Replica) selectRulesVersion() wire.RulesVersion {
	current := r.log.getHead().RulesVersion.SelectHigherParts(r.Limits.RulesVersions.Min)
	common := r.Limits.RulesVersions.Max
	if current.GetLogPart() < wire.RulesVersion4 && r.GetHistoryID().GetForkNumber() > 0 {
		current = current.SelectHigherParts(common.SelectLowerParts(wire.RulesVersion4))
	}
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
	if common.GetLogPart() < wire.RulesVersion5 &&
		common.GetApplicationPart() < r.Limits.RulesVersions.Max.GetApplicationPart() {
		common = common.GetLogPart()
	}
	return current.SelectHigherParts(common)
}

// IsRulesChangeDue reports whether the primary's next prepare would start new rules.
func (r *Replica) IsRulesChangeDue() bool {
	return r.selectRulesVersion() > r.log.getHead().RulesVersion
}
