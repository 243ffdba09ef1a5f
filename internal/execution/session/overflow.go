package session

// A session that registers while the table has Limits.MaxSessionCount sessions is an overflow session. It
// works like any other, but a later overflow session may evict it. So a full table locks nobody out, and
// a flood of registrations cannot end a session that was registered below the limit.
//
// Table.overflowIDs lists the overflow sessions. It is a set-associative cache: each registration takes
// the next set, and in it an unused entry or else that of the least recently used session of the actor with
// the most overflow sessions.

// overflowSetSize is the number of entries of one set. Eviction before the list is nearly full needs
// that many long-lived sessions in one set.
const overflowSetSize = 16

// allocateOverflowEntry returns the entry for the ID of a new overflow session of actor, after any eviction. It returns
// nil rather than evict a session of a credential that has fewer.
func (t *Table) allocateOverflowEntry(serial uint64, actor uint32) *uint64 {
	firstIndex := int(serial%uint64(t.overflowIDs.GetMaxLength()/overflowSetSize)) * overflowSetSize
	victimIndex, victimExpiry, victimCount := firstIndex, int64(endOfTime), int64(0)
	for offset, id := range t.overflowIDs.GetRange(firstIndex, overflowSetSize) {
		session := t.records.Get(int(id & slotMask))
		if id == 0 || session.id != id {
			return t.overflowIDs.Mutate(firstIndex + offset)
		}
		count := t.accounts.getAccount(t.owners.Get(int(id & slotMask)).actor).size
		if count > victimCount || count == victimCount && session.expiresAt < victimExpiry {
			victimIndex, victimExpiry, victimCount = firstIndex+offset, session.expiresAt, count
		}
	}
	if victimCount != 0 && victimCount < t.accounts.getAccount(actor).size {
		return nil
	}
	entry := t.overflowIDs.Mutate(victimIndex)
	t.removeSession(int(*entry & slotMask))
	return entry
}
