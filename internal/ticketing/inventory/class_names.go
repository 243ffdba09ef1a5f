package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// This file has what a show knows of classes: their names, and the sale state of each allocation.

var maxNameCounts = [nameKindCount]uint8{reservation.MaxAllocationCount - 1, reservation.MaxPriceLevelCount}

func makeNameKey(showIndex uint32, kind nameKind, number uint32) uint64 {
	return makeKey(showIndex, uint32(kind)<<8|number)
}

func (m *Machine) findNameEntry(showIndex uint32, kind nameKind, number uint32) uint32 {
	key := makeNameKey(showIndex, kind, number)
	index := m.classNames.findFirst(m.hashKey(key))
	for index != 0 && m.classNames.entries.get(index).Key != key {
		index = m.classNames.findNext(index)
	}
	return index
}

// findNameNumber returns 0 for an empty name and for the public allocation.
func (m *Machine) findNameNumber(showIndex uint32, kind nameKind, name reservation.ClassName) (uint32, bool) {
	if name.IsZero() || kind == nameKindAllocation && name == reservation.PublicAllocation {
		return 0, true
	}
	if index := slices.Index(m.getIndexedNames(showIndex).names[kind], name); index >= 0 {
		return uint32(index + 1), true
	}
	if m.hasRule(ruleComposedNames) && eventview.ComposeName(name[:]) {
		return m.findNameNumber(showIndex, kind, name)
	}
	return 0, false
}

func (m *Machine) findClassCode(showIndex uint32, class reservation.Class) (reservation.ClassCode, bool) {
	allocation, hasAllocation := m.findNameNumber(showIndex, nameKindAllocation, class.Allocation)
	priceLevel, hasPriceLevel := m.findNameNumber(showIndex, nameKindPriceLevel, class.PriceLevel)
	code := reservation.ClassCode(allocation | priceLevel<<reservation.ClassPriceLevelShift)
	if class.IsAccessible {
		code |= reservation.ClassAccessible
	}
	return code, hasAllocation && hasPriceLevel
}

// createClassNames creates those names of class that the show lacks, or none of them.
func (m *Machine) createClassNames(showIndex uint32, class reservation.Class) reservation.Status {
	names := [nameKindCount]reservation.ClassName{class.Allocation, class.PriceLevel}
	missingKinds := make([]nameKind, 0, nameKindCount)
	for kind := range nameKindCount {
		if _, exists := m.findNameNumber(showIndex, kind, names[kind]); exists {
			continue
		}
		if m.saleSettings.get(showIndex).NameCounts[kind] == maxNameCounts[kind] {
			return reservation.StatusClassLimitExceeded
		}
		missingKinds = append(missingKinds, kind)
	}
	if len(missingKinds) != 0 && !m.hasRoom(reservation.TableSections, uint32(len(missingKinds))) {
		return m.rejectAsFull(reservation.TableSections)
	}
	for _, kind := range missingKinds {
		settings := m.saleSettings.mutate(showIndex)
		settings.NameCounts[kind]++
		if kind == nameKindAllocation {
			settings.SaleStateOffsets[settings.NameCounts[kind]] = reservation.SalePaused - reservation.SaleOpen
		}
		key := makeNameKey(showIndex, kind, uint32(settings.NameCounts[kind]))
		_, entry := m.classNames.insert(m.hashKey(key))
		*entry = className{Key: key, Name: names[kind]}
		m.publishClassName(entry)
		m.addReclamationShare(stepsPerNewLabel)
		m.discardIndexedShow(showIndex)
	}
	return reservation.StatusOK
}

// reclaimSaleSettings frees the names and the settings of a deleted show.
func (m *Machine) reclaimSaleSettings(showIndex uint32) (stepCount int) {
	for kind := range nameKindCount {
		for number := range uint32(m.saleSettings.get(showIndex).NameCounts[kind]) {
			index := m.findNameEntry(showIndex, kind, number+1)
			m.keepDeletedName(m.classNames.entries.get(index))
			m.classNames.remove(index)
			stepCount += stepsPerRemoval
		}
	}
	clearElement(&m.saleSettings, showIndex)
	m.discardIndexedShow(showIndex)
	return stepCount
}

func (m *Machine) getAllocationState(showIndex, allocation uint32) reservation.SaleState {
	return reservation.SaleOpen + m.saleSettings.get(showIndex).SaleStateOffsets[allocation]
}

func (m *Machine) setAllocationState(event *reservation.Event) reservation.Status {
	showIndex := m.findShow(event.Show)
	allocation, exists := m.findNameNumber(showIndex, nameKindAllocation, event.GetClass().Allocation)
	state := reservation.SaleState(event.Value)
	switch {
	case showIndex == 0:
		return reservation.StatusShowNotFound
	case event.Value < uint32(reservation.SaleOpen) || event.Value > uint32(reservation.SaleClosed):
		return reservation.StatusInvalidValue
	case !exists:
		return reservation.StatusClassNotFound
	case state == m.getAllocationState(showIndex, allocation):
		return reservation.StatusRepeated
	}
	m.saleSettings.mutate(showIndex).SaleStateOffsets[allocation] = state - reservation.SaleOpen
	return reservation.StatusOK
}

// lookUpSaleSettings executes the lookups of a show's settings, allocations and price levels.
func (m *Machine) lookUpSaleSettings(event *reservation.Event, result *reservation.Result) reservation.Status {
	showIndex := m.findShow(event.Show)
	settings, kind := m.saleSettings.get(showIndex), nameKindAllocation
	if event.Operation == reservation.OperationLookupPriceLevel {
		kind = nameKindPriceLevel
	}
	switch {
	case showIndex == 0:
		return reservation.StatusShowNotFound
	case event.Operation == reservation.OperationLookupSaleSettings:
		*result = reservation.SaleSettings{
			AllocationCount: uint32(settings.NameCounts[nameKindAllocation]) + 1,
			PriceLevelCount: uint32(settings.NameCounts[nameKindPriceLevel]),
			LimitScope:      settings.getLimitScope(), ClassifiedSectionCount: settings.ClassifiedSectionCount,
			RequiresCustomerID: m.requiresCustomerID(showIndex),
		}.EncodeResult()
		if m.isImportEvent(event) {
			result.Seat = m.getImportGeneration(event.Show)
		}
		return reservation.StatusOK
	case event.Value > uint32(settings.NameCounts[kind]) || event.Value == 0 && kind == nameKindPriceLevel:
		return reservation.StatusClassNotFound
	case event.Value == 0:
		*result.GetPayload() = reservation.PublicAllocation
	default:
		*result.GetPayload() = m.classNames.entries.get(m.findNameEntry(showIndex, kind, event.Value)).Name
	}
	if kind == nameKindAllocation {
		result.Quantity = uint16(m.getAllocationState(showIndex, event.Value))
	}
	return reservation.StatusOK
}
