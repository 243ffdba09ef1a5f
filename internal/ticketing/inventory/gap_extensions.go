package inventory

// An extension during an unsettled gap (time_gaps.go) adds the gap's assumed length to ticket.Expiry. The settlement
// may find another length, which must change the expiry time of the hold but not that of the extension.

// maxGapExtensionCount bounds state.gapExtensions. A further extension is settled like a hold from before the gap.
const maxGapExtensionCount = 1 << 20

// gapExtension is part of the checkpoint format. It describes the latest extension of a ticket.
type gapExtension struct {
	Ticket       uint32
	HoldStart    uint32 // Distinguishes the ticket from an earlier one with its index.
	BaseExpiry   uint32 // ticket.Expiry at the last gap before the extension.
	Start        uint32 // Machine.nowCeiling at the extension.
	AddedSeconds uint32 // The part of ticket.Expiry that stands for the gaps.
}

func (m *Machine) findGapExtension(ticketIndex uint32) uint32 {
	index := m.gapExtensions.findFirst(m.hashKey(uint64(ticketIndex)))
	for index != 0 && m.gapExtensions.entries.get(index).Ticket != ticketIndex {
		index = m.gapExtensions.findNext(index)
	}
	return index
}

// recordGapExtension precedes the change of a ticket's expiry time by an extension.
func (m *Machine) recordGapExtension(ticketIndex uint32) {
	if m.findTimeGap(ticketIndex) == nil || !m.hasRule(ruleGapExtensions) {
		return
	}
	index := m.findGapExtension(ticketIndex)
	if index == 0 {
		if m.gapExtensions.getEntryCount() == maxGapExtensionCount {
			return
		}
		index, _ = m.gapExtensions.insert(m.hashKey(uint64(ticketIndex)))
	}
	t, entry := m.tickets.get(ticketIndex), m.gapExtensions.entries.mutate(index)
	if entry.HoldStart != t.getHoldStart() || m.findGapAfter(entry.Start) != nil {
		*entry = gapExtension{Ticket: ticketIndex, HoldStart: t.getHoldStart(), BaseExpiry: t.Expiry}
	}
	entry.Start, entry.AddedSeconds = m.nowCeiling, m.getUncountedSeconds(ticketIndex)
}

// settleExpiry returns the expiry time that a held ticket has after the settlement, and frees its gapExtension.
func (m *Machine) settleExpiry(ticketIndex uint32) uint32 {
	t, seconds, index := m.tickets.get(ticketIndex), m.getUncountedSeconds(ticketIndex), m.findGapExtension(ticketIndex)
	if index == 0 {
		return t.Expiry - seconds
	}
	entry := *m.gapExtensions.entries.get(index)
	m.gapExtensions.remove(index)
	if m.findTimeGap(ticketIndex) == nil || entry.HoldStart != t.getHoldStart() {
		return t.Expiry - seconds
	}
	laterSeconds := m.findGapAfter(entry.Start).getSeconds(entry.Start)
	return max(entry.BaseExpiry-seconds, t.Expiry-entry.AddedSeconds-laterSeconds)
}
