package clientcore

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// restoreCheck is one attempt at each current gateway, without a welcome. It decides whether a restored cluster has
// replaced the pinned one.
type restoreCheck struct {
	// clusterID is the cluster whose lineage has begun the check.
	clusterID      wire.ClusterID
	checkedIndexes []int32
	hasFailed      bool
}

// isRestoredGateway reports whether c has named a history that the group has used, and has replaced its cluster.
func (c *Connection) isRestoredGateway() bool {
	return c.mayBeRestoredGateway() && c.lineage.IsSuccessor && len(c.lineage.Roots) > 0
}

// mayBeRestoredGateway is also true for a rehearsal, and for a gateway that does not know its lineage yet.
func (c *Connection) mayBeRestoredGateway() bool {
	group := c.session.group
	isUsed := func(root [4]byte) bool { return slices.Contains(group.directory.roots, root) }
	return c.lineage != nil && group.config.ClusterID == [16]byte{} &&
		(len(c.lineage.Roots) == 0 || slices.ContainsFunc(c.lineage.Roots, isUsed))
}

// checkRestore takes a connection that has ended. It pins the restored cluster once that has answered, and no address
// has answered otherwise. The history frame of that cluster then ends the session.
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
		check.hasFailed = check.hasFailed || c.frameCount > 0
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
