package inventory

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// ruleImportFencing rejects the writes of an import once a later import of the same show has begun.
const ruleImportFencing = rule(wire.RulesVersion3)

// ruleOperatorPauses keeps an import from opening a sale that an operator has paused since the import began.
const ruleOperatorPauses = rule(wire.RulesVersion4)

const (
	importFenceArrayID   = 245
	operatorPauseArrayID = 262
)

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

// newOperatorPauseTable returns, by show index, whether an operator has paused the sale since its last import began.
func newOperatorPauseTable(store *statestore.Store, undo *undoLog, ceilings *tableLimits) table[bool] {
	factory := &tableFactory{store: store, undo: undo, lastID: operatorPauseArrayID - 1}
	return newTable[bool](factory, int(ceilings[reservation.TableShows])+1)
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
		m.recordOperatorPause(event)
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
		clearElement(&m.operatorPauses, m.findShow(event.Show))
	}
	return status
}

func (m *Machine) recordOperatorPause(event *reservation.Event) {
	if event.Operation == reservation.OperationSetSaleState && event.Value == uint32(reservation.SalePaused) &&
		m.hasRule(ruleOperatorPauses) && m.findShow(event.Show) != 0 {
		*m.operatorPauses.mutate(m.findShow(event.Show)) = true
	}
}

// wouldReviveSale reports whether an OperationSetSaleState changes a cancelled sale, or opens one that an operator has
// closed or paused.
func (m *Machine) wouldReviveSale(event *reservation.Event) bool {
	showIndex := m.findShow(event.Show)
	state := reservation.SaleState(m.shows.entries.get(showIndex).SaleState)
	isStopped := state == reservation.SaleClosed || *m.operatorPauses.get(showIndex) && state == reservation.SalePaused
	return state == reservation.SaleCancelled || isStopped && event.Value == uint32(reservation.SaleOpen)
}
