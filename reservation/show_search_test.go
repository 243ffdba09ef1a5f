package reservation

import "testing"

func TestAllocationKeepsAnyNumberOfPriceLevels(t *testing.T) {
	hold, class := NewHoldInShow(1, 2, ID{1}, ID{2}, 0), Class{Allocation: ClassName{'p'}}
	for _, names := range [][]ClassName{{}, {{'g'}}, {{'g'}, {'s'}}} {
		actual := hold.WithPriceLevels(names...).WithClass(class)
		if expected := hold.WithClass(class).WithPriceLevels(names...); actual != expected {
			t.Errorf("price levels %v: event = %+v, expected %+v", names, actual, expected)
		}
	}
}

func TestShowSelectionInvalidatesOtherOperations(t *testing.T) {
	hold := NewHoldBestAvailable(1, 0, 2, ID{1}, ID{2}, 0)
	for _, event := range []Event{
		hold.WithPriceLevels(ClassName{'g'}, ClassName{'s'}).WithClass(Class{Allocation: ClassName{'p'}}),
		hold.WithPriceLevels(), hold.WithSectionRange(0, 0), hold.WithSectionGroup(ClassName{'u'}),
	} {
		if event.Section != hold.Section || event.Reserved == hold.Reserved {
			t.Errorf("event = %+v, expected section 0 and a nonzero reserved byte", event)
		}
	}
}
