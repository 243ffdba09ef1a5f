package inventory

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// A change refers to its credential and its class by number. The feed must not depend on a read of the state, which
// needs a primary, so the machine publishes a copy of the names.

const (
	firstFeedNameArrayID = 350
	// maxDeletedNameCount bounds the class names of deleted shows that are kept for the feed.
	maxDeletedNameCount = 1 << 18
)

type deletedName struct {
	Key  uint64 // See eventview.MakeNameKey.
	Name reservation.ClassName
}

type feedNameState struct {
	deletedNameCount table[uint64]
	deletedNames     table[deletedName] // A ring.

	// These are not replicated. publishedNames has those of the prepares up to publishedOp, by key.
	publishedNames *sync.Map
	publishedOp    *atomic.Uint64
	currentOp      uint64
}

func newFeedNameState(store *statestore.Store, undo *undoLog, ceilings *tableLimits) feedNameState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstFeedNameArrayID - 1}
	nameCount := min(int(ceilings[reservation.TableSections]), maxDeletedNameCount)
	return feedNameState{
		deletedNameCount: newTable[uint64](factory, 1), deletedNames: newTable[deletedName](factory, nameCount),
		publishedNames: new(sync.Map), publishedOp: new(atomic.Uint64),
	}
}

// FindNames returns the names of keys from the changes up to op, with an empty one for each unknown key. It returns nil
// if a name may yet be published. Any goroutine may call it.
func (m *Machine) FindNames(op uint64, keys []uint64) []string {
	names, wasPublished := make([]string, len(keys)), m.publishedOp.Load() >= op
	for index, key := range keys {
		name, exists := m.publishedNames.Load(key)
		if !exists && (!wasPublished || m.publishedOp.Load() < op) {
			return nil
		}
		names[index], _ = name.(string)
	}
	return names
}

func (m *Machine) publishActorName(actorIndex uint32) {
	paddedName := &m.actors.entries.get(actorIndex).Name
	if name := bytes.TrimRight(paddedName[:], "\x00"); len(name) != 0 {
		m.lastActorsByName[*paddedName] = max(m.lastActorsByName[*paddedName], actorIndex)
		m.publishedNames.Store(eventview.MakeNameKey(eventview.NameCredential, 0, actorIndex), string(name))
	}
}

func (m *Machine) makeFeedNameKey(entry *className) uint64 {
	showID := m.shows.entries.get(uint32(entry.Key >> 32)).ID
	return eventview.MakeNameKey(uint32(entry.Key)>>8, showID, uint32(uint8(entry.Key)))
}

// publishClassName may be followed by a rollback. No change then has the key until it is published again.
func (m *Machine) publishClassName(entry *className) {
	m.publishedNames.Store(m.makeFeedNameKey(entry), entry.Name.String())
}

// keepDeletedName precedes the removal of entry.
func (m *Machine) keepDeletedName(entry *className) {
	if !m.hasRule(ruleActors) {
		return
	}
	count := m.deletedNameCount.mutate(0)
	slot := m.deletedNames.mutate(uint32(*count % uint64(len(m.deletedNames.elements))))
	m.publishedNames.Delete(slot.Key)
	*slot = deletedName{Key: m.makeFeedNameKey(entry), Name: entry.Name}
	*count++
}

// publishAllNames follows a reset or a load of the store.
func (m *Machine) publishAllNames() {
	m.publishedOp.Store(0)
	m.currentOp = 0
	m.publishedNames.Clear()
	clear(m.lastActorsByName)
	deletedCount := min(*m.deletedNameCount.get(0), uint64(len(m.deletedNames.elements)))
	for _, deleted := range m.deletedNames.elements[:deletedCount] {
		m.publishedNames.Store(deleted.Key, deleted.Name.String())
	}
	for _, entry := range m.classNames.entries.getRange(1, m.classNames.header.get(0).EntryEnd) {
		if entry.Key != 0 {
			m.publishClassName(&entry)
		}
	}
	for index := range m.actors.header.get(0).EntryEnd {
		m.publishActorName(index + 1)
	}
}
