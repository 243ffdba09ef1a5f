package generator

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"

	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// aliasTable draws an index by weight in constant time (Vose's alias method).
type aliasTable []aliasColumn

type aliasColumn struct {
	// threshold is the probability, scaled to 2^32, of the column's own index.
	threshold uint32
	alias     uint32
}

func newAliasTable(weights []float64) aliasTable {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	table := make(aliasTable, len(weights))
	scaled := make([]float64, len(weights))
	var small, large []uint32
	for index, weight := range weights {
		table[index].alias = uint32(index)
		scaled[index] = weight / total * float64(len(weights))
		if scaled[index] < 1 {
			small = append(small, uint32(index))
		} else {
			large = append(large, uint32(index))
		}
	}
	for len(small) > 0 && len(large) > 0 {
		receiver, donor := small[len(small)-1], large[len(large)-1]
		small = small[:len(small)-1]
		table[receiver] = aliasColumn{threshold: uint32(scaled[receiver] * math.MaxUint32), alias: donor}
		scaled[donor] -= 1 - scaled[receiver]
		if scaled[donor] < 1 {
			small, large = append(small, donor), large[:len(large)-1]
		}
	}
	return table
}

func (table aliasTable) drawIndex(random *venue.Random) uint32 {
	index, fraction := bits.Mul64(random.Uint64(), uint64(len(table)))
	column := table[index]
	// A mask instead of a branch, which would be mispredicted about as often as not.
	ownMask := uint32((fraction>>32 - uint64(column.threshold)) >> 32)
	return uint32(index)&ownMask | column.alias&^ownMask
}

// trafficModel holds the distributions of one phase. It is immutable, so streams share it.
type trafficModel struct {
	workload.Traffic
	// eventCounts is indexed by event count, operations like operationsByIndex, sections by section index.
	eventCounts, operations, sections aliasTable
}

// trafficCompiler builds traffic models and reuses the section tables, which can be large.
type trafficCompiler struct {
	sectionsByRank  []int
	sectionsPerShow int
	sectionTables   map[skewKey]aliasTable
}

// skewKey is a workload.Skew by value. showZipfExponent is negative if that has none.
type skewKey struct{ zipfExponent, hotSectionFraction, showZipfExponent float64 }

// newTrafficCompiler ranks the sections by seed alone, so every process agrees on the hot ones.
func newTrafficCompiler(seed uint64, showCount, sectionsPerShow int) *trafficCompiler {
	return &trafficCompiler{
		sectionsByRank:  rand.New(rand.NewPCG(seed, 0x5ec7)).Perm(showCount * sectionsPerShow),
		sectionsPerShow: sectionsPerShow,
		sectionTables:   map[skewKey]aliasTable{},
	}
}

func (compiler *trafficCompiler) compileTraffic(traffic workload.Traffic) *trafficModel {
	eventCountWeights := make([]float64, workload.MaxEventsPerRequest+1)
	for key, probability := range traffic.EventsPerRequest {
		eventCount, _ := strconv.Atoi(key) // The workload is validated.
		eventCountWeights[eventCount] += probability
	}
	mix := traffic.OperationMix
	return &trafficModel{
		Traffic:     traffic,
		eventCounts: newAliasTable(eventCountWeights),
		operations: newAliasTable([]float64{mix.Hold, mix.Confirm, mix.Release, mix.Lookup, mix.HoldBestAvailable,
			mix.LookupAvailability, mix.HoldInShow}),
		sections: compiler.getSectionTable(traffic.Skew),
	}
}

// getSectionTable returns the distribution of skew over the section indexes.
func (compiler *trafficCompiler) getSectionTable(skew workload.Skew) aliasTable {
	key := skewKey{skew.ZipfExponent, skew.HotSectionFraction, -1}
	if skew.ShowZipfExponent != nil {
		key.showZipfExponent = *skew.ShowZipfExponent
	}
	if compiler.sectionTables[key] == nil {
		compiler.sectionTables[key] = newAliasTable(compiler.getSectionWeights(skew))
	}
	return compiler.sectionTables[key]
}

// getSectionWeights ranks the shows, and the sections of each show, in the order of sectionsByRank. All shows have
// the same number of sections, so the product of the two weights equals a draw of the show and then of its section.
func (compiler *trafficCompiler) getSectionWeights(skew workload.Skew) []float64 {
	weights := make([]float64, len(compiler.sectionsByRank))
	showRanks, sectionRanks := map[int]int{}, map[int]int{}
	total := 0.0
	for rankIndex, section := range compiler.sectionsByRank {
		rank, showWeight := rankIndex+1, 1.0
		if skew.ShowZipfExponent != nil {
			show := section / compiler.sectionsPerShow
			if sectionRanks[show]++; sectionRanks[show] == 1 {
				showRanks[show] = len(sectionRanks)
			}
			rank, showWeight = sectionRanks[show], math.Pow(float64(showRanks[show]), -*skew.ShowZipfExponent)
		}
		weights[section] = showWeight * math.Pow(float64(rank), -skew.ZipfExponent)
		total += weights[section]
	}
	for section := range weights {
		weights[section] *= (1 - skew.HotSectionFraction) / total
	}
	weights[compiler.sectionsByRank[0]] += skew.HotSectionFraction
	return weights
}
