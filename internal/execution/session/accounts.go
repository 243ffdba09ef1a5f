package session

import "github.com/palomar-seats/packlog/internal/storage/arraystore"

// account is an actor's use of one table. A slot of accountTable is free if entryCount is 0.
type account struct {
	actor, entryCount uint32
	// size is in bytes for keys, and counts the overflow sessions for sessions.
	size int64
}

// accountTable is a hash table with linear probing. An actor is part of a cryptographic hash, so it is its own.
type accountTable struct {
	slots     *arraystore.Array[account]
	usedCount *arraystore.Array[int64]
}

// newAccountTable uses the array IDs firstID and firstID + 1.
func newAccountTable(store *arraystore.Store, firstID uint32, limits Limits) accountTable {
	slotCount := 1 << 6
	if limits.IsRaisable {
		slotCount = 1 << 18
	}
	return accountTable{
		slots:     arraystore.NewArray[account](store, firstID, slotCount),
		usedCount: arraystore.NewArray[int64](store, firstID+1, 1),
	}
}

func (t accountTable) wrapIndex(index int) int { return index & (t.slots.GetMaxLength() - 1) }

// findSlot returns the index of the account of actor, or else of the free slot for it.
func (t accountTable) findSlot(actor uint32) int {
	for index := t.wrapIndex(int(actor)); ; index = t.wrapIndex(index + 1) {
		if slot := t.slots.Get(index); slot.entryCount == 0 || slot.actor == actor {
			return index
		}
	}
}

func (t accountTable) getAccount(actor uint32) account { return *t.slots.Get(t.findSlot(actor)) }

func (t accountTable) isAtLimit(sender Sender) bool {
	return sender.MaxEntryCount != 0 && t.getAccount(sender.Actor).entryCount >= sender.MaxEntryCount
}

// addEntry returns the argument for removeEntry: actor, or 0 if the table has no space for another account.
func (t accountTable) addEntry(actor uint32, size int64) (chargedActor uint32) {
	if t.getAccount(actor).entryCount == 0 && *t.usedCount.Get(0) >= int64(t.slots.GetMaxLength())*3/4 {
		actor = 0
	}
	slot := t.slots.Mutate(t.findSlot(actor))
	if slot.entryCount == 0 {
		*t.usedCount.Mutate(0)++
	}
	*slot = account{actor: actor, entryCount: slot.entryCount + 1, size: slot.size + size}
	return actor
}

func (t accountTable) removeEntry(actor uint32, size int64) {
	freeIndex := t.findSlot(actor)
	slot := t.slots.Mutate(freeIndex)
	slot.size -= size
	if slot.entryCount--; slot.entryCount != 0 {
		return
	}
	*t.usedCount.Mutate(0)--
	for index := t.wrapIndex(freeIndex + 1); t.slots.Get(index).entryCount != 0; index = t.wrapIndex(index + 1) {
		if next := *t.slots.Get(index); t.wrapIndex(index-int(next.actor)) >= t.wrapIndex(index-freeIndex) {
			*t.slots.Mutate(freeIndex), freeIndex = next, index
		}
	}
	*t.slots.Mutate(freeIndex) = account{}
}
