package eventlogapp

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/statestore"
)

func TestReusedActorIDKeepsTheEarlierName(t *testing.T) {
	store := statestore.New()
	defer store.Close()
	table := newActorTable(store)
	var numbers []uint64
	for _, sender := range []struct {
		actor uint32
		name  byte
	}{{7, 'a'}, {8, 'b'}, {7, 'a'}, {7, 'c'}} {
		table.SetActor(sender.actor, nil)
		table.SetActorName(&actorName{sender.name})
		table.reloadActors()
		table.SetActor(sender.actor, nil)
		numbers = append(numbers, uint64(table.currentNumber))
	}
	if expected := []uint64{1, 2, 1, 3}; !slices.Equal(numbers, expected) {
		t.Errorf("the numbers are %v, expected %v", numbers, expected)
	}
	if names, expected := table.FindNames(0, numbers), []string{"a", "b", "a", "c"}; !slices.Equal(names, expected) {
		t.Errorf("the names are %q, expected %q", names, expected)
	}
	if names := table.FindNames(0, []uint64{4}); names != nil {
		t.Errorf("the names of an unassigned number are %q, expected nil", names)
	}
}
