package clientcore

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// historyTracker holds the histories that the gateways of a Group have reported.
type historyTracker struct {
	// current is zero until the first report.
	current wire.HistoryID
	// abandoned holds those that the Group has left for a fork of the same root.
	abandoned []wire.HistoryID
}

// GetHistoryID returns the history of the latest session, or zero if no gateway has reported one.
func (g *Group) GetHistoryID() wire.HistoryID { return g.histories.current }

// handleHistory takes the history that the gateway of c serves. A session ends with its history.
func (c *Connection) handleHistory(id wire.HistoryID) error {
	s := c.session
	histories, statistics := &s.group.histories, &s.group.statistics
	switch current := histories.current; {
	case id.IsZero() || id == current:
	case s.group.config.MinHistoryID.IsSuccessorOf(id):
		return fmt.Errorf("%w: it serves history %s, expected %s", ErrOtherHistory, id, s.group.config.MinHistoryID)
	case current.IsZero():
		histories.current = id
	case current.IsSuccessorOf(id) || slices.Contains(histories.abandoned, id),
		s.hasService() && !id.IsSuccessorOf(current):
		return fmt.Errorf("%w: it serves history %s, expected %s", ErrOtherHistory, id, current)
	default:
		if id.IsRelatedFork(current) {
			histories.abandoned = append(histories.abandoned, current)
		}
		histories.current = id
		statistics.HistoryChangeCount++
		if observe := s.group.config.ObserveHistoryChange; observe != nil {
			observe(current, id)
		}
	}
	if changeCount := uint16(statistics.HistoryChangeCount); s.id == 0 {
		s.historyChangeCount = changeCount
	} else if s.historyChangeCount != changeCount {
		s.gatewayIndex = c.gatewayIndex
		s.finish(ErrHistoryChanged)
	}
	return nil
}
