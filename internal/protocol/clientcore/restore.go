package clientcore

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// minRestoredGatewayCount excludes a rehearsal of a restore that reuses the address of a single gateway.
const minRestoredGatewayCount = 2

// restoreCheck is one attempt at each current gateway, without a welcome. It decides whether a restored cluster has
// replaced the pinned one.
type restoreCheck struct {
	// clusterID is the cluster whose lineage has begun the check.
	clusterID      wire.ClusterID
	checkedIndexes []int32
	hasFailed      bool
}

// isListed reports whether the last list of the cluster has the address of entry.
func (d *directory) isListed(entry gatewayEntry) bool {
	return slices.ContainsFunc(d.listed, func(other wire.ClientGateway) bool { return other.Address == entry.Address })
}

// canCheckRestore reports whether the group may change its cluster, and can dial every gateway of the pinned one.
func (g *Group) canCheckRestore() bool {
	d := &g.directory
	isUnknown := func(gateway wire.ClientGateway) bool {
		return !slices.ContainsFunc(d.entries, func(e gatewayEntry) bool { return e.Address == gateway.Address })
	}
	return g.config.ClusterID == [16]byte{} && !d.isProxied && len(d.listed) >= minRestoredGatewayCount &&
		!slices.ContainsFunc(d.listed, isUnknown)
}

// isRestoredGateway reports whether c has named a history that the group has used.
func (c *Connection) isRestoredGateway() bool {
	group := c.session.group
	isUsed := func(root [4]byte) bool { return slices.Contains(group.directory.roots, root) }
	return c.lineage != nil && group.canCheckRestore() && slices.ContainsFunc(c.lineage.Roots, isUsed)
}

// mayBeRestoredGateway is also true for a gateway that does not know its lineage yet.
func (c *Connection) mayBeRestoredGateway() bool {
	return c.isRestoredGateway() || c.lineage != nil && len(c.lineage.Roots) == 0 && c.session.group.canCheckRestore()
}

// checkRestore takes a connection that has ended. It pins the restored cluster once that has answered at every listed
// address, and no other address has answered otherwise. The history frame of that cluster then ends the session.
func (s *Session) checkRestore(c *Connection) {
	d, isRestored := &s.group.directory, c.isRestoredGateway()
	if s.active != nil || s.standby != nil {
		s.dialer.restoreCheck = nil
		return
	}
	if s.dialer.restoreCheck == nil {
		if !isRestored {
			return
		}
		s.dialer.restoreCheck = &restoreCheck{clusterID: c.lineage.ClusterID}
	}
	check := s.dialer.restoreCheck
	check.checkedIndexes = append(check.checkedIndexes, c.gatewayIndex)
	if isRestored {
		check.hasFailed = check.hasFailed || c.lineage.ClusterID != check.clusterID
	} else {
		check.hasFailed = check.hasFailed || c.frameCount > 0 || d.isListed(d.entries[c.gatewayIndex])
	}
	for index, entry := range d.entries {
		if entry.isCurrent && !slices.Contains(check.checkedIndexes, int32(index)) {
			return
		}
	}
	if s.dialer.restoreCheck = nil; !check.hasFailed {
		d.clusterID = check.clusterID
		s.dialer.forgetFailures()
	}
}
