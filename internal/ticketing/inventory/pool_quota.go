package inventory

import "github.com/palomar-seats/packlog/reservation"

// The limit of seats bounds the tickets of seated sections, but a pool may exceed the whole table of tickets.
// See journal/bugs/275-shares-of-tickets-and-streams.md.

// In the last part of the table, the pools of a show leave reservedTicketFactor times as many free as they have.
const (
	reservedTicketDivisor = 8
	reservedTicketFactor  = 32
)

// fitsPoolQuota reports whether the pools of a show, with quantity more tickets, leave as many free as they have.
// The only show of a cluster has no quota.
func (m *Machine) fitsPoolQuota(showIndex, quantity uint32) bool {
	showCount := uint64(*m.poolTicketCounts.get(showIndex)) + uint64(quantity)
	usedCount, limit := m.countLimitedTickets()+uint64(quantity), m.tableLimits[reservation.TableTickets]
	if usedCount > limit-limit/reservedTicketDivisor && m.hasRule(ruleTicketReserve) {
		showCount *= reservedTicketFactor
	}
	return usedCount+showCount <= limit || m.shows.getEntryCount() == 1 || !m.hasRule(ruleShowQuotas)
}

func (m *Machine) addPoolTicketCount(showIndex uint32, difference int) {
	if m.hasRule(ruleShowQuotas) {
		*m.poolTicketCounts.mutate(showIndex) += uint32(difference)
	}
}

// countPoolTickets adds the tickets of the rules before wire.RulesVersion2, also those of deleted shows.
func (m *Machine) countPoolTickets() {
	for index := range m.header.get(0).SectionCount {
		if s := m.sections.get(index + 1); s.IsPool {
			m.addPoolTicketCount(s.Show, int(s.HeldCount+s.SoldCount))
		}
	}
}
