package inventory

import (
	"cmp"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// rulePinnedLabels keeps the labels of a deleted show readable until the last idempotency key of a request for that
// show expires. Such a label is pinned: deletedLabels does not evict it, and if that table has no space for it, the
// rest of the show's reclamation is deferred. See journal/2021-pinned-labels.md.
const rulePinnedLabels = rule(wire.RulesVersion4)

const firstPinnedLabelArrayID = 260

// labelPins is part of the checkpoint format. Its times are in Unix seconds.
type labelPins struct {
	// The newest EntryCount entries of deletedLabels include all pinned ones, and cannot be evicted before EndTime.
	EntryCount, EndTime uint32
	// DeferredShow heads a list that showExtension.NextDeleted links. Its shows have no tickets and no tombstones.
	DeferredShow uint32
	ResumeTime   uint32 // The earliest key expiry of those shows, or 0.
}

type pinnedLabelState struct {
	labelPins   table[labelPins]
	keyExpiries table[uint32] // By show index.
}

func newPinnedLabelState(store *statestore.Store, undo *undoLog, ceilings *tableLimits) pinnedLabelState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstPinnedLabelArrayID - 1}
	return pinnedLabelState{
		newTable[labelPins](factory, 1), newTable[uint32](factory, int(ceilings[reservation.TableShows])+1),
	}
}

// ObserveKeyedBatch precedes the execution of a batch whose idempotency key is remembered until the Unix second expiry.
func (m *Machine) ObserveKeyedBatch(batch packlog.Batch, expiry uint32) {
	for commands := batch.Events; len(commands) > 0 && m.hasRule(rulePinnedLabels); {
		header := viewCommandHeader(commands)
		if header.kind == commandRun {
			m.setKeyExpiry(viewRunCommand(commands).show, expiry)
		} else {
			events := viewCommandEvents(commands)
			for index := range events {
				if mayHaveResolvedLabel(events[index].Operation) {
					m.setKeyExpiry(events[index].Show, expiry)
				}
			}
		}
		commands = commands[header.size:]
	}
}

// mayHaveResolvedLabel excludes the operations that end a show, so that their keys defer no reclamation.
func mayHaveResolvedLabel(operation reservation.Operation) bool {
	return !operation.IsWholeReservation() && operation != reservation.OperationSetSaleState &&
		operation != reservation.OperationDeleteShow
}

func (m *Machine) setKeyExpiry(showID, expiry uint32) {
	if showIndex := m.findShow(showID); showIndex != 0 && *m.keyExpiries.get(showIndex) < expiry {
		*m.keyExpiries.mutate(showIndex) = expiry
	}
}

func (m *Machine) hasPinnedLabels(showIndex uint32) bool {
	return *m.keyExpiries.get(showIndex) > m.now
}

// hasDeletedLabelRoom reports whether deletedLabels can take labelCount labels without evicting a pinned one.
func (m *Machine) hasDeletedLabelRoom(labelCount uint32) bool {
	pins := m.labelPins.get(0)
	return pins.EndTime <= m.now ||
		int(pins.EntryCount+labelCount*entriesPerDeletedLabel) < len(m.deletedLabels.entries.elements)
}

// updateLabelPins accounts for a label of a show that is added to deletedLabels.
func (m *Machine) updateLabelPins(showIndex uint32) {
	if m.labelPins.get(0).EndTime <= m.now {
		if !m.hasPinnedLabels(showIndex) {
			return
		}
		m.labelPins.mutate(0).EntryCount = 0
	}
	pins := m.labelPins.mutate(0)
	pins.EntryCount += entriesPerDeletedLabel
	pins.EndTime = max(pins.EndTime, *m.keyExpiries.get(showIndex))
}

// deferCurrentShow moves the first show of the pass to the deferred ones.
func (m *Machine) deferCurrentShow(pass *reclamation) {
	showIndex, pins := pass.CurrentShow, m.labelPins.mutate(0)
	extension, expiry := m.showExtensions.mutate(showIndex), *m.keyExpiries.get(showIndex)
	pass.CurrentShow = extension.NextDeleted
	extension.NextDeleted, pins.DeferredShow = pins.DeferredShow, showIndex
	pins.ResumeTime = min(cmp.Or(pins.ResumeTime, expiry), expiry)
}

func (m *Machine) isDeferredShowDue() bool {
	pins := m.labelPins.get(0)
	return pins.DeferredShow != 0 && pins.ResumeTime <= m.now
}

// resumeDeferredShows starts a pass over the deferred shows. It defers those again whose labels still do not fit.
func (m *Machine) resumeDeferredShows(pass *reclamation) {
	pins := m.labelPins.mutate(0)
	pass.CurrentShow, pins.DeferredShow, pins.ResumeTime = pins.DeferredShow, 0, 0
}
