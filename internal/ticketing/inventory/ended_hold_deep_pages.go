package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/statestore"
)

// endedHoldTable.trieNodes has room for every node of every trie down to maxDepth. With ruleDeepPartitions a trie can
// be deeper, so that the IDs of one date can fill a table of the default size. Those leaves are in a hash table.

const (
	firstDeepPageArrayID = 330
	// extraDepthCount ends at the bits of a position that select its buckets.
	extraDepthCount = 3
)

// deepPages is part of the checkpoint format.
type deepPages struct {
	deepLeaves hashTable[deepLeaf]
	// deepPageCounts continues endedHoldPartition.PageCounts beyond maxDepth.
	deepPageCounts table[[extraDepthCount]uint32]
}

type deepLeaf struct {
	Partition, Depth uint16
	Prefix, Page     uint32
}

func newDeepPages(store *statestore.Store, undo *undoLog, t *endedHoldTable) deepPages {
	factory := &tableFactory{store: store, undo: undo, lastID: firstDeepPageArrayID - 1}
	return deepPages{
		deepLeaves:     newHashTable[deepLeaf](factory, len(t.pages.elements)),
		deepPageCounts: newTable[[extraDepthCount]uint32](factory, int(t.partitionCount)),
	}
}

func hashDeepLeaf(partition, depth uint16, prefix uint32) uint32 {
	return hashWords(0x9e3779b97f4a7c15, makeKey(uint32(partition), uint32(depth)), uint64(prefix))
}

func (t *endedHoldTable) findDeepLeaf(partition, depth uint16, prefix uint32) uint32 {
	index := t.deepLeaves.findFirst(hashDeepLeaf(partition, depth, prefix))
	for ; index != 0; index = t.deepLeaves.findNext(index) {
		if leaf := t.deepLeaves.entries.get(index); *leaf == (deepLeaf{partition, depth, prefix, leaf.Page}) {
			break
		}
	}
	return index
}

// findLeafPage returns the page of a node, or 0 if it is no leaf.
func (t *endedHoldTable) findLeafPage(partition, depth uint16, prefix uint32) uint32 {
	if depth <= t.maxDepth {
		return *t.trieNodes.get(t.getTrieNode(partition, depth, prefix))
	}
	return t.deepLeaves.entries.get(t.findDeepLeaf(partition, depth, prefix)).Page
}

// setLeafPage makes the node of description a leaf, or with page 0 no longer one.
func (t *endedHoldTable) setLeafPage(description *endedHoldPage, page uint32) {
	switch partition, depth, prefix := description.Partition, description.Depth, description.Prefix; {
	case depth <= t.maxDepth:
		*t.trieNodes.mutate(t.getTrieNode(partition, depth, prefix)) = page
	case page == 0:
		t.deepLeaves.remove(t.findDeepLeaf(partition, depth, prefix))
	default:
		_, leaf := t.deepLeaves.insert(hashDeepLeaf(partition, depth, prefix))
		*leaf = deepLeaf{partition, depth, prefix, page}
	}
}

// mutatePageCount returns the number of the pages with the partition and the depth of description.
func (t *endedHoldTable) mutatePageCount(description *endedHoldPage) *uint32 {
	if description.Depth <= t.maxDepth {
		return &t.partitions.mutate(uint32(description.Partition)).PageCounts[description.Depth]
	}
	return &t.deepPageCounts.mutate(uint32(description.Partition))[description.Depth-t.maxDepth-1]
}

// findDeepPage returns the page of a getTriePath at one of the depths that have a bit in depthMask, or 0.
func (t *endedHoldTable) findDeepPage(partition uint16, path, depthMask uint32) (page uint32) {
	for ; page == 0 && depthMask != 0; depthMask &= depthMask - 1 {
		depth := uint16(bits.TrailingZeros32(depthMask))
		page = t.findLeafPage(partition, depth, path>>(32-depth))
	}
	return page
}
