// Package catalog is the replicated record of the log's extent: its first op, the stores that archive it, the gaps
// that were accepted, and the histories that precede the present one. Only a logged Edit changes it.
//
// Each committed op from the first op on is in a replica's log, in a store or in a gap. Any other absence is an error.
// See journal/2030-catalog.md.
package catalog

import (
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Limits of a Catalog.
const (
	MaxStoreCount   = 256
	MaxURLLength    = 1024
	MaxGapCount     = 256
	MaxHistoryCount = 256
)

// MaxOp is the LastOp of a range that grows with the log.
const MaxOp = math.MaxUint64 - 1

// Catalog describes the log. The zero value is a log that starts at op 1 and has no store.
type Catalog struct {
	// FirstOp is 0 until the first PruneLog. GetFirstOp returns the effective value.
	FirstOp uint64 `json:"first_op,omitzero"`
	// UncataloguedOp is the last op that was logged before the catalog existed. The ops up to it may be in a store
	// that Stores lacks.
	UncataloguedOp uint64 `json:"uncatalogued_op,omitzero"`
	// ArchivedOp says that each required op up to it has been seen in a store.
	ArchivedOp uint64 `json:"archived_op,omitzero"`
	// Stores has the most recently added one last.
	Stores []Store `json:"stores,omitempty"`
	// Uploads has at most one element per store.
	Uploads []Upload `json:"uploads,omitempty"`
	// Histories are those that have ended, the oldest first. The present one follows the last.
	Histories []History `json:"histories,omitempty"`
	// Gaps is ordered, and holds the ops whose absence is accepted. A reader still gets those that exist.
	Gaps []OpRange `json:"gaps,omitempty"`
}

// History has the ops up to LastOp that no older one has. A catalog describes a history by its end, because a restore
// does not know the ID that the replicas will draw for the next one.
type History struct {
	ID           wire.HistoryID `json:"history_id"`
	LastOp       uint64         `json:"last_op"`
	LastChecksum wire.Checksum  `json:"last_checksum"`
	// IsRestored says that a restore has ended the history, and has added op LastOp+1, which no log holds. Otherwise a
	// forced quorum has ended it.
	IsRestored bool `json:"is_restored,omitzero"`
}

var unstarted = Catalog{UncataloguedOp: MaxOp}

// GetUnstarted returns the immutable catalog of a log whose rules have none yet.
func GetUnstarted() *Catalog { return &unstarted }

// HasStarted reports whether the log accepts an Edit.
func (c *Catalog) HasStarted() bool { return c.UncataloguedOp != MaxOp }

// NewForkedHistory returns the history that fork has ended.
func NewForkedHistory(fork wire.Fork) History {
	return History{ID: fork.ParentID, LastOp: fork.Common.Op, LastChecksum: fork.Common.Checksum}
}

// GetMaxPrunedOp returns the last op that a prune of this cluster may have deleted. Version 0.4 logged none.
func (c *Catalog) GetMaxPrunedOp() uint64 { return max(c.GetFirstOp()-1, c.UncataloguedOp) }

// GetFirstOp returns the first op that has not been pruned.
func (c *Catalog) GetFirstOp() uint64 { return max(c.FirstOp, 1) }

// GetRequiredRanges returns the ops that must exist once they are committed. The last range ends at MaxOp.
func (c *Catalog) GetRequiredRanges() []OpRange {
	excluded := slices.Clone(c.Gaps)
	for _, history := range c.Histories {
		if history.IsRestored {
			excluded = append(excluded, OpRange{history.LastOp + 1, history.LastOp + 1})
		}
	}
	return SubtractOpRanges([]OpRange{{c.GetFirstOp(), MaxOp}}, excluded)
}

// FindRestoredGaps returns the unpruned ops of Gaps that precede a restore, many of which may exist.
func (c *Catalog) FindRestoredGaps() []OpRange {
	var lastOp uint64
	for _, history := range c.Histories {
		if history.IsRestored {
			lastOp = history.LastOp
		}
	}
	if len(c.Gaps) == 0 || lastOp < c.GetFirstOp() {
		return nil
	}
	gapless := Catalog{FirstOp: c.FirstOp, Histories: c.Histories}
	return IntersectOpRanges(gapless.FindMissingRanges(nil, lastOp), c.Gaps)
}

// OmitRestoredGaps returns a shallow copy of c that requires the ops of FindRestoredGaps.
func (c *Catalog) OmitRestoredGaps() *Catalog {
	widened := *c
	widened.Gaps = SubtractOpRanges(c.Gaps, c.FindRestoredGaps())
	return &widened
}

// RequiresOp reports whether op is in GetRequiredRanges.
func (c *Catalog) RequiresOp(op uint64) bool {
	return slices.ContainsFunc(c.GetRequiredRanges(), func(required OpRange) bool { return required.Contains(op) })
}

// FindMissingRanges returns the required ops up to lastOp that stored lacks.
func (c *Catalog) FindMissingRanges(stored []OpRange, lastOp uint64) []OpRange {
	return SubtractOpRanges(c.GetRequiredRanges(), append(slices.Clip(stored), OpRange{lastOp + 1, MaxOp}))
}

// FindArchivedOp returns ArchivedOp, advanced over the ops that are in archived or are not required.
func (c *Catalog) FindArchivedOp(archived []OpRange) uint64 {
	missing := c.FindMissingRanges(append(slices.Clip(archived), OpRange{1, c.ArchivedOp}), MaxOp)
	if len(missing) == 0 {
		return MaxOp
	}
	return missing[0].FirstOp - 1
}

// FindHistory returns the ended history that has id.
func (c *Catalog) FindHistory(id wire.HistoryID) (history History, exists bool) {
	index := slices.IndexFunc(c.Histories, func(history History) bool { return history.ID == id })
	if index < 0 {
		return history, false
	}
	return c.Histories[index], true
}

// GetForkedHistories returns the histories that forced quorums have ended, the latest first. forks are those in a
// replica's metadata, which c may lack.
func (c *Catalog) GetForkedHistories(forks []wire.Fork) (histories []History) {
	lastOp := uint64(MaxOp)
	for _, fork := range forks {
		histories, lastOp = append(histories, NewForkedHistory(fork)), fork.Common.Op
	}
	for _, history := range slices.Backward(c.Histories) {
		isListed := slices.ContainsFunc(forks, func(fork wire.Fork) bool { return fork.ParentID == history.ID })
		if !history.IsRestored && !isListed && history.LastOp <= lastOp {
			histories = append(histories, history)
		}
	}
	return histories
}

// Clone returns a copy that shares no memory with c.
func (c *Catalog) Clone() Catalog {
	cloned := *c
	cloned.Stores, cloned.Histories = slices.Clone(c.Stores), slices.Clone(c.Histories)
	cloned.Gaps, cloned.Uploads = slices.Clone(c.Gaps), slices.Clone(c.Uploads)
	return cloned
}
