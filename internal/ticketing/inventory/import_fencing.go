package inventory

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// ruleImportFencing rejects the writes of an import once a later import of the same show has begun.
const ruleImportFencing = rule(wire.RulesVersion3)

const importFenceArrayID = 245

// importFence has the index of its show. It is zero until an import under ruleImportFencing begins.
type importFence struct {
	ShowID     uint32 // Another ID is that of a deleted show with the same index.
	Generation uint32
	Report     reservation.Label // Of eventview.ImportReportSection.
}

func newImportFenceTable(store *statestore.Store, undo *undoLog, ceilings *tableLimits) table[importFence] {
	factory := &tableFactory{store: store, undo: undo, lastID: importFenceArrayID - 1}
	return newTable[importFence](factory, int(ceilings[reservation.TableShows])+1)
}

// getImportGeneration presumes that every show has an import which began, unrecorded, under older rules.
func (m *Machine) getImportGeneration(showID uint32) uint32 {
	showIndex := m.findShow(showID)
	if showIndex == 0 {
		return 0
	}
	if fence := m.importFences.get(showIndex); fence.ShowID == showID && fence.Generation != 0 {
		return fence.Generation
	}
	return eventview.FirstImportGeneration
}

func (m *Machine) isImportEvent(event *reservation.Event) bool {
	return eventview.GetImportGeneration(event) != 0 && m.hasRule(ruleImportFencing)
}

func (m *Machine) namesImportReport(event *reservation.Event) bool {
	return event.Section == eventview.ImportReportSection && m.isImportEvent(event) && m.findShow(event.Show) != 0
}

// executeFencedAdministration is executeAdministration with the preconditions of an import's writes.
func (m *Machine) executeFencedAdministration(event *reservation.Event) reservation.Status {
	switch generation := eventview.GetImportGeneration(event); {
	case !m.isImportEvent(event):
	case event.Operation == reservation.OperationSetSectionLabel && m.namesImportReport(event):
		m.importFences.mutate(m.findShow(event.Show)).Report = event.GetLabel()
		return reservation.StatusRepeated // The change feed omits it.
	case event.Operation == reservation.OperationCreateShow:
		return m.beginImport(event, generation)
	case generation < m.getImportGeneration(event.Show):
		return eventview.StatusImportSuperseded
	case event.Operation == reservation.OperationSetSaleState && m.wouldReviveSale(event):
		return reservation.StatusRepeated
	}
	return m.executeAdministration(event)
}

// beginImport raises the import generation of the event's show, which it creates if it is missing.
func (m *Machine) beginImport(event *reservation.Event, generation uint32) reservation.Status {
	if generation != m.getImportGeneration(event.Show)+1 {
		return eventview.StatusImportSuperseded
	}
	status := reservation.StatusRepeated
	if m.findShow(event.Show) == 0 {
		status = m.createShow(event)
	}
	if status.IsSuccess() {
		fence := m.importFences.mutate(m.findShow(event.Show))
		fence.ShowID, fence.Generation = event.Show, generation
	}
	return status
}

// wouldReviveSale reports whether an OperationSetSaleState changes a cancelled sale or opens a closed one.
func (m *Machine) wouldReviveSale(event *reservation.Event) bool {
	state := reservation.SaleState(m.shows.entries.get(m.findShow(event.Show)).SaleState)
	return state == reservation.SaleCancelled ||
		state == reservation.SaleClosed && event.Value == uint32(reservation.SaleOpen)
}
