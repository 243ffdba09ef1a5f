package replica

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// The rules version never decreases along a log, so the end of a log has its highest.

// checkRecoveredRules refuses a data directory that a later build has written.
func (r *Replica) checkRecoveredRules(recovered *storage.Recovered) error {
	var head wire.PrepareHeader
	if count := len(recovered.Headers); count > 0 {
		head = recovered.Headers[count-1]
	} else if recovered.Checkpoint != nil {
		head = recovered.Checkpoint.Head
	}
	return r.Limits.Protocol.RulesVersions.CheckExecutable(head.Op, head.RulesVersion)
}

// checkPeerRules covers every prepare and checkpoint that message can carry or refer to. A failed
// replica writes and executes nothing more.
func (r *Replica) checkPeerRules(message *wire.PeerMessage) error {
	// The committed log has every op of an earlier view that ever commits, and this replica takes no other from it.
	committed := r.protocol.GetCommittedHeader()
	if message.Head.View < committed.View &&
		r.Limits.Protocol.RulesVersions.CheckExecutable(committed.Op, committed.RulesVersion) == nil {
		return nil
	}
	if err := r.Limits.Protocol.RulesVersions.CheckExecutable(message.Head.Op, message.HeadRulesVersion); err != nil {
		return fmt.Errorf("the log of replica %d: %w", r.membership.GetID(int(message.Sender)), err)
	}
	return nil
}

// getDeadlineBaseTime returns wire.GatewayStatus.LoggedTime. Deadlines need wire.RulesVersion2.
func (r *Replica) getDeadlineBaseTime() int64 {
	if r.protocol.GetCommittedHeader().RulesVersion < wire.RulesVersion2 {
		return 0
	}
	return max(r.protocol.GetLoggedTime(), r.protocol.GetHead().Timestamp)
}

// awaitsMinimumRules reports whether the committed log is empty, or ends with the rules of release 0.5 or earlier.
// The replica then offers no route, because gateways rely on the deadlines, actors and fences of later rules.
func (r *Replica) awaitsMinimumRules() bool {
	return r.protocol.GetCommittedHeader().RulesVersion.GetLogPart() < r.Limits.Protocol.RulesVersions.Min
}

// offersPrimaryRoute returns wire.GatewayStatus.IsPrimary.
func (r *Replica) offersPrimaryRoute() bool {
	return r.protocol.IsServing() && !r.awaitsMinimumRules()
}

// offersForwarding returns wire.GatewayStatus.CanForward.
func (r *Replica) offersForwarding() bool {
	return r.forwarder.canForward() && !r.IsStandby() && !r.awaitsMinimumRules()
}
