package wire

// RecoveryGenerations holds, for each slot, the highest generation that a replica knows, or 0. A
// generation lasts from one recovery of a replica to the next, across process restarts.
type RecoveryGenerations [MaxMemberCount]uint64

// Covers reports whether no entry of other is above that of g.
func (g *RecoveryGenerations) Covers(other *RecoveryGenerations) bool {
	for index, generation := range other {
		if generation > g[index] {
			return false
		}
	}
	return true
}

func (c *cursor) readGenerations() (generations RecoveryGenerations) {
	for index := range LegacySlotCount {
		generations[index] = c.readUint64()
	}
	return generations
}
