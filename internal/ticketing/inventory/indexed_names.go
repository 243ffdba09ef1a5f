package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// indexedNames is the part of the seatIndex for the class names of one show.
type indexedNames struct {
	names [nameKindCount][]reservation.ClassName // From number 1.
	// basis spans the digests of the price levels over GF(2). No element has the lowest set bit of an earlier one. It
	// is nil until it is needed.
	basis []levelSum
}

// levelSum is the exclusive or of the digests of some price levels.
type levelSum struct {
	low, high uint64
	levels    uint64 // Bit n stands for number n.
}

func newLevelSum(digest reservation.ID, levels uint64) levelSum {
	return levelSum{binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:]), levels}
}

func (m *Machine) getIndexedNames(showIndex uint32) *indexedNames {
	if indexed := getOptional(m.seatIndex.names, showIndex); indexed != nil {
		return indexed
	}
	indexed := &indexedNames{}
	for kind := range nameKindCount {
		for number := range uint32(m.saleSettings.get(showIndex).NameCounts[kind]) {
			entry := m.classNames.entries.get(m.findNameEntry(showIndex, kind, number+1))
			indexed.names[kind] = append(indexed.names[kind], entry.Name)
		}
	}
	m.seatIndex.names = setOptional(m.seatIndex.names, showIndex, indexed)
	return indexed
}

// reduceSum is one pass of Gaussian elimination.
func (indexed *indexedNames) reduceSum(sum levelSum) levelSum {
	for _, element := range indexed.basis {
		if sum.low&element.low&-element.low != 0 || element.low == 0 && sum.high&element.high&-element.high != 0 {
			sum = levelSum{sum.low ^ element.low, sum.high ^ element.high, sum.levels ^ element.levels}
		}
	}
	return sum
}

// findPriceLevels returns a bit for the number of each argument of reservation.Event.WithPriceLevels. At most 63
// digests of 128 bits span the set of an unknown name with a probability of 2^-65.
func (indexed *indexedNames) findPriceLevels(digest reservation.ID) (levels uint64, exists bool) {
	if names := indexed.names[nameKindPriceLevel]; indexed.basis == nil {
		for index, name := range names {
			if !eventview.ComposeName(name[:]) || !slices.Contains(names, name) {
				indexed.basis = append(indexed.basis, indexed.reduceSum(newLevelSum(name.ComputeDigest(), 2<<index)))
			}
		}
	}
	sum := indexed.reduceSum(newLevelSum(digest, 0))
	return sum.levels, sum.low|sum.high == 0
}
