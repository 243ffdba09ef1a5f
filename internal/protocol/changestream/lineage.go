package changestream

import (
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// MaxForkCount bounds Status.Forks.
const MaxForkCount = 64

// EarlierHistory is a history that a log continues. It has the ops up to LastOp that no older one has.
type EarlierHistory struct {
	ID     wire.HistoryID `json:"history_id"`
	LastOp uint64         `json:"last_op"`
}

// GetRestoreOp returns the op that the restore has added. It has no changes, and no log holds it.
func (h EarlierHistory) GetRestoreOp() uint64 { return h.LastOp + 1 }

// Lineage holds the histories whose changes a feed continues, the latest first.
type Lineage []EarlierHistory

// GetLastRestoreOp returns the op with which the present history began, or 0 if l is empty.
func (l Lineage) GetLastRestoreOp() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[0].GetRestoreOp()
}

// IsRestoreOp reports whether a restore has added op.
func (l Lineage) IsRestoreOp(op uint64) bool {
	return slices.ContainsFunc(l, func(history EarlierHistory) bool { return history.GetRestoreOp() == op })
}

// FindHistoryID returns the history in which op was committed, or presentID if op follows all of l.
func (l Lineage) FindHistoryID(op uint64, presentID wire.HistoryID) wire.HistoryID {
	id := presentID
	for index := 0; index < len(l) && op <= l[index].LastOp; index++ {
		id = l[index].ID
	}
	return id
}

// FindCommonOp takes the forks of the history id in l, and those of a later history. It returns the last op that both
// have kept of their latest common ancestor, which may be id.
func (l Lineage) FindCommonOp(id wire.HistoryID, laterForks Lineage) (op uint64, isRelated bool) {
	for _, own := range append(Lineage{{ID: id, LastOp: math.MaxUint64}}, l...) {
		for _, other := range laterForks {
			if other.ID == own.ID {
				return min(own.LastOp, other.LastOp), true
			}
		}
	}
	return 0, false
}
