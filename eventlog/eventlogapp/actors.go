package eventlogapp

import (
	"bytes"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/statestore"
)

const (
	actorNumberMapID, actorNameArrayID = 3, 4
	// maxActorCount bounds the credentials of a log's whole history. Further ones have number 0.
	maxActorCount = 1 << 20
)

type actorName = [multibatch.MaxActorNameSize]byte

// actorTable numbers the credentials that have sent a request, from 1. See journal/2262-actors.md.
type actorTable struct {
	// numbers has the multibatch.Batch.Actor as its key.
	numbers *statestore.Map[uint32, uint32]
	// names has the name of number n at index n - 1, and is zero after the last one.
	names *statestore.Array[actorName]
	// publishedNames is the content of names for other goroutines. Only appends reuse its array.
	publishedNames atomic.Pointer[[]string] `statestore:",derived"`
	// The sender of the current batch.
	currentActor, currentNumber uint32 `statestore:",derived"`
}

func newActorTable(store *statestore.Store) *actorTable {
	t := &actorTable{
		numbers: statestore.NewMap[uint32, uint32](store, actorNumberMapID, maxActorCount),
		names:   statestore.NewArray[actorName](store, actorNameArrayID, maxActorCount),
	}
	t.publishedNames.Store(new([]string))
	return t
}

func decodeActorName(name actorName) string { return string(bytes.TrimRight(name[:], "\x00")) }

// SetActor precedes each batch.
func (t *actorTable) SetActor(actor uint32, _ *multibatch.ActorLimits) {
	if actor != t.currentActor {
		t.currentActor = actor
		t.currentNumber, _ = t.numbers.Get(actor)
	}
}

// SetActorName names the actor of the last SetActor. Another name gets another number, since the registry of a restored
// cluster may reuse an ID.
func (t *actorTable) SetActorName(name *actorName) {
	names := *t.publishedNames.Load()
	isKnown := t.currentNumber != 0 && t.names.Get(int(t.currentNumber-1)) == *name
	if isKnown || t.currentActor == 0 || name[0] == 0 {
		return
	}
	if len(names) == maxActorCount {
		t.currentNumber = 0
		t.numbers.Delete(t.currentActor)
		return
	}
	*t.names.Mutate(len(names)) = *name
	t.currentNumber = uint32(len(names) + 1)
	t.numbers.Set(t.currentActor, t.currentNumber)
	t.publishedNames.Store(new(append(names, decodeActorName(*name))))
}

// FindNames returns the names of numbers, or nil if one is not published. Any goroutine may call it.
func (t *actorTable) FindNames(_ uint64, numbers []uint64) []string {
	publishedNames, names := *t.publishedNames.Load(), make([]string, len(numbers))
	for index, number := range numbers {
		if number == 0 || number > uint64(len(publishedNames)) {
			return nil
		}
		names[index] = publishedNames[number-1]
	}
	return names
}

// reloadActors follows a reset or a load of the store.
func (t *actorTable) reloadActors() {
	var names []string
	for len(names) < maxActorCount && t.names.Get(len(names))[0] != 0 {
		names = append(names, decodeActorName(t.names.Get(len(names))))
	}
	t.currentActor, t.currentNumber = 0, 0
	t.publishedNames.Store(&names)
}
