package statestore

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func newTestStore(t testing.TB) *Store {
	store := New()
	t.Cleanup(store.Close)
	return store
}

// measureHeight fails the test unless the subtree of index is an AVL tree with correct Height fields.
func measureHeight[K, V any](t *testing.T, m *Map[K, V], index uint32) uint32 {
	if index == 0 {
		return 0
	}
	node := m.getNode(index)
	first, second := measureHeight(t, m, node.Links[left]), measureHeight(t, m, node.Links[right])
	if max(first, second)-min(first, second) > 1 || node.Height != 1+max(first, second) {
		t.Fatalf("node %d has Height %d, and its children have heights %d and %d", index, node.Height, first, second)
	}
	return node.Height
}

func TestMapMatchesAGoMap(t *testing.T) {
	const capacity, keyCount = 100, 200
	random := rand.New(rand.NewPCG(1, 2))
	actual, expected := NewMap[int16, uint64](newTestStore(t), 1, capacity), map[int16]uint64{}
	for step := range 20_000 {
		key, value := int16(random.IntN(keyCount)-keyCount/2), random.Uint64()
		expectedValue, isExpected := expected[key]
		if actualValue, exists := actual.Get(key); actualValue != expectedValue || exists != isExpected {
			t.Fatalf("step %d: Get(%d) is %d, %t, expected %d", step, key, actualValue, exists, expectedValue)
		}
		isShrinking := step/2000%2 == 1
		if isShrinking || random.IntN(3) == 0 {
			actual.Delete(key)
			delete(expected, key)
		} else {
			isStored := actual.Set(key, value)
			if isStored != (isExpected || len(expected) < capacity) {
				t.Fatalf("step %d: Set(%d) returns %t with %d entries", step, key, isStored, len(expected))
			}
			if isStored {
				expected[key] = value
			}
		}
		measureHeight(t, actual, actual.getRoot())
		if !maps.Equal(maps.Collect(actual.Iterate()), expected) || actual.GetCount() != len(expected) {
			t.Fatalf("step %d: the entries are %v, expected %v", step, maps.Collect(actual.Iterate()), expected)
		}
		var actualKeys []int16
		for laterKey := range actual.IterateFrom(key) {
			actualKeys = append(actualKeys, laterKey)
		}
		keys := slices.Sorted(maps.Keys(expected))
		if position, _ := slices.BinarySearch(keys, key); !slices.Equal(actualKeys, keys[position:]) {
			t.Fatalf("step %d: IterateFrom(%d) yields %v, expected %v", step, key, actualKeys, keys[position:])
		}
	}
}

func TestMapSortsStructKeysAndAllowsDeleteDuringIteration(t *testing.T) {
	type key struct {
		Deadline int64
		Number   uint32
		Pair     [2]int8
		Name     [2]byte
	}
	random := rand.New(rand.NewPCG(3, 4))
	keys, unique := NewMap[key, struct{}](newTestStore(t), 1, 1000), map[key]bool{}
	for range keys.GetCapacity() {
		next := key{
			random.Int64N(3) - 1, random.Uint32N(3) * (1<<31 - 1),
			[2]int8{int8(random.IntN(3) - 1), int8(random.IntN(3) - 1)},
			[2]byte{byte(100 * random.IntN(3)), byte(random.IntN(3))},
		}
		unique[next] = keys.Set(next, struct{}{})
	}
	expected := slices.SortedFunc(maps.Keys(unique), func(a, b key) int {
		return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.Number, b.Number),
			slices.Compare(a.Pair[:], b.Pair[:]), bytes.Compare(a.Name[:], b.Name[:]))
	})
	var actual []key
	for next := range keys.Iterate() {
		actual = append(actual, next)
		keys.Delete(next)
	}
	if !slices.Equal(actual, expected) || keys.GetCount() != 0 {
		t.Fatalf("%d keys remain after the keys %v, expected %v", keys.GetCount(), actual, expected)
	}
}

func TestInvalidDeclarationNamesItsCause(t *testing.T) {
	type padded struct {
		IsOpen  bool
		Balance int32
	}
	for expected, declare := range map[string]func(*Store){
		"element.Name has type string":      func(s *Store) { NewArray[struct{ Name string }](s, 1, 1) },
		"element.Expiry has type time.Time": func(s *Store) { NewArray[struct{ Expiry time.Time }](s, 1, 1) },
		"element[0].IsOpen is followed by":  func(s *Store) { NewArray[[2]padded](s, 1, 1) },
		`add the field "_ [3]byte"`:         func(s *Store) { NewMap[padded, bool](s, 1, 1) },
		"value has type *int":               func(s *Store) { NewMap[int, *int](s, 1, 1) },
		"the key contains a float64":        func(s *Store) { NewMap[[2]float64, int](s, 1, 1) },
		"capacity is 0":                     func(s *Store) { NewMap[int, int](s, 1, 0) },
		"ID 118 is reserved":                func(s *Store) { NewMap[int, int](s, 118, 1) },
		"already that of array 1 of bool":   func(s *Store) { NewArray[bool](s, 1, 1); NewMap[int, int](s, 1, 1) },
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
					t.Errorf("the panic is %q", message)
				}
			}()
			declare(newTestStore(t))
		})
	}
}

func BenchmarkMap(b *testing.B) {
	const multiplier = 0x9e3779b97f4a7c15 // Scatters consecutive numbers.
	for _, count := range []uint64{1000, 1_000_000} {
		m := NewMap[uint64, uint64](newTestStore(b), 1, int(count))
		for number := range count {
			m.Set(number*multiplier, number)
		}
		random := rand.New(rand.NewPCG(5, 6))
		b.Run(fmt.Sprintf("Get/%d", count), func(b *testing.B) {
			for b.Loop() {
				m.Get(random.Uint64N(count) * multiplier)
			}
		})
		b.Run(fmt.Sprintf("DeleteAndSet/%d", count), func(b *testing.B) {
			for b.Loop() {
				key := random.Uint64N(count) * multiplier
				m.Delete(key)
				m.Set(key, 1)
			}
		})
	}
}
