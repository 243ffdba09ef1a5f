// Package conflict has the set of keys with which the executor validates the results of an evaluation.
package conflict

const bitCountLog2 = 18

// Bit is the position of a key in a Set. No key has the zero Bit.
type Bit uint32

// GetBit returns the position of key, which other keys may share.
func GetBit(key uint64) Bit {
	return max(Bit((key^key>>32)*0x9e3779b97f4a7c15>>(64-bitCountLog2)), 1)
}

// Set holds the keys that were written since Start, and may contain others. The zero value is stopped.
type Set struct {
	isStarted, hasAllKeys bool
	words                 [1 << bitCountLog2 / 64]uint64
}

// Start empties the set.
func (s *Set) Start() { *s = Set{isStarted: true} }

// Stop makes IsStarted false. The content has no meaning afterwards.
func (s *Set) Stop() { s.isStarted = false }

// IsStarted reports whether additions matter. It accepts nil.
func (s *Set) IsStarted() bool { return s != nil && s.isStarted }

// AddKey adds one key.
func (s *Set) AddKey(key uint64) {
	bit := GetBit(key)
	s.words[bit/64] |= 1 << (bit % 64)
}

// AddAllKeys makes HasAllKeys true.
func (s *Set) AddAllKeys() { s.hasAllKeys = true }

// HasAllKeys reports whether every result is invalid, whatever ContainsAny returns.
func (s *Set) HasAllKeys() bool { return s.hasAllKeys }

// Bits is a group of keys. Unused elements are zero.
type Bits [4]Bit

// ContainsAny has no branch, because the number of keys is unpredictable.
func (s *Set) ContainsAny(bits *Bits) bool {
	return (s.shiftWord(bits[0])|s.shiftWord(bits[1])|s.shiftWord(bits[2])|s.shiftWord(bits[3]))&1 != 0
}

func (s *Set) shiftWord(bit Bit) uint64 { return s.words[bit/64%Bit(len(s.words))] >> (bit % 64) }
