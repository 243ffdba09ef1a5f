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
	sectionsByRank []int
	sectionTables  map[workload.Skew]aliasTable
}

// newTrafficCompiler ranks the sections by seed alone, so every process agrees on the hot ones.
func newTrafficCompiler(seed uint64, sectionCount int) *trafficCompiler {
	return &trafficCompiler{
		sectionsByRank: rand.New(rand.NewPCG(seed, 0x5ec7)).Perm(sectionCount),
		sectionTables:  map[workload.Skew]aliasTable{},
	}
}

func (compiler *trafficCompiler) compileTraffic(traffic workload.Traffic) *trafficModel {
	eventCountWeights := make([]float64, workload.MaxEventsPerRequest+1)
	for key, probability := range traffic.EventsPerRequest {
		eventCount, _ := strconv.Atoi(key) // The workload is validated.
		eventCountWeights[eventCount] += probability
	}
	if compiler.sectionTables[traffic.Skew] == nil {
		compiler.sectionTables[traffic.Skew] = newAliasTable(compiler.getSectionWeights(traffic.Skew))
	}
	mix := traffic.OperationMix
	return &trafficModel{
		Traffic:     traffic,
		eventCounts: newAliasTable(eventCountWeights),
		operations:  newAliasTable([]float64{mix.Hold, mix.Confirm, mix.Release, mix.Lookup, mix.HoldBestAvailable}),
		sections:    compiler.sectionTables[traffic.Skew],
	}
}

func (compiler *trafficCompiler) getSectionWeights(skew workload.Skew) []float64 {
	weights := make([]float64, len(compiler.sectionsByRank))
	total := 0.0
	for rankIndex, section := range compiler.sectionsByRank {
		weights[section] = math.Pow(float64(rankIndex+1), -skew.ZipfExponent)
		total += weights[section]
	}
	for section := range weights {
		weights[section] *= (1 - skew.HotSectionFraction) / total
	}
	weights[compiler.sectionsByRank[0]] += skew.HotSectionFraction
	return weights
}
