package inventory

import (
	"slices"
	"sync"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// This file answers the requests of one command that have no effect: lookups of seats, counts of a class, and holds
// that find no free seat. It mirrors the direct paths (runs.go, class_commands.go), shares their conditions, and leaves
// them anything unusual. write_keys.go lists what it may read. See journal/10000-parallel-execution.md.

// BeginEvaluation implements packlog.BatchEvaluator.
func (m *Machine) BeginEvaluation(writes *packlog.WriteSet) bool {
	m.setWriteSet(writes)
	return m.allowsEvaluation()
}

// allowsEvaluation reports whether the state has the latest layout, and no limit or time gap affects a result.
func (m *Machine) allowsEvaluation() bool {
	return m.hasRule(ruleRestoredBlocks) && m.currentSeed.LastUnmovedReservation == 0 && !m.HasUnsettledGap() &&
		!m.isReserveInUse() && m.countRecords() < m.tableLimits[reservation.TableEndedHolds]
}

// CountAnsweredEvents implements packlog.EventCounter.
func (m *Machine) CountAnsweredEvents(eventCount int) {
	m.header.mutate(0).EventCount += uint64(eventCount)
}

// EvaluateBatches implements packlog.BatchEvaluator.
func (m *Machine) EvaluateBatches(evaluations []packlog.Evaluation) {
	e := m.evaluators.takeEvaluator(m)
	for group := range slices.Chunk(evaluations, evaluationGroupSize) {
		e.evaluateGroup(group)
	}
	m.evaluators.returnEvaluator(e)
}

// evaluatorPool is not a sync.Pool, whose dropped elements a later prepare would allocate again.
type evaluatorPool struct {
	mutex sync.Mutex
	idle  []*evaluator
}

func (p *evaluatorPool) takeEvaluator(m *Machine) *evaluator {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return &evaluator{machine: m}
	}
	e := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return e
}

func (p *evaluatorPool) returnEvaluator(e *evaluator) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, e)
}

// evaluationGroupSize is the number of requests whose cache misses overlap.
const evaluationGroupSize = 64

// evaluator belongs to one thread. It writes nothing to machine, so it calls no method that has a cache.
type evaluator struct {
	machine *Machine
	queue   prefetch.Queue
	// The requests of the current group, by their command.
	lookups, holds, counts, searches []evaluatedRequest
	runEvent                         reservation.Event
}

type evaluatedRequest struct {
	*packlog.Evaluation
	event *eventPrefix
	// The steps before the answer set those of these that the command needs.
	sectionIndex    uint32
	reservationHash uint32
	slots           []slot // It is empty unless they all exist.
}

func (r *evaluatedRequest) getWholeEvent() *reservation.Event {
	return viewEvent(r.Batch.Events[commandHeaderSize:])
}

// evaluateGroup has one round for each load of the longest chain: section, slot, ticket, reservation.
func (e *evaluator) evaluateGroup(evaluations []packlog.Evaluation) {
	e.sortRequests(evaluations)
	e.locateSections(e.lookups)
	e.locateSections(e.holds)
	e.locateSections(e.counts)
	e.locateReservations(e.holds)
	e.locateReservations(e.searches)
	e.queue.FlushForReading()

	e.locateSlots(e.lookups)
	e.locateSlots(e.holds)
	e.prefetchCounters()
	e.prefetchChains(e.holds)
	e.prefetchChains(e.searches)
	e.queue.FlushForReading()

	e.prefetchTickets()
	for index := range e.counts {
		e.answerCount(&e.counts[index])
	}
	for index := range e.holds {
		e.answerHold(&e.holds[index])
	}
	e.prefetchTicketOwners()
	for index := range e.searches {
		e.answerSearch(&e.searches[index])
	}
	for index := range e.lookups {
		e.answerLookup(&e.lookups[index])
	}
}

func (e *evaluator) sortRequests(evaluations []packlog.Evaluation) {
	e.lookups, e.holds, e.counts, e.searches = e.lookups[:0], e.holds[:0], e.counts[:0], e.searches[:0]
	hasAccessRules := e.machine.hasAccessRules()
	for index := range evaluations {
		batch := &evaluations[index].Batch
		header := viewCommandHeader(batch.Events)
		r := evaluatedRequest{Evaluation: &evaluations[index], event: viewEventPrefix(batch.Events[commandHeaderSize:])}
		switch operation := r.event.operation; {
		case int(header.size) != len(batch.Events):
		case header.kind == commandSearch:
			e.searches = append(e.searches, r)
		case header.kind == commandCount:
			e.counts = append(e.counts, r)
		case header.kind != commandRun:
		case operation == reservation.OperationHold:
			e.holds = append(e.holds, r)
		case operation == reservation.OperationLookup && !hasAccessRules && batch.Channel == 0:
			e.lookups = append(e.lookups, r)
		}
	}
}

func (e *evaluator) locateSections(requests []evaluatedRequest) {
	m := e.machine
	for index := range requests {
		r := &requests[index]
		if showIndex := m.probeShow(r.event.show); showIndex != 0 {
			r.sectionIndex = m.findSectionIndex(showIndex, r.event.section)
			e.queue.Add(m.sections.getAddress(r.sectionIndex))
		}
	}
}

func (e *evaluator) locateReservations(requests []evaluatedRequest) {
	m := e.machine
	for index := range requests {
		r := &requests[index]
		r.reservationHash = m.hashReservation(&r.event.reservationID)
		e.queue.Add(m.reservations.buckets.getAddress(m.reservations.getBucket(r.reservationHash)))
		home := m.endedHolds.findBuckets(m.findPartition(&r.event.reservationID), r.reservationHash)
		e.queue.Add(m.endedHolds.tags.getAddress(home.first))
		e.queue.Add(m.endedHolds.tags.getAddress(home.second))
	}
}

func (e *evaluator) locateSlots(runs []evaluatedRequest) {
	m := e.machine
	for index := range runs {
		r := &runs[index]
		s, count := m.sections.get(r.sectionIndex), uint32(r.event.quantity)
		if s.IsPool || uint64(r.event.seat)+uint64(count) > uint64(s.Capacity) {
			continue
		}
		r.slots = m.slots.getRange(s.FirstSlot+r.event.seat, count)
		e.queue.Add(prefetch.GetAddress(&r.slots[0]))
		e.queue.Add(prefetch.GetAddress(&r.slots[count-1]))
	}
}

func (e *evaluator) prefetchCounters() {
	for index := range e.counts {
		if indexed := getOptional(e.machine.seatIndex.sections, e.counts[index].sectionIndex); indexed != nil {
			indexed.queueCounters(&e.queue)
		}
	}
}

func (e *evaluator) prefetchChains(requests []evaluatedRequest) {
	reservations := &e.machine.reservations
	for index := range requests {
		first := reservations.getChain(requests[index].reservationHash)
		e.queue.AddIf(first != 0, reservations.nodes.getAddress(first))
	}
}

func (e *evaluator) prefetchTickets() {
	for index := range e.lookups {
		for _, seatSlot := range e.lookups[index].slots {
			e.queue.AddIf(seatSlot.Ticket != 0, e.machine.tickets.getAddress(seatSlot.Ticket))
		}
	}
	e.queue.FlushForReading()
}

func (e *evaluator) prefetchTicketOwners() {
	m := e.machine
	var previous uint32
	for index := range e.lookups {
		for _, seatSlot := range e.lookups[index].slots {
			owner := m.tickets.get(seatSlot.Ticket).Reservation
			e.queue.AddIf(owner != previous, m.reservations.entries.getAddress(owner))
			previous = owner
		}
	}
	e.queue.FlushForReading()
}

// answerLookup mirrors lookUpRun. It leaves that the customer, which can change without a write of the ticket.
func (e *evaluator) answerLookup(r *evaluatedRequest) {
	field := reservation.SeatField(r.event.value)
	if len(r.slots) == 0 || field > reservation.SeatFieldUserDataHigh || field == reservation.SeatFieldCustomerID {
		return
	}
	results := eventview.ViewResults(r.Results)
	for offset, seatSlot := range r.slots {
		result := &results[offset]
		*result = reservation.Result{Status: reservation.StatusOK}
		e.machine.describeSlot(result, seatSlot, r.event.seat+uint32(offset), field)
	}
	e.addSlotKeys(r)
	e.completeAnswer(r)
}

// answerHold mirrors holdRun.
func (e *evaluator) answerHold(r *evaluatedRequest) {
	m, first := e.machine, &e.runEvent
	if len(r.slots) == 0 || m.hasFreeSlot(r.slots) {
		return
	}
	viewRunCommand(r.Batch.Events).decodeFirstEvent(first)
	if first.ReservationID.IsZero() || !m.acceptsHoldRun(first, m.sections.get(r.sectionIndex), len(r.slots)) ||
		!e.isNewReservation(first, r.reservationHash) {
		return
	}
	results := eventview.ViewResults(r.Results)
	for offset, seatSlot := range r.slots {
		results[offset] = reservation.Result{Status: getTakenStatus(seatSlot)}
	}
	r.Answer(getReservationKey(r.reservationHash))
	e.addSlotKeys(r)
	e.completeAnswer(r)
}

// answerSearch mirrors executeSearch.
func (e *evaluator) answerSearch(r *evaluatedRequest) {
	m, event := e.machine, r.getWholeEvent()
	resolved := m.probeClass(event)
	if resolved == nil || !resolved.decidesSearch(event) ||
		!m.lacksBlock(&resolved.class.root, uint8(event.Quantity)) || !m.acceptsSearch(event, resolved) ||
		!e.isNewReservation(event, r.reservationHash) {
		return
	}
	result := &eventview.ViewResults(r.Results)[0]
	*result = reservation.Result{}
	result.Status = resolved.class.root.getRejection(uint8(event.Quantity))
	r.Answer(getReservationKey(r.reservationHash), resolved.class.getKey())
	e.completeAnswer(r)
}

// answerCount mirrors executeCount, unless that would build or refresh a counter, or change the weight hint.
func (e *evaluator) answerCount(r *evaluatedRequest) {
	m := e.machine
	s, indexed := m.sections.get(r.sectionIndex), getOptional(m.seatIndex.sections, r.sectionIndex)
	resolved := m.probeClass(r.getWholeEvent())
	if resolved == nil || indexed == nil || !m.usesSeatIndex(s) || s.isLargeAndClassified() {
		return
	}
	var total reservation.Availability
	for _, counter := range indexed.selectCounters(resolved.getFirstCode()) {
		if counter == nil {
			continue
		}
		if m.needsRefresh(counter) {
			return
		}
		counter.addTo(&total)
	}
	result := &eventview.ViewResults(r.Results)[0]
	*result = total.EncodeResult()
	result.Status = reservation.StatusOK
	r.Answer(getCountersKey(r.sectionIndex))
	e.completeAnswer(r)
}

// isNewReservation reports true only if Machine.isNewReservation does.
func (e *evaluator) isNewReservation(hold *reservation.Event, hash uint32) bool {
	m := e.machine
	return m.reservations.findFirst(hash) == 0 && !m.lossFilter.mayContain(&hold.ReservationID) &&
		m.needsNoRecord(hold, hash)
}

func (e *evaluator) addSlotKeys(r *evaluatedRequest) {
	first := e.machine.sections.get(r.sectionIndex).FirstSlot + r.event.seat
	for index := first &^ (slotsPerKey - 1); index < first+uint32(len(r.slots)); index += slotsPerKey {
		r.Answer(getSlotKey(index))
	}
}

// completeAnswer adds what ApplyBatch adds to every result.
func (e *evaluator) completeAnswer(r *evaluatedRequest) {
	m, results := e.machine, eventview.ViewResults(r.Results)
	sequence := uint32(m.header.get(0).EventCount) + uint32(r.EventOffset)
	for index := range results {
		results[index].Sequence = sequence
	}
	if m.calendarOffset != 0 {
		m.convertResultTimes(r.Results)
	}
}
