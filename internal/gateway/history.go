package gateway

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ErrHistoryChanged means that the cluster now serves another history. That history gives the session IDs
// of this gateway's clients to other clients, so the driver must discard the gateway with all its state.
var ErrHistoryChanged = errors.New("the cluster has begun another history")

// checkHistory binds the gateway to the history of the first replica that offers a route to a primary.
func (u *Uplink) checkHistory(replicaIndex int, status wire.GatewayStatus) error {
	isServing := status.IsPrimary || status.CanForward
	if u.historyID.IsZero() && isServing {
		u.historyID = status.HistoryID
	}
	switch {
	case u.historyID.IsZero() || status.HistoryID.IsZero() || status.HistoryID == u.historyID:
		return nil
	case isServing:
		return fmt.Errorf("%w: replica %d serves history %s, but the sessions of this gateway belong to history %s; "+
			"start the gateway again", ErrHistoryChanged, replicaIndex, status.HistoryID, u.historyID)
	default:
		return fmt.Errorf("replica %d has history %s, expected %s", replicaIndex, status.HistoryID, u.historyID)
	}
}
