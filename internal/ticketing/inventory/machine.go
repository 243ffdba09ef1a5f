// Package inventory is the deterministic reservation state machine. All of its state is in
// flat arrays of a statestore.Store (state.go), and its only clock is the prepare's timestamp.
//
// An expired hold is free at once, although the sweep that frees its ticket may lag: every rule
// that could observe the lag either compares the expiry time itself or first catches up on the
// one section, reservation or customer that it needs (expiry.go).
//
// docs/reference/reservations.md states the rules; internal/ticketing/referencemodel implements them a second time.
package inventory

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// maxSecond keeps every expiry time and retention deadline below expiryBlocked.
const maxSecond = 1<<32 - 1<<26

// Machine executes events. It implements packlog.StateMachine. One goroutine uses it, except for
// EvaluateBatches.
type Machine struct {
	state
	capacityState
	classState
	idSetState
	deletedLabelState
	pinnedLabelState
	endedHoldState
	actorState
	feedNameState
	timeGaps              table[timeGapList]
	tombstoneSweep        table[tombstoneSweep]
	importFences          table[importFence]
	sectionRankings       table[sectionRanking]
	formerGroups          table[formerGroupList]
	groupUpgradeTime      table[uint32]
	hasComparedGroup      table[bool]
	hasRepairedBlocks     table[bool]
	seatIndex             seatIndex
	lossFilter            lossFilter
	operatorPauses        table[bool]
	limits                Limits // As configured. tableLimits has the current ones.
	tableLimits, ceilings tableLimits
	tableRejections       [len(tableLimits{})]tableRejection
	fullTable             reservation.Table    // See rejectAsFull.
	raiseOutcome          packlog.RaiseOutcome // See ApplyLimitRaise.
	work                  workMeter
	retention             retention // See findRefreshedReservation.
	undo                  undoLog

	rulesVersion wire.RulesVersion // Of the current prepare.

	timestamp       int64  // The prepare's timestamp in Unix nanoseconds.
	now             uint32 // The prepare's timestamp in Unix seconds, rounded down.
	nowCeiling      uint32 // The same, rounded up.
	calendarOffset  wire.CalendarOffset
	hashSeed        uint64
	prepareChecksum wire.Checksum
	sequence        uint32 // Result.Sequence of the current request.

	// The sender of the current request.
	channel      uint8
	isPrivileged bool
	// hasRejectedCancellation says that rejectCancellation has ended a reservation in the current request.
	hasRejectedCancellation bool
	previousRecords         []previousRecord // See RevertRejections.

	// These belong to the current linked chain.
	chainChannels       map[reservation.ID]uint8 // See saveChainChannels.
	emptiedReservations []uint32                 // See removeEmptiedReservations.
	chainContext        chainContext

	// The latest lookups. Each use compares the entry's key, so none needs invalidation.
	lastSection     uint32
	lastReservation uint32
	lastCustomer    uint32
	lastShows       []uint32 // See getLastShow.
	digested        digestedEvent
	digestedData    digestedUserData

	// largeClassifiedSections has a section index for each bit of the weight hint. It is not replicated and affects
	// no result. After a restart, the first use of a section restores its element.
	largeClassifiedSections [64]uint32

	newTickets  [reservation.MaxQuantity + 1]uint32 // See allocateTickets.
	runEvent    reservation.Event                   // The current event of a run.
	sectionHold reservation.Event                   // See holdInShow.
	selected    [reservation.MaxQuantity]uint32     // The tickets that the current event addresses.
	chain       []reservation.Event                 // The current linked chain, or nil.
	chainIndex  int                                 // The index of the current event in chain.
	prefetcher  *prefetcher
	evaluators  evaluatorPool
	writes      *packlog.WriteSet   // See write_keys.go. It is nil before the first evaluation.
	changes     []reservation.Event // See eventview.SetChangeFields. Expiry times are in logged time.
	isRecording bool

	chainResults []reservation.Result // Of the events of chain before chainIndex.

	// Either of these sets isRecording.
	isRecordingRequested bool
	listCopies           []*ListCopy // The unfinished ones.

	filteredGroups  []slotGroup                                 // See findBlockAmong.
	expiredSeatBits map[uint32]uint64                           // See findOtherExpiredSeats.
	orderTickets    [reservation.MaxReservationSeatCount]uint32 // See selectOrderTickets.
	orderShows      [reservation.MaxReservationSeatCount]uint32 // See recordOrderIdentity.
}

var _ interface {
	packlog.StateMachine
	packlog.BatchCompiler
	packlog.BatchEvaluator
	packlog.EventCounter
	packlog.ChangeRecorder
	packlog.StateLister
	packlog.TableReporter
	packlog.KeyClassifier
	packlog.SessionLimitRaiser
	packlog.CalendarStepper
	packlog.WeightHinter
	packlog.Restorer
} = (*Machine)(nil)

// NewStateMachine is packlog.Application.NewStateMachine.
func NewStateMachine(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
	seatCount := Limits{MaxSeatCount: int(limits[config.SeatCountKey])}.ApplyDefaults().MaxSeatCount
	return New(store, Limits{MaxSeatCount: seatCount, SeatCountCeiling: GetSeatCountCeiling(seatCount)}), nil
}

// New adds the inventory's arrays to store and returns an empty inventory.
func New(store *statestore.Store, limits Limits) *Machine {
	limits = limits.ApplyDefaults()
	m := &Machine{limits: limits, ceilings: computeCeilings(&limits), expiredSeatBits: map[uint32]uint64{}}
	m.undo.oldBytes, m.prefetcher = store.ReserveScratch(maxUndoSize), new(prefetcher)
	m.lastShows = make([]uint32, minLastShowCount)
	m.state = newState(store, &m.undo, m.limits, &m.ceilings)
	m.capacityState = newCapacityState(store, &m.undo, &m.state, &m.ceilings)
	m.classState = newClassState(store, &m.undo, &m.state, &m.ceilings)
	m.idSetState = newIDSetState(&tableFactory{store: store, undo: &m.undo, lastID: firstIDSetArrayID - 1},
		int(m.ceilings[reservation.TableShows]), int(m.ceilings[reservation.TableSections]))
	m.deletedLabelState = newDeletedLabelState(store, &m.undo, &m.ceilings)
	m.pinnedLabelState = newPinnedLabelState(store, &m.undo, &m.ceilings)
	m.actorState = newActorState(store, &m.undo, &m.state, &limits)
	m.feedNameState = newFeedNameState(store, &m.undo, &m.ceilings)
	m.timeGaps = newTimeGapTable(store, &m.undo)
	m.tombstoneSweep = newTombstoneSweepTable(store, &m.undo)
	m.operatorPauses = newOperatorPauseTable(store, &m.undo, &m.ceilings)
	m.sectionRankings = newSectionRankingTable(store, &m.undo, &m.ceilings)
	m.formerGroups = newFormerGroupTable(store, &m.undo, &m.ceilings)
	m.groupUpgradeTime = newGroupUpgradeTable(store, &m.undo)
	m.hasComparedGroup = newComparedGroupTable(store, &m.undo, &m.state)
	m.hasRepairedBlocks = newBlockRepairTable(store, &m.undo)
	m.importFences = newImportFenceTable(store, &m.undo, &m.ceilings)
	m.endedHoldState = newEndedHoldState(store, &m.undo, int(getMaxRecordCount(&m.ceilings)), &limits)
	m.loadLimits()
	return m
}

// ReloadState discards derived state after the store was reset or loaded.
func (m *Machine) ReloadState() {
	m.setListCopies(nil) // Their next steps start again.
	m.resetSeatIndex()
	m.rebuildLossFilter()
	m.publishAllNames()
	m.resetDerivedState()
}

func (m *Machine) resetDerivedState() {
	m.hashSeed = m.header.get(0).HashSeed
	m.copyEndedHoldConstants()
	m.changes = m.changes[:0]
	m.lastSection = 0 // In another state it may be a section of a deleted show.
	m.loadLimits()
}

// BeginPrepare implements packlog.StateMachine.
func (m *Machine) BeginPrepare(prepare packlog.PrepareInfo) {
	m.calendarOffset, m.currentOp = GetCalendarOffset(prepare), prepare.Op
	m.AdvanceTime(prepare.Time.UnixNano(), wire.RulesVersion(prepare.LogRulesVersion))
}

// AdvanceTime advances the time to timestamp, in Unix nanoseconds, which must not decrease.
// It frees a bounded number of expired holds and of records of deleted shows.
func (m *Machine) AdvanceTime(timestamp int64, rulesVersion wire.RulesVersion) {
	m.rulesVersion = rulesVersion
	timestamp = min(max(timestamp, 0), maxSecond*int64(time.Second))
	if timestamp/int64(time.Second) < int64(m.now) {
		m.resetSeatIndex() // A read after ReloadState has used the time of the discarded state.
	}
	m.freeDiscardedIndexes()
	m.now = uint32(timestamp / int64(time.Second))
	m.nowCeiling = uint32((timestamp + int64(time.Second) - 1) / int64(time.Second))
	if m.header.get(0).HashSeed == 0 {
		m.header.mutate(0).HashSeed = uint64(timestamp+1)*0x9e3779b97f4a7c15 | 1
	}
	m.resetDerivedState()
	m.removeClosedListCopies()
	if m.hasRule(ruleTableLimits) && m.capacity.get(0).HasSeatCounts == 0 {
		m.countSeats()
	}
	if m.hasRule(ruleIDSets) && m.idHeader.get(0).HasIndexedIDs == 0 {
		m.indexIDs()
		m.countPoolTickets()
	}
	if m.hasRule(ruleVersion1Orders) && m.version1Markers.get(0).HasIndexedLosses == 0 {
		m.indexVersion1Losses()
	}
	if m.hasRule(ruleEndedHolds) {
		m.advanceEndedHolds()
	}
	if m.hasRule(ruleRestoredBlocks) && !*m.hasRepairedBlocks.get(0) {
		m.repairBlockedSeats()
		if m.header.get(0).EventCount != 0 { // ruleComparedGroups starts in the same prepare.
			*m.groupUpgradeTime.mutate(0) = m.nowCeiling
		}
	}
	m.repayWorkDebt(timestamp)
	m.reclaimDeleted()
	m.sweepDetachedTombstones()
	m.sweepExpired()
	m.advanceTimeGaps()
	m.prefaultTables()
}

// GetNextDeadline implements packlog.StateMachine.
func (m *Machine) GetNextDeadline() (time.Time, bool) {
	deadline := m.getNextSweepTime()
	return time.Unix(0, deadline), deadline != 0
}

// getNextSweepTime returns the time, in Unix nanoseconds, from which BeginPrepare may have
// records to free, or 0 if there is none. It is in the past while the sweep lags.
func (m *Machine) getNextSweepTime() int64 {
	if m.isReclamationDue() || m.timeGaps.get(0).NextTicket != 0 {
		return 1
	}
	var earliest int64
	for _, deadline := range [...]int64{
		int64(m.deadlines.getEarliest()) * int64(time.Second),
		int64(m.labelPins.get(0).ResumeTime) * int64(time.Second),
		int64(m.getEndedHoldSweepTime()) * int64(time.Second),
		m.getTombstoneSweepTime(),
	} {
		if deadline != 0 && (earliest == 0 || deadline < earliest) {
			earliest = deadline
		}
	}
	return earliest
}

// ApplyBatch implements packlog.StateMachine. It is Execute in the sender's channel, with results in calendar time.
func (m *Machine) ApplyBatch(batch packlog.Batch, results []byte) {
	m.channel = batch.Channel
	if m.actorIndex != 0 && m.isReserveInUse() {
		m.executeInReserve(batch, results)
	} else {
		m.Execute(batch.Events, results, batch.IsPrivileged)
	}
	m.channel = 0
	if m.writes.IsActive() && !m.allowsEvaluation() {
		m.writes.AddAllKeys()
	}
	if m.calendarOffset != 0 {
		m.convertResultTimes(results)
	}
}

// Execute applies the commands that CompileBatch made of one request, and overwrites one result for each
// event. isPrivileged says whether the sender has the administrator role.
func (m *Machine) Execute(commands, resultBytes []byte, isPrivileged bool) {
	results, eventCount := eventview.ViewResults(resultBytes), 0
	m.sequence = uint32(m.header.get(0).EventCount)
	m.isPrivileged, m.hasRejectedCancellation = isPrivileged, false
	m.previousRecords = m.previousRecords[:0]
	m.work.beginRequest()
	for len(commands) > 0 {
		header := viewCommandHeader(commands)
		command, commandResults := commands[:header.size], results[eventCount:][:header.eventCount]
		switch body := command[commandHeaderSize:]; {
		case header.kind == commandSearch && m.executeSearch(viewEvent(body), &commandResults[0]):
		case header.kind == commandRun:
			m.executeRun(command, commandResults)
		case header.kind == commandCount && m.executeCount(viewEvent(body), &commandResults[0]):
		case header.kind == commandDigested:
			m.digested.event = normalizeOrderEvent(viewEvent(body))
			m.digested.digests = *viewOperationDigests(body[reservation.EventSize:])
			fallthrough
		default:
			m.executeEvents(viewCommandEvents(command), commandResults)
		}
		commands, eventCount = commands[len(command):], eventCount+len(commandResults)
	}
	m.header.mutate(0).EventCount += uint64(eventCount)
	if m.work.scanWork > requestScanAllowance {
		m.chargeWorkDebt()
	}
}

func (m *Machine) executeEvents(events []reservation.Event, results []reservation.Result) {
	for index := 0; index < len(events); {
		if events[index].Flags&reservation.FlagLinked == 0 && !hasOperationID(&events[index]) {
			m.executeUnlinkedEvent(&events[index], &results[index])
			index++
		} else {
			index += m.executeChain(events[index:], results[index:])
		}
	}
}

// executeUnlinkedEvent is a faster executeChain for an unlinked event without an operation ID.
func (m *Machine) executeUnlinkedEvent(event *reservation.Event, result *reservation.Result) {
	if !m.mayHaveCompactedReservations() {
		m.executeEvent(event, result)
		return
	}
	if _, status := m.expandReservations([]reservation.Event{*event}); status == reservation.StatusOK {
		m.executeEvent(event, result)
	} else {
		*result = reservation.Result{Status: status, Sequence: m.sequence}
		m.describeFullTable(result)
	}
	m.compactExpandedReservations()
}

// executeChain executes the linked chain or the unlinked event at the start of events and returns its length.
func (m *Machine) executeChain(events []reservation.Event, results []reservation.Result) int {
	length := 1
	for events[length-1].Flags&reservation.FlagLinked != 0 {
		if length == len(events) {
			m.rejectChain(results, length-1, reservation.StatusLinkedChainOpen)
			return length
		}
		length++
	}
	events = m.maskOrderTransfers(events[:length])
	expansionIndex, expansionStatus := m.expandReservations(events[:length])
	index, status := m.checkChainIdentities(events[:length])
	if status == reservation.StatusOK { // The status of a redelivery precedes a failure of the expansion.
		index, status = expansionIndex, expansionStatus
	}
	switch rejectedIndex := m.findRecordedRejection(events[:length]); {
	case status != reservation.StatusOK:
		m.rejectChain(results[:length], index, status)
	case length == 1 && rejectedIndex < 0:
		m.executeEvent(&events[0], &results[0])
	default:
		m.applyChain(events[:length], results[:length], rejectedIndex)
	}
	m.recordRejection(events[:length], results[:length])
	m.compactExpandedReservations()
	m.chainContext = chainContext{}
	return length
}

// applyChain applies all of the linked events, or none. Unless rejectedIndex is -1, it applies none, and that event
// gets StatusReservationEnded if all would succeed.
func (m *Machine) applyChain(events []reservation.Event, results []reservation.Result, rejectedIndex int) {
	m.prepareChain(events)
	m.saveChainChannels(events)
	changeCount := len(m.changes)
	m.undo.isActive = true
	m.chain = events
	for index := range events {
		m.chainIndex, m.chainResults = index, results[:index]
		m.executeEvent(&events[index], &results[index])
		status := results[index].Status
		if status.IsSuccess() && index == len(events)-1 && rejectedIndex >= 0 {
			index, status = rejectedIndex, reservation.StatusReservationEnded
		}
		if !status.IsSuccess() {
			m.rollBackChain()
			m.loadLimits()
			m.changes = m.changes[:changeCount]
			if status == reservation.StatusWorkLimitExceeded && !events[index].Operation.IsPrivileged() {
				index = max(index, m.work.deferredIndex) // scanWork includes each event before deferredIndex.
			}
			m.rejectChain(results, index, status)
			break
		}
		if index == m.work.deferredIndex {
			m.work.chargeDeferredWork()
		}
	}
	m.resetUndoLog()
	m.chain, m.chainChannels, m.chainResults = nil, nil, nil
	m.work.chargeDeferredWork()
	m.removeEmptiedReservations()
}

// isInAtomicChain reports whether the state is one between the events of a chain, which must have no lasting effect.
func (m *Machine) isInAtomicChain() bool { return m.chain != nil && m.hasRule(ruleAtomicChains) }

func (m *Machine) rejectChain(results []reservation.Result, failedIndex int, status reservation.Status) {
	for index := range results {
		results[index] = reservation.Result{Status: reservation.StatusLinkedEventFailed, Sequence: m.sequence}
	}
	results[failedIndex].Status = status
	m.describeFullTable(&results[failedIndex])
}

// executeEvent clears result and dispatches. A handler returns the status, and writes the other
// fields of result only if it succeeds.
func (m *Machine) executeEvent(event *reservation.Event, result *reservation.Result) {
	*result = reservation.Result{}
	changeCount := len(m.changes)
	switch operation, status := event.Operation, m.checkEncoding(event); {
	case status != reservation.StatusOK:
		result.Status = status
	case !operation.IsPrivileged() && !m.canAffordScans(event):
		result.Status = reservation.StatusWorkLimitExceeded
	case !operation.IsPrivileged() && m.namesOtherChannel(event):
		result.Status = reservation.StatusChannelMismatch
	case operation.IsWholeReservation():
		result.Status = m.executeOrder(event, result)
	case hasOperationID(event):
		result.Status = m.executeIdentifiedSale(event, result)
	case operation.IsReadOnly():
		result.Status = m.executeLookup(event, result)
	case !operation.IsPrivileged():
		if result.Status = m.executeSale(event, result); m.chain != nil && result.Status.IsSuccess() {
			m.recordSeatPayment(event)
		}
	case !m.isPrivileged:
		result.Status = reservation.StatusPermissionDenied
	default:
		m.writes.AddAllKeys()
		m.freeDiscardedIndexes()
		result.Status = m.executeFencedAdministration(event)
		if result.Status == reservation.StatusOK {
			m.recordAdministration(event, m.actorIndex)
		}
	}
	if len(m.changes) != changeCount && hasOperationID(event) {
		m.recordOperationID(changeCount, &event.OperationID)
	}
	m.describeFullTable(result)
	result.Sequence = m.sequence
}

// Statistics counts the inventory's entries.
type Statistics struct {
	EventCount       uint64 `json:"event_count"`
	ShowCount        int    `json:"show_count"`
	SectionCount     int    `json:"section_count"`
	ReservationCount int    `json:"reservation_count"`
	// TicketCount counts held and sold seats, including expired holds that the sweep has not visited.
	TicketCount int `json:"ticket_count"`
	// ExpiredTicketCount counts the remembered expired holds.
	ExpiredTicketCount int `json:"expired_ticket_count"`
	LabelCount         int `json:"label_count"`
	TombstoneCount     int `json:"tombstone_count"`
}

// GetStatistics returns the current counts.
func (m *Machine) GetStatistics() Statistics {
	header := m.header.get(0)
	return Statistics{
		EventCount:         header.EventCount,
		ShowCount:          m.shows.getEntryCount(),
		SectionCount:       int(m.getUsedCount(reservation.TableSections)),
		ReservationCount:   m.reservations.getEntryCount(),
		TicketCount:        int(header.TicketCount - header.ExpiredCount),
		ExpiredTicketCount: int(header.ExpiredCount),
		LabelCount:         m.labels.getEntryCount(),
		TombstoneCount:     m.tombstones.getEntryCount(),
	}
}
