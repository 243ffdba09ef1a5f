package venue

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// Random is the wyrand generator. A request needs about 25 random words, and unlike the generators
// of math/rand this one inlines to one multiplication per word. It implements rand.Source.
type Random struct {
	state uint64
}

// NewRandom returns the generator for one of the independent streams of a seed.
func NewRandom(seed, stream uint64) Random {
	return Random{rand.NewPCG(seed, stream).Uint64()}
}

// Uint64 returns 64 random bits.
func (random *Random) Uint64() uint64 {
	random.state += 0xa0761d6478bd642f
	return MixBits(random.state)
}

// MixBits returns a pseudorandom function of value.
func MixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, value^0xe7037ed1a0b428db)
	return high ^ low
}

// DrawIndex returns a uniform integer from 0 to count-1.
func (random *Random) DrawIndex(count uint32) uint32 {
	index, _ := bits.Mul64(random.Uint64(), uint64(count))
	return uint32(index)
}

// DrawBool returns true with the given probability.
func (random *Random) DrawBool(probability float64) bool {
	return float64(int64(random.Uint64()>>11)) < probability*(1<<53)
}

// Fill overwrites buffer, whose length must be a multiple of 8.
func (random *Random) Fill(buffer []byte) {
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		binary.LittleEndian.PutUint64(buffer, random.Uint64())
	}
}
