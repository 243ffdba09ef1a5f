package referencemodel

import (
	"cmp"
	"crypto/subtle"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// showSearchOperations exist from wire.RulesVersion4.
var showSearchOperations = []reservation.Operation{
	reservation.OperationHoldInShow, reservation.OperationSetSectionRanking, reservation.OperationLookupSectionRanking,
}

// newSectionHold returns what a hold in a show does in one section at one price level.
func newSectionHold(event reservation.Event, section uint32, priceLevel reservation.ClassName) reservation.Event {
	class := event.GetClass()
	class.PriceLevel = priceLevel
	event.Operation, event.Section = reservation.OperationHoldBestAvailable, section
	event.Flags |= reservation.FlagExclusiveLine
	return event.WithClass(class)
}

// listSearchedLevels returns the event's price levels in the order of their numbers, or nil if one is unknown.
func (m *Model) listSearchedLevels(event reservation.Event) (names []reservation.ClassName) {
	digest, isSet := event.GetPriceLevelDigest()
	if !isSet {
		return []reservation.ClassName{event.GetClass().PriceLevel}
	}
	known := m.priceLevels[event.Show]
	for subset := range 1 << len(known) {
		var sum reservation.ID
		names = nil
		for index, name := range known {
			if subset>>index&1 != 0 {
				names = append(names, name)
				eventview.ComposeName(name[:])
				subtle.XORBytes(sum[:], sum[:], new(name.ComputeDigest())[:])
			}
		}
		if sum == digest {
			return names
		}
	}
	return nil
}

// listLevelHolds returns the event as a hold in one section at each of its price levels, best first. If the best seats
// include one that the reservation avoids, the levels are ordered by the seats that each would take instead.
func (m *Model) listLevelHolds(event reservation.Event, section uint32) (holds []reservation.Event) {
	for _, priceLevel := range m.listSearchedLevels(event) {
		holds = append(holds, newSectionHold(event, section, priceLevel))
	}
	if m.rulesVersion < wire.RulesVersion5 {
		return holds
	}
	sortHolds := func(avoided []uint32) {
		slices.SortStableFunc(holds, func(first, second reservation.Event) int {
			return cmp.Compare(m.findBestSeat(first, avoided), m.findBestSeat(second, avoided))
		})
	}
	sortHolds(nil)
	avoided := slices.Concat(m.listAvoidedSeats(holds[0], int(event.Seat)))
	bestSeat := m.findBestSeat(holds[0], nil)
	canAvoid := func(hold reservation.Event) bool { return m.findBestSeat(hold, avoided) != math.MaxUint32 }
	if m.findBestSeat(holds[0], avoided) != bestSeat && slices.ContainsFunc(holds, canAvoid) {
		sortHolds(avoided)
	}
	return holds
}

// findBestSeat returns the first seat of a best available hold that takes no avoided seat, or math.MaxUint32.
func (m *Model) findBestSeat(hold reservation.Event, avoided []uint32) uint32 {
	firstSeat, isFound := m.findAdjacentSeats(hold, nil)
	isChosen := func(seat uint32) bool { return seat >= firstSeat && seat < firstSeat+uint32(hold.Quantity) }
	if slices.ContainsFunc(avoided, isChosen) {
		firstSeat, isFound = m.findAdjacentSeats(hold, avoided)
	}
	if !isFound {
		return math.MaxUint32
	}
	return firstSeat
}

// maxFormerGroupCount is the number of groups that a section is known to have left.
const maxFormerGroupCount = 3

func (m *Model) hasBeenInSectionGroup(event reservation.Event, t *ticket) bool {
	hash, hasGroup := event.GetSectionGroupHash()
	group, former := m.rankings[t.sectionKey].Group, m.formerGroups[t.sectionKey]
	return !hasGroup || m.rulesVersion < wire.RulesVersion5 ||
		!group.IsZero() && reservation.HashSectionGroup(group) == hash ||
		slices.Contains(former[:min(len(former), maxFormerGroupCount)], hash)
}

func isInSectionRange(event reservation.Event, section uint32) bool {
	first, last, isSet := event.GetSectionRange()
	return !isSet || first <= section && section <= last
}

// listSearchedSections returns the seated sections that the event selects, best first.
func (m *Model) listSearchedSections(event reservation.Event) (keys []sectionKey) {
	hash, hasGroup := event.GetSectionGroupHash()
	for key, s := range m.sections {
		group := m.rankings[key].Group
		if key.show == event.Show && !s.isPool && isInSectionRange(event, key.section) &&
			(!hasGroup || !group.IsZero() && reservation.HashSectionGroup(group) == hash) {
			keys = append(keys, key)
		}
	}
	getRank := func(key sectionKey) int64 { return cmp.Or(int64(m.rankings[key].Rank), math.MaxInt64) }
	slices.SortFunc(keys, func(first, second sectionKey) int {
		return cmp.Or(cmp.Compare(getRank(first), getRank(second)), cmp.Compare(first.section, second.section))
	})
	return keys
}

func (m *Model) validateShowSearch(event reservation.Event) reservation.Status {
	const knownBits = reservation.SearchSectionRange | reservation.SearchSectionGroup | reservation.SearchPriceLevels
	digest, hasLevels := event.GetPriceLevelDigest()
	first, last, hasRange := event.GetSectionRange()
	hash, hasGroup := event.GetSectionGroupHash()
	switch {
	case event.Seat > reservation.MaxLineIndex, event.Section&^knownBits != 0, hasLevels && digest.IsZero(),
		hasRange && (hasGroup || first > last), hasGroup && hash == 0:
		return reservation.StatusInvalidValue
	case event.TimeoutSeconds > reservation.MaxTimeoutSeconds:
		return reservation.StatusInvalidTimeout
	case !m.hasClass(event.Show, getSelection(event)) || m.listSearchedLevels(event) == nil:
		return reservation.StatusClassNotFound
	}
	return reservation.StatusOK
}

// holdInShow is executeSale for a hold in a show with a valid quantity and reservation ID.
func (m *Model) holdInShow(event reservation.Event) reservation.Result {
	hold := newSectionHold(event, 0, reservation.ClassName{})
	if _, exists := m.shows[event.Show]; !exists {
		return newResult(reservation.StatusShowNotFound)
	}
	if m.needsSuspendedHold(hold) {
		return newResult(reservation.StatusHoldSuspended)
	}
	result := m.searchShow(event, hold)
	if !result.Status.IsSuccess() {
		result.Status = m.recognizeEndedSale(hold, result.Status)
	}
	return result
}

// searchShow takes the event, and the same one as a hold in any section.
func (m *Model) searchShow(event, hold reservation.Event) reservation.Result {
	owned := m.findTickets(func(t *ticket) bool { return t.isInLine(hold, int(event.Seat)) && t.isLive() })
	switch status, saleStatus := m.validateShowSearch(event), m.checkSale(hold, false); {
	case status != reservation.StatusOK:
		return newResult(status)
	case len(owned) > 0:
		return m.repeatShowSearch(event, owned[0])
	case m.hasHoldEnded(hold):
		return newResult(reservation.StatusReservationEnded)
	case event.TimeoutSeconds > m.shows[event.Show].HoldLimitSeconds:
		return newResult(reservation.StatusInvalidTimeout)
	case saleStatus != reservation.StatusOK:
		return newResult(saleStatus)
	}
	var statuses []reservation.Status
	var excludedHolds []reservation.Event // Each of their blocks has a seat that the reservation has had before.
	for _, key := range m.listSearchedSections(event) {
		for _, hold := range m.listLevelHolds(event, key.section) {
			expired, lost := m.listAvoidedSeats(hold, int(event.Seat))
			if _, isFound := m.findAdjacentSeats(hold, slices.Concat(expired, lost)); isFound {
				return m.executeSectionHold(hold)
			}
			if _, isFound := m.findAdjacentSeats(hold, nil); isFound {
				excludedHolds = append(excludedHolds, hold)
			}
			statuses = append(statuses, m.checkSale(hold, true))
		}
	}
	if len(excludedHolds) > 0 {
		return m.executeSectionHold(excludedHolds[0])
	}
	for _, hold := range m.listPoolHolds(event) {
		status := m.checkSale(hold, true)
		if status == reservation.StatusOK {
			return m.holdPoolLine(hold)
		}
		statuses = append(statuses, status)
	}
	switch {
	case len(statuses) == 0:
		return newResult(reservation.StatusSectionNotFound)
	case slices.Contains(statuses, reservation.StatusTemporarilyHeld):
		return newResult(reservation.StatusTemporarilyHeld)
	case slices.Contains(statuses, reservation.StatusOK):
		return newResult(reservation.StatusNoAdjacentSeats)
	}
	return newResult(reservation.StatusSoldOut)
}

// listPoolHolds returns the event as a hold in each pool that it selects, by section ID, at each of its price levels.
func (m *Model) listPoolHolds(event reservation.Event) (holds []reservation.Event) {
	if _, hasGroup := event.GetSectionGroupHash(); hasGroup || m.rulesVersion < wire.RulesVersion6 {
		return nil
	}
	for key, s := range m.sections {
		if key.show == event.Show && s.isPool && isInSectionRange(event, key.section) {
			for _, priceLevel := range m.listSearchedLevels(event) {
				holds = append(holds, newSectionHold(event, key.section, priceLevel))
			}
		}
	}
	slices.SortStableFunc(holds, func(first, second reservation.Event) int {
		return cmp.Compare(first.Section, second.Section)
	})
	return holds
}

// holdPoolLine gives the order line of hold the lowest ticket numbers that its reservation has not used.
func (m *Model) holdPoolLine(hold reservation.Event) reservation.Result {
	numbered := hold
	numbered.Seat = 0
	numbered, hasNumbers := m.renumberTickets(numbered, hold.ReservationID)
	if !hasNumbers {
		return newResult(reservation.StatusReservationFull)
	}
	return m.finishSectionHold(hold, m.createHolds(numbered, int(hold.Seat)))
}

// finishSectionHold completes the result of a hold that executeSale has not executed.
func (m *Model) finishSectionHold(hold reservation.Event, result reservation.Result) reservation.Result {
	if result.Status.IsSuccess() {
		m.recordHold(hold, result.Seat, result.Status == reservation.StatusRepeated)
		result.SetSection(hold.Section)
	}
	return result
}

func (m *Model) executeSectionHold(hold reservation.Event) reservation.Result {
	result := m.executeSale(hold)
	if result.Status.IsSuccess() {
		result.SetSection(hold.Section)
	}
	return result
}

// repeatShowSearch answers a hold in a show whose order line has a held or sold ticket.
func (m *Model) repeatShowSearch(event reservation.Event, oldest *ticket) reservation.Result {
	if oldest.customerID != event.CustomerID {
		return newResult(reservation.StatusCustomerMismatch)
	}
	for _, priceLevel := range m.listSearchedLevels(event) {
		hold := newSectionHold(event, oldest.section, priceLevel)
		if !isSelected(hold, oldest.class) || !isInSectionRange(event, oldest.section) {
			continue
		}
		owned := m.findTickets(func(t *ticket) bool {
			return t.isInLine(hold, int(event.Seat)) && t.isLive() && t.sectionKey == oldest.sectionKey
		})
		slices.SortFunc(owned, compareSeats)
		if m.hasBeenInSectionGroup(event, oldest) {
			return m.finishSectionHold(hold, m.answerRepeatedHold(hold, owned))
		}
		if len(m.formerGroups[oldest.sectionKey]) > maxFormerGroupCount &&
			m.answerRepeatedHold(hold, owned).Status == reservation.StatusRepeated {
			return newResult(reservation.StatusOperationIDRequired)
		}
	}
	if !m.hasBeenInSectionGroup(event, oldest) && m.isTakenForEarlierSearch(oldest) {
		return newResult(reservation.StatusOperationIDRequired)
	}
	return newResult(reservation.StatusReservationConflict)
}

func (m *Model) setSectionRanking(event reservation.Event) reservation.Status {
	key, ranking := getSectionKey(event), event.GetSectionRanking()
	if status := m.checkSection(event); status != reservation.StatusOK {
		return status
	}
	if m.sections[key].isPool {
		return reservation.StatusWrongSectionKind
	}
	eventview.ComposeName(ranking.Group[:])
	isChanged := m.rankings[key] != ranking
	if left := m.rankings[key].Group; !left.IsZero() && left != ranking.Group && m.rulesVersion >= wire.RulesVersion5 {
		hash := reservation.HashSectionGroup(left)
		others := slices.DeleteFunc(slices.Clone(m.formerGroups[key]), func(other uint64) bool { return other == hash })
		m.formerGroups[key] = slices.Insert(others, 0, hash)
	}
	m.rankings[key] = ranking
	return getChangeStatus(isChanged)
}

func (m *Model) lookUpSectionRanking(event reservation.Event) reservation.Result {
	if status := m.checkSection(event); status != reservation.StatusOK {
		return newResult(status)
	}
	return m.rankings[getSectionKey(event)].EncodeResult()
}
