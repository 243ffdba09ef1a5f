package statestore

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"reflect"

	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// MaxMapCapacity bounds the capacity of a Map.
const MaxMapCapacity = math.MaxInt32 - 1

// Map is a sorted map in a Store. Each operation takes O(log n) time, whatever keys the clients choose. It uses
// memory only for the most entries that it has held at once.
//
// Integers are sorted by value, and arrays and structs by their first element or field that differs. So a map
// whose key starts with a deadline is an expiry queue.
type Map[K, V any] struct {
	// nodes holds an AVL tree. Index 0 means no node, and that element is the header: see rootLink.
	nodes *arraystore.Array[mapNode[K, V]]
	order keyOrder[K]
}

// mapNode may have implicit padding, which stays zero because only its fields are assigned.
type mapNode[K, V any] struct {
	// Links holds the indexes of the left and the right child. In a free node, left is the next free node.
	Links  [2]uint32
	Height uint32
	// Count is the number of entries in the header, and 0 elsewhere.
	Count uint32
	Key   K
	Value V
}

// The indexes of mapNode.Links.
const (
	left, right        = 0, 1
	rootLink, freeLink = 0, 1 // In the header: the root, and the first free node.
)

// NewMap adds a map of at most capacity entries to store. K, V and id follow the rules of [NewArray], and K must
// contain no floating-point number. V may be struct{}. An element consists of K, V and 16 more bytes.
func NewMap[K, V any](store *Store, id uint32, capacity int) *Map[K, V] {
	requireUnreservedID(id)
	keyType, valueType := reflect.TypeFor[K](), reflect.TypeFor[V]()
	order, orderError := appendKeyParts(nil, keyType, 0)
	err := cmp.Or(arraystore.CheckFlatType(keyType, "key"), arraystore.CheckFlatType(valueType, "value"), orderError)
	if err != nil {
		panic(fmt.Sprintf("statestore: map %d: %v", id, err))
	}
	if capacity < 1 || capacity > MaxMapCapacity {
		panic(fmt.Sprintf("statestore: map %d: capacity is %d, expected 1 to %d", id, capacity, MaxMapCapacity))
	}
	nodes := arraystore.NewPaddedArray[mapNode[K, V]]((*arraystore.Store)(store), id, capacity+1)
	nodes.FixOuterFields() // The order of the tree depends on which bytes are the key.
	return &Map[K, V]{nodes: nodes, order: order}
}

// GetCount returns the number of entries.
func (m *Map[K, V]) GetCount() int { return int(m.getNode(0).Count) }

// GetCapacity returns the largest possible number of entries.
func (m *Map[K, V]) GetCapacity() int { return m.nodes.GetMaxLength() - 1 }

// Get returns a copy of the value of key.
func (m *Map[K, V]) Get(key K) (value V, exists bool) {
	index := m.findNode(&key)
	return m.getNode(index).Value, index != 0
}

// Set adds or replaces the value of key. If key is new and the map is full, it changes nothing and returns false.
func (m *Map[K, V]) Set(key K, value V) (isStored bool) {
	index := m.findNode(&key)
	if index == 0 {
		if m.GetCount() == m.GetCapacity() {
			return false
		}
		index = m.allocateNode(key)
		m.setLink(0, rootLink, m.insertNode(m.getRoot(), index))
	}
	m.mutateNode(index).Value = value
	return true
}

// Delete removes key, if it exists.
func (m *Map[K, V]) Delete(key K) {
	index := m.findNode(&key)
	if index == 0 {
		return
	}
	m.setLink(0, rootLink, m.unlinkNode(m.getRoot(), index))
	header, node := m.mutateNode(0), m.mutateNode(index)
	node.Key, node.Value, node.Height = header.Key, header.Value, 0
	node.Links = [2]uint32{left: header.Links[freeLink]}
	header.Links[freeLink] = index
	header.Count--
}

// Iterate yields all entries in ascending order of their keys. The loop's body may call Set and Delete: each step
// yields the lowest key that is then above the previous one.
func (m *Map[K, V]) Iterate() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.yieldEntries(m.findLowestNode(m.getRoot()), yield) }
}

// IterateFrom is Iterate without the keys below firstKey.
func (m *Map[K, V]) IterateFrom(firstKey K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		m.yieldEntries(cmp.Or(m.findNode(&firstKey), m.findNextNode(&firstKey)), yield)
	}
}

func (m *Map[K, V]) yieldEntries(index uint32, yield func(K, V) bool) {
	for index != 0 {
		key := m.getNode(index).Key
		if !yield(key, m.getNode(index).Value) {
			return
		}
		index = m.findNextNode(&key)
	}
}

func (m *Map[K, V]) getNode(index uint32) *mapNode[K, V]    { return m.nodes.Get(int(index)) }
func (m *Map[K, V]) mutateNode(index uint32) *mapNode[K, V] { return m.nodes.Mutate(int(index)) }
func (m *Map[K, V]) getRoot() uint32                        { return m.getLink(0, rootLink) }
func (m *Map[K, V]) getLink(index uint32, side int) uint32  { return m.getNode(index).Links[side] }

// setLink avoids a redundant write, which would add the node's chunk to the next checkpoint.
func (m *Map[K, V]) setLink(index uint32, side int, child uint32) {
	if m.getLink(index, side) != child {
		m.mutateNode(index).Links[side] = child
	}
}

func (m *Map[K, V]) getChildHeight(index uint32, side int) uint32 {
	return m.getNode(m.getLink(index, side)).Height
}

// selectSide returns left if key is below that of the node at index, and otherwise right.
func (m *Map[K, V]) selectSide(index uint32, key *K) int {
	if m.order.compareKeys(key, &m.getNode(index).Key) < 0 {
		return left
	}
	return right
}

func (m *Map[K, V]) findNode(key *K) uint32 {
	for index := m.getRoot(); index != 0; {
		node := m.getNode(index)
		switch comparison := m.order.compareKeys(key, &node.Key); {
		case comparison < 0:
			index = node.Links[left]
		case comparison > 0:
			index = node.Links[right]
		default:
			return index
		}
	}
	return 0
}

// findNextNode returns the node with the lowest key above key.
func (m *Map[K, V]) findNextNode(key *K) (next uint32) {
	for index := m.getRoot(); index != 0; {
		side := m.selectSide(index, key)
		if side == left {
			next = index
		}
		index = m.getLink(index, side)
	}
	return next
}

func (m *Map[K, V]) findLowestNode(root uint32) (lowest uint32) {
	for index := root; index != 0; index = m.getLink(index, left) {
		lowest = index
	}
	return lowest
}

func (m *Map[K, V]) allocateNode(key K) uint32 {
	header := m.mutateNode(0)
	header.Count++
	index := cmp.Or(header.Links[freeLink], header.Count) // Without a free node, all lower indexes are in use.
	node := m.mutateNode(index)
	header.Links[freeLink] = node.Links[left]
	node.Key, node.Links[left], node.Height = key, 0, 1
	return index
}

// insertNode adds the node at index to the subtree of root.
func (m *Map[K, V]) insertNode(root, index uint32) (newRoot uint32) {
	if root == 0 {
		return index
	}
	side := m.selectSide(root, &m.getNode(index).Key)
	m.setLink(root, side, m.insertNode(m.getLink(root, side), index))
	return m.rebalanceSubtree(root)
}

// unlinkNode removes the node at index from the subtree of root, which contains it.
func (m *Map[K, V]) unlinkNode(root, index uint32) (newRoot uint32) {
	if root != index {
		side := m.selectSide(root, &m.getNode(index).Key)
		m.setLink(root, side, m.unlinkNode(m.getLink(root, side), index))
		return m.rebalanceSubtree(root)
	}
	children := m.getNode(index).Links
	if children[right] == 0 {
		return children[left]
	}
	successor := m.findLowestNode(children[right])
	children[right] = m.unlinkNode(children[right], successor)
	m.mutateNode(successor).Links = children
	return m.rebalanceSubtree(successor)
}

// rebalanceSubtree requires balanced children whose heights differ by at most 2.
func (m *Map[K, V]) rebalanceSubtree(root uint32) (newRoot uint32) {
	for side := left; side <= right; side++ {
		if m.getChildHeight(root, side) <= m.getChildHeight(root, 1-side)+1 {
			continue
		}
		if child := m.getLink(root, side); m.getChildHeight(child, 1-side) > m.getChildHeight(child, side) {
			m.setLink(root, side, m.rotateSubtree(child, 1-side))
		}
		return m.rotateSubtree(root, side)
	}
	m.updateHeight(root)
	return root
}

// rotateSubtree makes the child at side the new root.
func (m *Map[K, V]) rotateSubtree(root uint32, side int) (newRoot uint32) {
	child := m.getLink(root, side)
	m.setLink(root, side, m.getLink(child, 1-side))
	m.setLink(child, 1-side, root)
	m.updateHeight(root)
	m.updateHeight(child)
	return child
}

func (m *Map[K, V]) updateHeight(index uint32) {
	height := 1 + max(m.getChildHeight(index, left), m.getChildHeight(index, right))
	if m.getNode(index).Height != height {
		m.mutateNode(index).Height = height
	}
}
