package server

import (
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica sends its messages only on the links that it dials, to the members at their present addresses. So a
// process of a replaced history that has been removed, revoked or moved since would never hear of the fork. It is told
// on the link that it dials itself.

// sendForkNotice does nothing unless key is that of a control link, and a fork has served.
func (l *inboundLink) sendForkNotice(key linkKey) {
	if id := l.host.core.GetServedFork(); key.kind == wire.LinkControl && !id.IsZero() {
		l.conn.Write(wire.AppendForkNotice(nil, id))
	}
}

// needsForkNotice is false for a dialer that gets this replica's messages of the served fork, or may be about to. It
// follows those if it can.
func (l *inboundLink) needsForkNotice() bool {
	h := l.host
	links := h.peers[wire.GetSlot(int(l.key.sender))].links
	isAddressed := len(links) > 0 && links[controlLinkIndex].acceptance.Incarnation == l.key.incarnation
	return h.tick-l.helloTick >= int(keepAliveInterval/vsr.TickInterval) &&
		(!isAddressed || h.core.GetServedFork() != h.storage.GetHistoryID())
}
